package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.balance.Stalls.Proof;
import dev.switchyard.core.control.balance.Stalls.Role;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides from nodes' {@link Complaints} which machines are sick, and so should lead nothing. A sick node goes on following,
 * and its leaders go on timing it, so it is known to be well again without being tried. It is not replicated: a new leader
 * of control hears the same complaints within a second. See journal/sick-machines.md.
 */
public final class Ailments {
    private static final long FRESH_MS = 2_500;

    /** Lost packets leave a quiet spell now and then. */
    private static final long WELL_AFTER_MS = 15_000;

    /** The grid gives a leader only some of the nodes as callers. */
    private static final int MOST_TO_AGREE = 8;

    private static final long UNREACHED_FOR_MS = 2_000;

    /** Ranks a node that is out of reach among those that are late. */
    private static final int UNREACHED_MS = 1_000;

    /** Where too many are accused, only those count that are this much worse than the rest. */
    private static final double WORSE = 1.5;

    /** That holds for this long after too many were accused, or a different few would stand out in each round. */
    private static final long WIDESPREAD_MS = 60_000;

    private static final int MOST_LINKS_SHOWN = 5;

    private static final String ADVICE = "Check its CPU, its disk, and its link for lost packets.";

    private record Heard(Complaints complaints, long atMs) {}

    /**
     * @param stalls or else it is out of reach
     * @param what words that can follow the node's name
     */
    private record Ailment(String node, int waitMs, boolean stalls, String what, long atMs) {}

    private final Map<String, Heard> heard = new TreeMap<>();
    private final Map<String, Ailment> sick = new TreeMap<>();

    /** When each of those last gave any sign of its sickness. */
    private final Map<String, Long> seenMs = new HashMap<>();

    private final Map<String, Long> unreachedSinceMs = new HashMap<>();
    private double barMs;
    private long barEndsMs = Long.MIN_VALUE;

    public void hear(Complaints complaints, long nowMs) {
        heard.put(complaints.getNode(), new Heard(complaints, nowMs));
    }

    /** Call it before each round, after {@link LoadHistory#look}. */
    public void look(Roster roster, NodeReports census, LoadHistory history, long nowMs) {
        heard.values().removeIf(each -> nowMs - each.atMs >= FRESH_MS);
        sick.values()
                .removeIf(each -> nowMs - seenMs.getOrDefault(each.node, nowMs) >= WELL_AFTER_MS
                        || census.up(each.node, nowMs) == null);
        if (heard.isEmpty()) {
            unreachedSinceMs.clear();
        } else {
            admit(
                    new Hearing(roster, census, history, nowMs).findings(),
                    mostSick(roster.seats().size()),
                    nowMs);
        }
        seenMs.keySet().retainAll(sick.keySet());
        sick.keySet().forEach(node -> history.relieved(node, nowMs));
    }

    public boolean isSick(String node) {
        return sick.containsKey(node);
    }

    /** Whether senders would wait for it as their gateway too. */
    public boolean stalls(String node) {
        Ailment ailment = sick.get(node);
        return ailment != null && ailment.stalls;
    }

    /** For a status. */
    public List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        sick.values()
                .forEach(each ->
                        warnings.add(each.node + " " + each.what + " It is to lead nothing until that has ended."));
        List<String> links = heard.values().stream()
                .map(Heard::complaints)
                .flatMap(said -> said.getDetoursList().stream().map(to -> "from " + said.getNode() + " to " + to))
                .toList();
        if (!links.isEmpty()) {
            int more = links.size() - MOST_LINKS_SHOWN;
            warnings.add("Calls take a detour %s%s. Check the network between them."
                    .formatted(
                            String.join(", ", links.subList(0, Math.min(MOST_LINKS_SHOWN, links.size()))),
                            more > 0 ? ", and on at least " + more + " more links" : ""));
        }
        return warnings;
    }

    /** The others must be able to carry their logs. */
    private static int mostSick(int nodes) {
        return Math.min(nodes / 3, 2 + nodes / 20);
    }

    /** What ails many at once is the load or the network, and moving leaders would only add to it. */
    private void admit(List<Ailment> worstFirst, int most, long nowMs) {
        if (worstFirst.size() > most) {
            barMs = WORSE * worstFirst.get(most).waitMs;
            barEndsMs = nowMs + WIDESPREAD_MS;
        }
        for (Ailment each : worstFirst) {
            if (isSick(each.node) || nowMs >= barEndsMs || each.waitMs >= barMs) {
                sick.put(each.node, each);
                seenMs.put(each.node, nowMs);
            }
        }
        sick.values().stream()
                .sorted(Comparator.comparingLong(Ailment::atMs).reversed())
                .skip(most)
                .toList()
                .forEach(each -> sick.remove(each.node));
    }

    /** One round's weighing of the complaints. */
    private final class Hearing {
        private final Roster roster;
        private final NodeReports census;
        private final LoadHistory history;
        private final long nowMs;
        private final Map<GroupId, NodeReports.Lead> leads;

        Hearing(Roster roster, NodeReports census, LoadHistory history, long nowMs) {
            this.roster = roster;
            this.census = census;
            this.history = history;
            this.nowMs = nowMs;
            leads = census.leaders(nowMs);
        }

        /** The worst first. */
        List<Ailment> findings() {
            Map<String, Ailment> found = new TreeMap<>();
            findStalling(found);
            findUnreached(found);
            return found.values().stream()
                    .filter(each -> census.up(each.node, nowMs) != null)
                    .sorted(Comparator.comparingInt(each -> -each.waitMs))
                    .toList();
        }

        /** A node that loses packets finds others late. So those with most witnesses go first, and a sick one's word is left out. */
        private void findStalling(Map<String, Ailment> found) {
            Map<String, Stalls> charged = charges();
            charged.values()
                    .removeIf(stalls -> stalls.lengthMs(Proof.SLIGHT, nowMs).isEmpty());
            Set<String> doubted = new HashSet<>(sick.keySet());
            doubted.removeAll(charged.keySet());
            List<Map.Entry<String, Stalls>> inTurn = new ArrayList<>(charged.entrySet());
            inTurn.sort(Comparator.<Map.Entry<String, Stalls>>comparingInt(each ->
                            -each.getValue().notAs(Role.CALLER).witnesses().size())
                    .thenComparing(each -> !isSick(each.getKey())));
            for (Map.Entry<String, Stalls> each : inTurn) {
                String node = each.getKey();
                Stalls stalls = each.getValue().without(doubted);
                if (isSick(node) && stalls.lengthMs(Proof.SLIGHT, nowMs).isPresent()) {
                    seenMs.put(node, nowMs);
                    doubted.add(node);
                }
                stallMs(node, stalls).ifPresent(ms -> {
                    String what = "keeps stalling, so that its callers wait about " + ms + " ms. " + ADVICE;
                    found.put(node, new Ailment(node, ms, true, what, nowMs));
                    doubted.add(node);
                });
            }
        }

        private Map<String, Stalls> charges() {
            int nodes = roster.seats().size();
            Map<String, Stalls> charged = new TreeMap<>();
            Function<String, Stalls> of = node -> charged.computeIfAbsent(node, first -> new Stalls(nodes));
            heard.forEach((caller, last) -> {
                last.complaints
                        .getLateFollowersList()
                        .forEach(waits -> of.apply(waits.getNode()).add(caller, Role.FOLLOWER, waits, last.atMs));
                last.complaints
                        .getLateLeadersList()
                        .forEach(waits -> of.apply(waits.getNode()).add(caller, Role.LEADER, waits, last.atMs));
            });
            if (nodes <= Stalls.FEW_NODES) {
                // A lost packet may be the fault of either end.
                heard.forEach((caller, last) -> Stream.concat(
                                last.complaints.getLateFollowersList().stream(),
                                last.complaints.getLateLeadersList().stream())
                        .filter(waits -> !isExcused(waits.getNode()))
                        .filter(waits -> of.apply(waits.getNode())
                                .notAs(Role.CALLER)
                                .without(Set.of(caller))
                                .witnesses()
                                .isEmpty())
                        .forEach(waits -> of.apply(caller).add(waits.getNode(), Role.CALLER, waits, last.atMs)));
            }
            return charged;
        }

        private boolean isExcused(String node) {
            Heard own = heard.get(node);
            return (own != null && own.complaints.getOverworked()) || isStarting(node);
        }

        private OptionalInt stallMs(String node, Stalls all) {
            if (!isSick(node) && isExcused(node)) {
                return OptionalInt.empty();
            }
            Stalls asFollower = all.asFollower();
            Stalls stalls = asFollower.witnesses().isEmpty() && mayBeItsLogs(node) ? all.notAs(Role.LEADER) : all;
            if (stalls.witnesses().size() > 1) {
                return stalls.lengthMs(Proof.USUAL, nowMs);
            }
            // A single witness may have a bad link of its own, so it is believed only if there can be no other.
            return asFollower.witnesses().equals(leadersOf(node))
                    ? asFollower.lengthMs(Proof.OF_ONE_WITNESS, nowMs)
                    : OptionalInt.empty();
        }

        private Set<String> leadersOf(String node) {
            return roster.groupsOn(node).stream()
                    .flatMap(group -> Stream.ofNullable(leads.get(group)))
                    .map(NodeReports.Lead::node)
                    .filter(leader -> !leader.equals(node))
                    .collect(Collectors.toSet());
        }

        /** If more are out of reach than may give way, the fault is the callers'. So each waits a moment for the others' reports. */
        private void findUnreached(Map<String, Ailment> found) {
            Map<String, String> unreached = unreached();
            unreachedSinceMs.keySet().retainAll(unreached.keySet());
            if (unreached.size() > mostSick(roster.seats().size())) {
                unreachedSinceMs.clear();
                sick.values().removeIf(each -> !each.stalls);
                return;
            }
            unreached.forEach((node, what) -> {
                if (nowMs - unreachedSinceMs.computeIfAbsent(node, first -> nowMs) >= UNREACHED_FOR_MS) {
                    found.putIfAbsent(node, new Ailment(node, UNREACHED_MS, false, what, nowMs));
                }
            });
        }

        /** With words that can follow each name. */
        private Map<String, String> unreached() {
            Map<String, String> unreached = new TreeMap<>();
            Map<String, Integer> callers = new TreeMap<>();
            heard.forEach((node, last) -> {
                last.complaints.getDetoursList().forEach(to -> callers.merge(to, 1, Integer::sum));
                if (last.complaints.getClientsDetour()) {
                    unreached.put(
                            node,
                            "is reached by most Java clients only through other nodes. Check the way to its client port.");
                }
            });
            int many = Math.max(2, Math.min(MOST_TO_AGREE, roster.seats().size() / 2));
            callers.values().removeIf(count -> count < many);
            callers.forEach((node, count) ->
                    unreached.put(node, "is reached by " + count + " nodes only through others. Check its network."));
            return unreached;
        }

        /** Catching up and compiling end by themselves. */
        private boolean isStarting(String node) {
            return !census.allCurrent(roster, node, nowMs)
                    || census.isLoading(node, nowMs)
                    || census.warmingUp(node, nowMs);
        }

        /** A leader that is new, or that is sent far more than the others, would be as late on any machine. But one that follows nobody has only its senders to tell. */
        private boolean mayBeItsLogs(String node) {
            double meanIntake = census.allUp(nowMs).stream()
                    .mapToLong(each -> census.intakeOf(each.beat().member().name(), nowMs))
                    .average()
                    .orElse(0);
            return (history.isNewToLeading(node, nowMs) || census.intakeOf(node, nowMs) > WORSE * meanIntake)
                    && !leadersOf(node).isEmpty();
        }
    }
}

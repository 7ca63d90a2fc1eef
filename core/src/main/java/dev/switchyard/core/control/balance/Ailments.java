package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.balance.Stalls.Proof;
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
import java.util.function.BiConsumer;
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

    /** In a larger cluster, the grid gives a leader about this many. */
    private static final int MOST_CALLERS = 32;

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
        if (!heard.isEmpty()) {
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
            Map<String, Stalls> charged = new TreeMap<>();
            heard.forEach((witness, last) -> {
                BiConsumer<LongWaits, Boolean> add =
                        (waits, asFollower) -> charged.computeIfAbsent(waits.getNode(), first -> new Stalls())
                                .add(witness, asFollower, waits, last.atMs);
                last.complaints.getLateFollowersList().forEach(waits -> add.accept(waits, true));
                last.complaints.getLateLeadersList().forEach(waits -> add.accept(waits, false));
            });
            charged.values()
                    .removeIf(stalls -> stalls.lengthMs(Proof.SLIGHT, sendersToAgree(), nowMs)
                            .isEmpty());
            charged.keySet().forEach(node -> seenMs.replace(node, nowMs));
            Set<String> doubted = new HashSet<>(sick.keySet());
            List<Map.Entry<String, Stalls>> inTurn = new ArrayList<>(charged.entrySet());
            inTurn.sort(
                    Comparator.comparingInt(each -> -each.getValue().witnesses().size()));
            for (Map.Entry<String, Stalls> each : inTurn) {
                String node = each.getKey();
                stallMs(node, each.getValue().without(doubted)).ifPresent(ms -> {
                    found.put(
                            node,
                            new Ailment(
                                    node,
                                    ms,
                                    true,
                                    "keeps stalling, so that its callers wait about " + ms + " ms. " + ADVICE,
                                    nowMs));
                    doubted.add(node);
                });
            }
        }

        private OptionalInt stallMs(String node, Stalls all) {
            Heard own = heard.get(node);
            if (!isSick(node) && ((own != null && own.complaints.getOverworked()) || isStarting(node))) {
                return OptionalInt.empty();
            }
            Stalls stalls = all.asFollower().witnesses().isEmpty() && mayBeItsLogs(node) ? all.asFollower() : all;
            // A single witness may have a bad link of its own, so it is believed only if there can be no other.
            Set<String> witnesses = stalls.witnesses();
            if (witnesses.size() > 1) {
                return stalls.lengthMs(Proof.USUAL, sendersToAgree(), nowMs);
            }
            return witnesses.equals(leadersOf(node))
                    ? stalls.lengthMs(Proof.OF_ONE_WITNESS, sendersToAgree(), nowMs)
                    : OptionalInt.empty();
        }

        /** Among many senders, one or another loses a packet in every second. */
        private int sendersToAgree() {
            return Math.max(1, Math.min(roster.seats().size(), MOST_CALLERS) / 8);
        }

        private Set<String> leadersOf(String node) {
            return roster.groupsOn(node).stream()
                    .flatMap(group -> Stream.ofNullable(leads.get(group)))
                    .map(NodeReports.Lead::node)
                    .filter(leader -> !leader.equals(node))
                    .collect(Collectors.toSet());
        }

        private void findUnreached(Map<String, Ailment> found) {
            BiConsumer<String, String> add =
                    (node, what) -> found.putIfAbsent(node, new Ailment(node, UNREACHED_MS, false, what, nowMs));
            Map<String, Integer> callers = new TreeMap<>();
            heard.forEach((node, last) -> {
                last.complaints.getDetoursList().forEach(to -> callers.merge(to, 1, Integer::sum));
                if (last.complaints.getClientsDetour()) {
                    add.accept(
                            node,
                            "is reached by most Java clients only through other nodes. Check the way to its client port.");
                }
            });
            int many = Math.max(2, Math.min(roster.seats().size(), MOST_CALLERS / 2) / 2);
            callers.values().removeIf(count -> count < many);
            callers.forEach((node, count) ->
                    add.accept(node, "is reached by " + count + " nodes only through others. Check its network."));
        }

        /** Catching up and compiling end by themselves. */
        private boolean isStarting(String node) {
            return !census.allCurrent(roster, node, nowMs)
                    || census.isLoading(node, nowMs)
                    || census.warmingUp(node, nowMs);
        }

        /** A leader that is new, or that is sent far more than the others, would be as late on any machine. */
        private boolean mayBeItsLogs(String node) {
            double meanIntake = census.allUp(nowMs).stream()
                    .mapToLong(each -> census.intakeOf(each.beat().member().name(), nowMs))
                    .average()
                    .orElse(0);
            return history.isNewToLeading(node, nowMs) || census.intakeOf(node, nowMs) > WORSE * meanIntake;
        }
    }
}

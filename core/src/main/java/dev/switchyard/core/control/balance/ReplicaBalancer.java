package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Copysets;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Invitations.Invitation;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * One round of moving replicas: off dead and draining nodes, off nodes that will be full before the others, apart from each
 * other, from nodes with many to nodes with few, and off machines that are too slow for them. Each goes only where there is room.
 */
public final class ReplicaBalancer {
    private static final int MOVES_IN_A_ROUND = 256;
    /** A round runs on the thread that ticks, so it weighs only so many nodes, and the next one starts elsewhere. */
    private static final int NODES_WEIGHED_IN_A_ROUND = 32_000;

    /** A node is given work once it has been up for this long. */
    static final long STEADY_MS = 5000;

    /** The gain must be worth copying a whole log. */
    private static final double LEAST_GAIN_CPU = 0.25;

    private static final int NODES_FOR_EACH_UNBURDENING = 16;
    /** Copies that could wait share the network with senders. */
    private static final int NODES_FOR_EACH_COPY = 10;

    private static final long QUIET_MS = 60_000;

    private record Leaver(GroupId group, Member node, int load, int pairsEnded) {
        static final Comparator<Leaver> BEST_FIRST = Comparator.comparingInt(Leaver::load)
                .thenComparingInt(Leaver::pairsEnded)
                .reversed();
    }

    private final Roster roster;
    private final NodeReports census;
    private final LoadHistory history;
    private final long nowMs;
    private final ReplicaRoom room;
    private final RoomOutlook outlook;
    private final Map<GroupId, NodeReports.Lead> leaders;
    private final Map<String, Integer> load = new HashMap<>();
    private final Map<String, Integer> logs = new HashMap<>();
    private final Map<String, Integer> incoming = new HashMap<>();
    private final Copysets copysets;
    private final List<Member> takers;
    private final double usualCpu;
    private final int fewestLogs;
    private final Map<GroupId, List<String>> begun = new TreeMap<>();
    private final Map<GroupId, List<String>> ended = new TreeMap<>();

    private int searchesLeft;

    public ReplicaBalancer(Roster roster, NodeReports census, LoadHistory history, long nowMs) {
        this.history = history;
        copysets = new Copysets(roster.seats().size());
        room = new ReplicaRoom(roster, census, nowMs);
        outlook = new RoomOutlook(roster, census, room, history.room(), nowMs);
        history.room().note(outlook);
        this.roster = roster;
        this.census = census;
        this.nowMs = nowMs;
        leaders = census.leaders(nowMs);
        census.invitations().look(unanswered(), nowMs);
        Set<String> votedOut = census.votedOutNodes();
        takers = roster.members().stream()
                .filter(node -> !votedOut.contains(node.name()))
                .filter(node -> takesWork(roster, census, node.name(), nowMs))
                .filter(node -> !census.invitations().isPassedOver(node.name()))
                .toList();
        usualCpu = takers.stream()
                .mapToDouble(node -> census.strain(node.name(), nowMs).urgentCpu())
                .sorted()
                .skip(takers.size() / 2)
                .findFirst()
                .orElse(0);
        searchesLeft = NODES_WEIGHED_IN_A_ROUND / Math.max(1, takers.size());
        for (GroupId group : roster.placement().keySet()) {
            roster.goalOf(group).forEach(node -> count(group, node, 1));
            copysets.add(group, roster.goalOf(group));
            roster.newcomer(group).ifPresent(node -> incoming.merge(node, 1, Integer::sum));
        }
        fewestLogs = takers.stream().mapToInt(node -> logsOn(node.name())).min().orElse(0);
    }

    private List<Invitation> unanswered() {
        return roster.moves().keySet().stream()
                .filter(leaders::containsKey)
                .flatMap(group -> roster
                        .newcomer(group)
                        .filter(node -> census.up(node, nowMs) != null && census.replica(group, node, nowMs) == null)
                        .map(node -> new Invitation(group, leaderOf(group), node))
                        .stream())
                .toList();
    }

    private String leaderOf(GroupId group) {
        return Objects.requireNonNull(leaders.get(group)).node();
    }

    static boolean takesWork(Roster roster, NodeReports census, String node, long nowMs) {
        NodeReports.Heard heard = census.up(node, nowMs);
        return heard != null
                && nowMs - heard.upSinceMs() >= STEADY_MS
                && !roster.draining(node)
                && !heard.beat().disk().low();
    }

    static boolean mustLeave(Roster roster, NodeReports census, String node, long nowMs) {
        return isGone(roster, census, node, nowMs) || roster.draining(node);
    }

    private boolean mustLeave(GroupId group, String node) {
        return mustLeave(roster, census, node, nowMs)
                || census.uselessForMs(group, node, nowMs) > Math.max(QUIET_MS, roster.replaceAfterS() * 1000);
    }

    public Optional<Change.Moves> plan() {
        List<GroupId> led = roster.placement().keySet().stream()
                .filter(leaders::containsKey)
                .filter(group -> !isHeldBySplit(group))
                .toList();
        led.forEach(this::settle);
        List<GroupId> still = led.stream()
                .filter(group -> !roster.moves().containsKey(group) && !ended.containsKey(group))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(still, new Random(nowMs));
        // The largest first, since the small ones fit in what they leave.
        still.stream()
                .filter(group -> roster.nodesOf(group).stream().anyMatch(node -> mustLeave(group, node)))
                .sorted(Comparator.comparingLong(group -> -room.bytesOf(group)))
                .forEach(this::evacuate);
        // Evening out waits for repairs, and for every node, since one that is restarting will want its share back.
        boolean calm = begun.isEmpty() && load.keySet().stream().allMatch(node -> census.up(node, nowMs) != null);
        if (calm && history.room().plan().isEmpty()) {
            int least = takers.stream()
                    .map(Member::name)
                    .filter(node -> !isSpared(node))
                    .mapToInt(this::loadOf)
                    .min()
                    .orElse(0);
            still.stream().filter(GroupId::isPartition).forEach(this::relieveMemory);
            strangersFirst(still).forEach(group -> improve(group, least));
            unburden(still);
        }
        // After evening out, which takes some pressure off by itself. But room does not wait for a node that is down.
        if (history.room().knowsRates(roster, outlook.isUrgent(), nowMs)) {
            makeRoom(Set.copyOf(still));
        } else {
            history.room().plan().removeIf(outdated -> true);
        }
        return begun.isEmpty() && ended.isEmpty()
                ? Optional.empty()
                : Optional.of(new Change.Moves(roster.revision(), begun, ended));
    }

    /**
     * A new log is founded from its parent's replicas, so during a split logs move only off a node that is gone, and only
     * once the others have founded theirs.
     */
    private boolean isHeldBySplit(GroupId group) {
        Births births = roster.births();
        if (births == null || !group.isPartition() || roster.moves().containsKey(group)) {
            return false;
        }
        GroupId born = births.includes(group)
                ? group
                : GroupId.partition(group.value() + births.count().logs() / 2);
        Predicate<String> gone = node -> isGone(roster, census, node, nowMs);
        return roster.nodesOf(group).stream().noneMatch(gone)
                || !leaders.containsKey(born)
                || !roster.nodesOf(born).stream().allMatch(gone.or(node -> census.current(born, node, nowMs)));
    }

    /** Records where a group really is: at the end of a move, when one is given up, or when one given up went through. */
    private void settle(GroupId group) {
        List<String> actual = Objects.requireNonNull(leaders.get(group)).status().nodes().stream()
                .sorted()
                .toList();

        List<String> recorded = roster.nodesOf(group);
        boolean arrived = actual.size() == Placement.REPLICAS
                && !actual.equals(recorded)
                && actual.stream()
                        .allMatch(node -> recorded.contains(node)
                                || census.current(group, node, nowMs)
                                || isGone(roster, census, node, nowMs));
        boolean hopeless = actual.containsAll(recorded)
                && roster.newcomer(group)
                        .filter(node -> census.silentMs(node, nowMs) > 2 * STEADY_MS
                                || roster.draining(node)
                                || (census.invitations().isPassedOver(node, leaderOf(group))
                                        && census.replica(group, node, nowMs) == null)
                                || (!actual.contains(node) && room.isOverdrawn(node)))
                        .isPresent();
        if (arrived || hopeless) {
            ended.put(group, arrived ? actual : recorded);
            roster.newcomer(group).ifPresent(node -> incoming.merge(node, -1, Integer::sum));
        }
    }

    private void evacuate(GroupId group) {
        for (String node : roster.nodesOf(group)) {
            if (mustLeave(group, node) && movable(group, node)) {
                List<Member> others = others(group, node);
                search(group, others, any -> true)
                        .map(to -> withMoreRoom(group, node, others, to))
                        .ifPresent(to -> begin(group, node, to));
            }
        }
    }

    /** If the node with the fewest replicas would fill early with this one, the emptiest that is as far from the others. */
    private Member withMoreRoom(GroupId group, String from, List<Member> others, Member best) {
        return outlook.admits(group, from, best.name())
                ? best
                : candidates(group, any -> true).stream()
                        .filter(node -> Placement.overlap(node, others) == Placement.overlap(best, others))
                        .min(Comparator.comparingDouble(node -> outlook.fill(node.name(), group, null)))
                        .orElse(best);
    }

    /** Keeps the plan for room up to date, and begins its most urgent steps. */
    private void makeRoom(Set<GroupId> still) {
        RoomPlan plan = history.room().plan();
        RoomRules rules = new RoomRules();
        plan.removeIf(step -> !rules.allow(step));
        Map<String, Double> urgency = new HashMap<>();
        roster.seats().keySet().forEach(node -> urgency.put(node, outlook.fill(node)));
        plan.steps().forEach(step -> outlook.move(step.group(), step.from(), step.to()));
        // The last plan's effect must show in the rates first.
        if (history.room().mayPlan(nowMs) || outlook.isAnyNearlyFull()) {
            boolean wasEmpty = plan.isEmpty();
            new RoomPlanner(roster, outlook, plan, rules).extend(takers, new Random(nowMs));
            history.room().planned(wasEmpty && !plan.isEmpty(), nowMs);
        }

        Set<GroupId> moving = new HashSet<>(roster.moves().keySet());
        moving.removeAll(ended.keySet());
        moving.addAll(begun.keySet());
        List<RoomPlan.Step> steps = plan.steps().stream()
                .sorted(Comparator.comparingDouble(
                        step -> urgency.getOrDefault(step.to(), 0.0) - urgency.getOrDefault(step.from(), 0.0)))
                .toList();
        for (RoomPlan.Step step : steps) {
            if (moving.size() <= takers.size() / NODES_FOR_EACH_COPY && still.contains(step.group()) && isDue(step)) {
                begin(step.group(), step.from(), member(step.to()));
                history.room().left(step.group(), step.from(), nowMs);
                history.room().copying(nowMs);
                plan.removeIf(step::equals);
                moving.add(step.group());
            }
        }
        if (moving.isEmpty() && ended.isEmpty()) {
            plan.removeIf(stuck -> true);
        }
    }

    private boolean isDue(RoomPlan.Step step) {
        List<Member> others = others(step.group(), step.from());
        return incoming.getOrDefault(step.to(), 0) == 0
                && isFree(step.group(), step.from())
                && Placement.overlap(member(step.to()), others) <= Placement.overlap(member(step.from()), others)
                && room.fits(step.group(), member(step.to()));
    }

    private final class RoomRules implements RoomPlanner.Rules {
        private final Set<String> takerNames = takers.stream().map(Member::name).collect(Collectors.toSet());

        @Override
        public boolean allow(RoomPlan.Step step) {
            GroupId group = step.group();
            List<String> goal = begun.getOrDefault(group, roster.goalOf(group));
            return leaders.containsKey(group)
                    && !isHeldBySplit(group)
                    && goal.contains(step.from())
                    && !goal.contains(step.to())
                    && outlook.knows(step.from())
                    && takerNames.contains(step.to())
                    && mayTake(group, member(step.to()))
                    && !history.room().hasLeft(group, step.to());
        }

        @Override
        public boolean fits(GroupId group, Member to) {
            return room.fits(group, to);
        }

        @Override
        public boolean leads(String node, GroupId group) {
            NodeReports.Lead lead = leaders.get(group);
            return lead != null && lead.node().equals(node);
        }
    }

    private Member member(String node) {
        return Objects.requireNonNull(roster.seats().get(node)).member();
    }

    /**
     * Only logs hold identities, so a node can run out of memory although it has no more replicas than the others. This goes by
     * their number, for nodes that do not say how their logs grow.
     */
    private void relieveMemory(GroupId log) {
        for (String from : roster.nodesOf(log)) {
            if (census.shortOfMemory(from, nowMs)
                    && !outlook.knows(from)
                    && logsOn(from) > fewestLogs + 1
                    && movable(log, from)) {
                unburden(log, from, to -> logsOn(from) > logsOn(to) + 1);
            }
        }
    }

    /** No replica is copied for the sake of copysets alone. But a new node first gets those that a dead one's rebuild has scattered. */
    private List<GroupId> strangersFirst(List<GroupId> groups) {
        return groups.stream()
                .map(group -> leavers(group).get(0))
                .sorted(Leaver.BEST_FIRST)
                .map(Leaver::group)
                .toList();
    }

    private List<Leaver> leavers(GroupId group) {
        return roster.members(roster.nodesOf(group)).stream()
                .map(node -> new Leaver(
                        group,
                        node,
                        loadOf(node.name()),
                        copysets.applyTo(group) ? copysets.pairsEndedBy(node.name(), others(group, node.name())) : 0))
                .sorted(Leaver.BEST_FIRST)
                .toList();
    }

    private void improve(GroupId group, int least) {
        for (Leaver leaver : leavers(group)) {
            Member from = leaver.node();
            List<Member> others = others(group, from.name());
            int overlap = Placement.overlap(from, others);
            boolean hasTooMany = loadOf(from.name()) > least + weight(group)
                    && !(group.isPartition() && outlook.goesByRoom(from.name()) && fewestLogs > 0);
            if ((overlap > 0 || hasTooMany) && movable(group, from.name())) {
                search(group, others, to -> overlap > 0 || (!isSpared(to) && keepsRoom(group, from.name(), to)))
                        .filter(to -> Placement.overlap(to, others) < overlap
                                || (Placement.overlap(to, others) == overlap
                                        && loadOf(from.name()) > loadOf(to.name()) + weight(group)))
                        .ifPresent(to -> begin(group, from.name(), to));
            }
        }
    }

    /** Whether a move that is only for evenness or speed would stand. */
    private boolean keepsRoom(GroupId group, String from, String to) {
        return outlook.admits(group, from, to) && !history.room().hasLeft(group, to);
    }

    /** A machine that is busy with few replicas is slow. */
    private boolean isSpared(String node) {
        return isBusierThanMost(node) || history.wasUnburdened(node, nowMs);
    }

    private boolean isBusierThanMost(String node) {
        return census.strain(node, nowMs).urgentCpu()
                > Math.max(LeaderBalancer.BUSY_CPU, usualCpu + LeaderBalancer.NOISE_CPU);
    }

    /** A machine that giving up leaders has not relieved gives up its costliest replica, since it still has senders to serve. */
    private void unburden(List<GroupId> still) {
        List<String> overworked = load.keySet().stream()
                .filter(node -> history.isOverworked(node, nowMs) && isBusierThanMost(node))
                .sorted(Comparator.comparingDouble(node -> -history.lastingCpu(node, nowMs)))
                .toList();
        if (!history.staysQuiet(isQuiet(), nowMs)
                || overworked.isEmpty()
                || !begun.isEmpty()
                || !roster.moves().isEmpty()) {
            return;
        }
        Workload workload = new Workload(roster, census, history, leaders, nowMs);
        for (String from : overworked) {
            if (begun.size() > takers.size() / NODES_FOR_EACH_UNBURDENING) {
                return;
            }
            double mostCpu = census.strain(from, nowMs).urgentCpu() - LEAST_GAIN_CPU;
            still.stream()
                    .filter(group -> roster.nodesOf(group).contains(from) && workload.holding(group) > 0)
                    .filter(group -> !leaderOf(group).equals(from))
                    .filter(group -> movable(group, from))
                    .max(Comparator.comparingDouble(workload::holding))
                    .ifPresent(group -> unburden(
                            group,
                            from,
                            to -> incoming.getOrDefault(to, 0) == 0
                                    && workload.cpuWith(to, workload.holding(group))
                                            <= Math.min(mostCpu, LeaderBalancer.BUSY_CPU)));
        }
    }

    private void unburden(GroupId group, String from, Predicate<String> suits) {
        List<Member> others = others(group, from);
        int overlap = Placement.overlap(member(from), others);
        search(group, others, suits.and(to -> keepsRoom(group, from, to)))
                .filter(to -> Placement.overlap(to, others) <= overlap)
                .ifPresent(to -> {
                    begin(group, from, to);
                    history.unburdened(from, nowMs);
                });
    }

    /** A copy would add to the troubles of a cluster that is overloaded, has just started, or recovers from a fault. */
    private boolean isQuiet() {
        long troubled = takers.stream()
                .map(Member::name)
                .filter(node -> census.upForMs(node, nowMs) < QUIET_MS || !census.allCurrent(roster, node, nowMs))
                .count();
        return usualCpu < LeaderBalancer.BUSY_CPU + LeaderBalancer.NOISE_CPU
                && troubled <= takers.size() / NODES_FOR_EACH_UNBURDENING;
    }

    private boolean movable(GroupId group, String from) {
        return searchesLeft > 0 && begun.size() < MOVES_IN_A_ROUND && isFree(group, from);
    }

    private boolean isFree(GroupId group, String from) {
        return !begun.containsKey(group)
                && others(group, from).stream().allMatch(other -> census.current(group, other.name(), nowMs));
    }

    /** If the best node is busy, the move waits for it. */
    private void begin(GroupId group, String from, Member to) {
        boolean onlyOneFits = group.isPartition() && !census.hasMemoryForASplit(to.name(), nowMs);
        if (incoming.getOrDefault(to.name(), 0)
                < (onlyOneFits || census.isInSilentZone(roster, from, nowMs) ? 1 : Heartbeat.MOVES_INTO_A_NODE)) {
            List<String> goal = roster.nodesOf(group).stream()
                    .map(node -> node.equals(from) ? to.name() : node)
                    .sorted()
                    .toList();
            begun.put(group, goal);
            copysets.remove(group, roster.nodesOf(group));
            copysets.add(group, goal);
            incoming.merge(to.name(), 1, Integer::sum);
            room.expect(group, to.name());
            outlook.move(group, from, to.name());
            count(group, to.name(), 1);
            count(group, from, -1);
        }
    }

    private Optional<Member> search(GroupId group, List<Member> others, Predicate<String> suits) {
        searchesLeft--;
        return Placement.best(group, others, candidates(group, suits), load, copysets);
    }

    private List<Member> candidates(GroupId group, Predicate<String> suits) {
        return takers.stream()
                .filter(node -> mayTake(group, node) && room.fits(group, node) && suits.test(node.name()))
                .toList();
    }

    private boolean mayTake(GroupId group, Member node) {
        return !roster.nodesOf(group).contains(node.name())
                && !census.invitations().isPassedOver(node.name(), leaderOf(group));
    }

    private List<Member> others(GroupId group, String node) {
        return roster.members(roster.nodesOf(group).stream()
                .filter(other -> !other.equals(node))
                .toList());
    }

    private static boolean isGone(Roster roster, NodeReports census, String node, long nowMs) {
        long silentMs = census.silentMs(node, nowMs);
        return silentMs > roster.replaceAfterS() * 1000
                && (silentMs > roster.replaceZoneAfterS() * 1000 || !census.isInSilentZone(roster, node, nowMs));
    }

    private int weight(GroupId group) {
        return Placement.weight(group, roster.seats().size());
    }

    private void count(GroupId group, String node, int replicas) {
        load.merge(node, replicas * weight(group), Integer::sum);
        logs.merge(node, group.isPartition() ? replicas : 0, Integer::sum);
    }

    private int logsOn(String node) {
        return logs.getOrDefault(node, 0);
    }

    private int loadOf(String node) {
        return load.getOrDefault(node, 0);
    }
}

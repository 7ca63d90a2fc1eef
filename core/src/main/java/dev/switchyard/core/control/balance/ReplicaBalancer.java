package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One round of moving replicas: off dead and draining nodes, apart from each other, and from full nodes to empty ones. */
public final class ReplicaBalancer {
    private static final int MOVES_IN_A_ROUND = 256;
    /** A round runs on the thread that ticks, so it weighs only so many nodes, and the next one starts elsewhere. */
    private static final int NODES_WEIGHED_IN_A_ROUND = 32_000;

    /** A node is given work once it has been up for this long. */
    static final long STEADY_MS = 5000;

    private final Roster roster;
    private final NodeReports census;
    private final long nowMs;
    private final Map<GroupId, NodeReports.Lead> leaders;
    private final Map<String, Integer> load = new HashMap<>();
    private final Map<String, Integer> incoming = new HashMap<>();
    private final List<Member> takers;
    private final Map<GroupId, List<String>> begun = new TreeMap<>();
    private final Map<GroupId, List<String>> ended = new TreeMap<>();

    private int searchesLeft;

    public ReplicaBalancer(Roster roster, NodeReports census, long nowMs) {
        this.roster = roster;
        this.census = census;
        this.nowMs = nowMs;
        leaders = census.leaders(nowMs);
        takers = roster.members().stream()
                .filter(node -> takesWork(roster, census, node.name(), nowMs))
                .toList();
        searchesLeft = NODES_WEIGHED_IN_A_ROUND / Math.max(1, takers.size());
        for (GroupId group : roster.placement().keySet()) {
            roster.goalOf(group).forEach(node -> load.merge(node, 1, Integer::sum));
            newcomer(group).ifPresent(node -> incoming.merge(node, 1, Integer::sum));
        }
    }

    static boolean takesWork(Roster roster, NodeReports census, String node, long nowMs) {
        NodeReports.Heard heard = census.up(node, nowMs);
        return heard != null
                && nowMs - heard.upSinceMs() >= STEADY_MS
                && !roster.draining(node)
                && !heard.beat().diskLow();
    }

    public Optional<Change.Moves> plan() {
        List<GroupId> led = roster.placement().keySet().stream()
                .filter(leaders::containsKey)
                .toList();
        led.forEach(this::settle);
        List<GroupId> still = led.stream()
                .filter(group -> !roster.moves().containsKey(group) && !ended.containsKey(group))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(still, new Random(nowMs));
        still.forEach(this::evacuate);
        // Evening out waits for repairs, and for every node, since one that is restarting will want its share back.
        boolean calm = begun.isEmpty() && load.keySet().stream().allMatch(node -> census.up(node, nowMs) != null);
        if (calm) {
            int least =
                    takers.stream().mapToInt(node -> loadOf(node.name())).min().orElse(0);
            still.forEach(group -> improve(group, least));
        }
        return begun.isEmpty() && ended.isEmpty()
                ? Optional.empty()
                : Optional.of(new Change.Moves(roster.revision(), begun, ended));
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
                        .allMatch(node -> recorded.contains(node) || census.current(group, node, nowMs) || gone(node));
        boolean hopeless = actual.containsAll(recorded)
                && newcomer(group)
                        .filter(node -> census.silentMs(node, nowMs) > 2 * STEADY_MS || roster.draining(node))
                        .isPresent();
        if (arrived || hopeless) {
            ended.put(group, arrived ? actual : recorded);
            newcomer(group).ifPresent(node -> incoming.merge(node, -1, Integer::sum));
        }
    }

    private void evacuate(GroupId group) {
        for (String node : roster.nodesOf(group)) {
            if ((gone(node) || roster.draining(node)) && movable(group, node)) {
                search(group, others(group, node)).ifPresent(to -> begin(group, node, to));
            }
        }
    }

    private void improve(GroupId group, int least) {
        List<Member> nodes = new ArrayList<>(roster.members(roster.nodesOf(group)));
        nodes.sort(Comparator.comparingInt(node -> -loadOf(node.name())));
        for (Member from : nodes) {
            List<Member> others = others(group, from.name());
            int overlap = Placement.overlap(from, others);
            if ((overlap > 0 || loadOf(from.name()) > least + 1) && movable(group, from.name())) {
                search(group, others)
                        .filter(to -> Placement.overlap(to, others) < overlap
                                || (Placement.overlap(to, others) == overlap
                                        && loadOf(from.name()) > loadOf(to.name()) + 1))
                        .ifPresent(to -> begin(group, from.name(), to));
            }
        }
    }

    private boolean movable(GroupId group, String from) {
        return searchesLeft > 0
                && !begun.containsKey(group)
                && begun.size() < MOVES_IN_A_ROUND
                && others(group, from).stream().allMatch(other -> census.current(group, other.name(), nowMs));
    }

    /** If the best node is busy, the move waits for it. */
    private void begin(GroupId group, String from, Member to) {
        if (incoming.getOrDefault(to.name(), 0) < Heartbeat.MOVES_INTO_A_NODE) {
            begun.put(
                    group,
                    roster.nodesOf(group).stream()
                            .map(node -> node.equals(from) ? to.name() : node)
                            .sorted()
                            .toList());
            incoming.merge(to.name(), 1, Integer::sum);
            load.merge(to.name(), 1, Integer::sum);
            load.merge(from, -1, Integer::sum);
        }
    }

    private Optional<Member> search(GroupId group, List<Member> others) {
        searchesLeft--;
        List<String> holders = roster.nodesOf(group);
        return Placement.best(
                group,
                others,
                takers.stream()
                        .filter(node -> !holders.contains(node.name()))
                        .filter(node -> !(group.isPartition() && census.shortOfMemory(node.name(), nowMs)))
                        .toList(),
                load);
    }

    private List<Member> others(GroupId group, String node) {
        return roster.members(roster.nodesOf(group).stream()
                .filter(other -> !other.equals(node))
                .toList());
    }

    private Optional<String> newcomer(GroupId group) {
        return roster.goalOf(group).stream()
                .filter(node -> !roster.nodesOf(group).contains(node))
                .findAny();
    }

    private boolean gone(String node) {
        return census.silentMs(node, nowMs) > roster.replaceAfterS() * 1000;
    }

    private int loadOf(String node) {
        return load.getOrDefault(node, 0);
    }
}

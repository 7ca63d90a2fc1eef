package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Doubles the logs whenever that leaves a node no more of them than it had at the founding, or most nodes ask for it. */
public record LogSplitter(Charter charter, ControlState state, NodeReports census, long nowMs) {
    /** By then new nodes have been given replicas, which leaves the old ones room for the split. */
    private static final long STEADY_MS = 2 * ReplicaBalancer.STEADY_MS;
    /** After this, a replica that is still missing is rebuilt from the others, as after the loss of a disk. */
    private static final long BIRTH_PATIENCE_S = 30;

    /** Above this, more threads would find no cores. */
    private static final double MOST_CPU = 0.7;

    /** Call it only while no replica is moving or about to. */
    public Optional<Change> split() {
        int doubled = 2 * state.timeline.routing().logs(state.settings);
        long nodes = state.roster.seats().values().stream()
                .filter(seat -> !seat.draining() && census.upForMs(seat.member().name(), nowMs) >= STEADY_MS)
                .count();
        boolean wanted = doubled <= state.settings.partitions()
                && ((long) doubled * charter.founders().size() <= nodes * state.settings.logs()
                        || 2 * askingFor(doubled, nodes) > nodes);
        if (!wanted || !state.roster.seats().keySet().stream().allMatch(this::isFit)) {
            return Optional.empty();
        }
        Map<String, Long> processes = new TreeMap<>();
        census.allUp(nowMs)
                .forEach(node ->
                        processes.put(node.beat().member().name(), node.beat().process()));
        return Optional.of(new Change.Split(state.roster.revision(), processes));
    }

    /** One node alone may only lead a huge tenant, which a split would not divide. */
    private long askingFor(int logs, long nodes) {
        return census.allUp(nowMs).stream()
                .map(node -> node.beat().strain())
                .filter(strain -> strain.logsWanted() * nodes >= logs && strain.urgentCpu() <= MOST_CPU)
                .count();
    }

    /** Until its parent's identities expire, a new replica takes as much memory as the parent. */
    private boolean isFit(String node) {
        List<GroupId> groups = state.roster.groupsOn(node);
        return groups.isEmpty()
                || (census.upForMs(node, nowMs) >= STEADY_MS
                        && !census.diskLow(node, nowMs)
                        && census.hasMemoryForASplit(node, nowMs)
                        && groups.stream().allMatch(group -> census.current(group, node, nowMs)));
    }

    /** The end of the births, once each new log has been founded for good. */
    public Optional<Change> born(Births births) {
        Map<GroupId, NodeReports.Lead> leaders = census.leaders(nowMs);
        boolean late = state.timeS() - births.count().sinceS() > BIRTH_PATIENCE_S;
        boolean done = state.roster.placement().keySet().stream()
                .filter(births::includes)
                .allMatch(group -> leaders.containsKey(group) && isFounded(group, late));
        return done ? Optional.of(new Change.Born(state.roster.revision())) : Optional.empty();
    }

    private boolean isFounded(GroupId group, boolean late) {
        long current = state.roster.nodesOf(group).stream()
                .filter(node -> census.current(group, node, nowMs))
                .count();
        return current >= (late ? Placement.REPLICAS - 1 : Placement.REPLICAS);
    }
}

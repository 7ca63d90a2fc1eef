package dev.switchyard.server.control;

import dev.switchyard.protocol.ReplicaStatus;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls a node that leads every group, so that the {@link Complainant} has waits to time. Such a node follows nobody, and with Java
 * clients alone no gateway calls it either. An idle cluster makes no such calls. One thread uses it. See journal/sick-machines.md.
 */
public final class LoneLeaderWatch {
    /** A stall of 200 ms then holds some call for the 150 that count. */
    private static final long EVERY_MS = 40;

    private static final int BEATS_PER_LOOK = 25;

    /** Between looks. Ticks alone make one. */
    private static final int ENTRIES_OF_A_BUSY_LOG = 4;

    private final Supplier<List<ReplicaStatus>> replicas;
    private final Consumer<String> call;
    private long appliedBefore = Long.MAX_VALUE;

    /** @param call takes a node's name */
    public LoneLeaderWatch(Supplier<List<ReplicaStatus>> replicas, Consumer<String> call) {
        this.replicas = replicas;
        this.call = call;
    }

    /** Call it once a second. It plans that second's calls. */
    public void look(Planner planner) {
        String leader = busyLoneLeader(replicas.get());
        for (int beat = 0; leader != null && beat < BEATS_PER_LOOK; beat++) {
            planner.after(beat * EVERY_MS, () -> call.accept(leader));
        }
    }

    @FunctionalInterface
    public interface Planner {
        void after(long delayMs, Runnable task);
    }

    private @Nullable String busyLoneLeader(List<ReplicaStatus> all) {
        List<ReplicaStatus> logs =
                all.stream().filter(replica -> replica.group().isPartition()).toList();
        long applied = logs.stream().mapToLong(ReplicaStatus::appliedIndex).sum();
        boolean busy = applied - appliedBefore > (long) ENTRIES_OF_A_BUSY_LOG * logs.size();
        appliedBefore = applied;
        String leader = busy && !logs.isEmpty() ? logs.get(0).leader() : null;
        return leader != null && all.stream().allMatch(replica -> !replica.leading() && leader.equals(replica.leader()))
                ? leader
                : null;
    }
}

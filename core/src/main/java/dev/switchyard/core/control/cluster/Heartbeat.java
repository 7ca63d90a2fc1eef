package dev.switchyard.core.control.cluster;

import dev.switchyard.core.control.clock.TimeWitness;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Release;
import dev.switchyard.protocol.ReplicaStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells control, about once a second.
 *
 * @param wallMs its wall clock
 * @param configRevision that of its copy
 * @param memory for identities
 * @param warmingUp whether it is still compiling the code that a partition's leader runs
 * @param limitsReached the accounts of its memory budget that have been full of late, and who paid
 * @param failures what it has long been retrying in vain, each as words that can follow its name
 * @param lateUses by build, the errors of those that have used an event too late, until control has recorded them
 * @param witnessedMs the time by its {@link TimeWitness}; null if that cannot tell
 * @param clockSynchronized whether its kernel says so of its wall clock; it is asked only while there is no witness
 * @param certificateExpires null without TLS
 * @param process differs with each start of the node
 */
public record Heartbeat(
        Member member,
        long wallMs,
        long configRevision,
        List<ReplicaStatus> replicas,
        List<WorkerReport> workers,
        Disk disk,
        Memory memory,
        Remembered remembered,
        Strain strain,
        boolean warmingUp,
        List<String> limitsReached,
        List<String> failures,
        Map<String, String> lateUses,
        List<Archived> archived,
        @Nullable Long witnessedMs,
        boolean clockSynchronized,
        @Nullable Instant certificateExpires,
        long process,
        Release release) {
    /** A move copies a whole log, so few run into a node at once. */
    public static final int MOVES_INTO_A_NODE = 2;

    public enum Memory {
        SPARE,
        /** It could take logs one at a time, but not a split, which doubles its identities. */
        ENOUGH,
        /** It could not hold one more log. */
        TIGHT,
        FULL
    }

    /**
     * How far back all of its replicas know identities; 0 where they have lost none.
     *
     * @param sinceS those accepted from this log time on are all there
     * @param certainSinceS none of an event with this time or a later one is forgotten
     * @param shortage null if its room for them suffices at the present rate
     * @param keepableS the longest span for which it has room, with a margin
     * @param growth null before cluster version 3
     */
    public record Remembered(
            long sinceS,
            long certainSinceS,
            @Nullable Shortage shortage,
            long keepableS,
            @Nullable Growth growth) {
        public static final Remembered ALL = new Remembered(0, 0, null, Long.MAX_VALUE);

        public Remembered(long sinceS, long certainSinceS, @Nullable Shortage shortage, long keepableS) {
            this(sinceS, certainSinceS, shortage, keepableS, null);
        }
    }

    /**
     * When a node's room for logs and identities runs out.
     *
     * @param inS 0 if it has, and new events are refused
     * @param ofDisk or else of memory
     */
    public record Shortage(long inS, boolean ofDisk) {}

    /**
     * @param low whether its partitions refuse events for lack of room
     * @param reserveBytes the free space below which they do
     * @param replicaBytes also of copies that are still arriving
     */
    public record Disk(boolean low, long freeBytes, long reserveBytes, Map<GroupId, Long> replicaBytes) {
        public static final Disk ENDLESS = new Disk(false, Long.MAX_VALUE, 0, Map.of());

        /** Whether its replicas could double without coming near the reserve. */
        public boolean leavesAmpleRoom() {
            return freeBytes - 2 * reserveBytes
                    > replicaBytes.values().stream().mapToLong(Long::longValue).sum();
        }

        public long bytesOf(GroupId group) {
            return replicaBytes.getOrDefault(group, 0L);
        }
    }

    /**
     * @param cpu the share of its cores' time in the last few seconds that was not idle, stolen time included
     * @param urgentCpu the same without background work, which gives way
     * @param slow whether its leaders have kept most senders waiting for those seconds
     * @param slowOfLate whether they have within the last minute, or longer ago if it keeps happening
     * @param intake the bytes a second that each log was given, if it leads here
     * @param logsWanted how many logs it has the cores to lead, if one has long kept its thread busy; or else 0
     */
    public record Strain(
            double cpu, double urgentCpu, boolean slow, boolean slowOfLate, Map<GroupId, Long> intake, int logsWanted) {
        public static final Strain IDLE = new Strain(0, false, false);

        /** Of all its logs together. */
        public long intakeBytes() {
            return intake.values().stream().mapToLong(bytes -> bytes).sum();
        }

        /** Of a node that wants no more logs. */
        public Strain(double cpu, double urgentCpu, boolean slow, boolean slowOfLate, Map<GroupId, Long> intake) {
            this(cpu, urgentCpu, slow, slowOfLate, intake, 0);
        }

        /** Of a node with no background work, whose logs are alike. */
        public Strain(double cpu, boolean slow, boolean slowOfLate) {
            this(cpu, cpu, slow, slowOfLate, Map.of());
        }
    }

    /** Whether a node with these replicas has no use for workers yet: it leads nothing, and is given nothing to lead. */
    public static boolean onlyCatchesUp(String node, List<ReplicaStatus> replicas) {
        return !replicas.stream().allMatch(ReplicaStatus::current)
                && replicas.stream().noneMatch(replica -> replica.leading() || node.equals(replica.leader()));
    }

    /** Of a node with room, whose kernel vouches for its clock. */
    public Heartbeat(
            Member member,
            long wallMs,
            @Nullable Long witnessedMs,
            long configRevision,
            List<ReplicaStatus> replicas,
            List<WorkerReport> workers) {
        this(member, wallMs, witnessedMs, configRevision, replicas, workers, Release.THIS);
    }

    public Heartbeat(
            Member member,
            long wallMs,
            @Nullable Long witnessedMs,
            long configRevision,
            List<ReplicaStatus> replicas,
            List<WorkerReport> workers,
            Release release) {
        this(
                member,
                wallMs,
                configRevision,
                replicas,
                workers,
                Disk.ENDLESS,
                Memory.SPARE,
                Remembered.ALL,
                Strain.IDLE,
                false,
                List.of(),
                List.of(),
                Map.of(),
                List.of(),
                witnessedMs,
                true,
                null,
                0,
                release);
    }
}

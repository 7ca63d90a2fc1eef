package dev.switchyard.core.control.leader;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.revision.WorkStatus;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply of {@code GET /v1/status}.
 *
 * @param release that of the node that made this status
 * @param revision rises with every command, and tells control what the sender of the next one has seen
 * @param caughtUp whether every replica is current and in the zone where it belongs, and no node is warming up, so that it is safe to restart a node
 * @param degraded why this status may be old or partial, such as control having no leader; null if it is neither
 * @param timeStopped why log time stands still, if it does
 * @param warnings what an operator must see to, such as clocks that have jumped
 * @param rememberedSince an identity that was accepted from this log time on is a duplicate whatever its time
 * @param certainSince a too-late event with this time or a later one has never counted; null if that holds for any time
 * @param roomRunsOutAt when a node's room for identities runs out at the present rate, or now if it has; null if none does
 * @param archivedSince the archive lacks events that were accepted before this log time; null if it lacks none
 * @param archivedThrough it has all that were accepted before this one; null if there is no archive, or until that is known
 * @param ramp the last ramp, also when it has ended
 * @param guards those that have unsealed windows, also after their plans have ended
 * @param work the restatements, dry runs and audits that are under way. Release 0.6 refuses the field, so it is left out if there are none, as always before cluster version 3.
 * @param ledgerFull why workers are held back, if they are
 */
public record Status(
        String clusterId,
        String release,
        int clusterVersion,
        UpgradeProgress upgrade,
        Instant logTime,
        long epoch,
        long revision,
        boolean caughtUp,
        @Nullable String degraded,
        @Nullable String timeStopped,
        List<String> warnings,
        Settings settings,
        Retention retention,
        Instant rememberedSince,
        @Nullable Instant certainSince,
        @Nullable Instant roomRunsOutAt,
        @Nullable Instant archivedSince,
        @Nullable Instant archivedThrough,
        List<Version> versions,
        @Nullable Ramp ramp,
        List<Guard> guards,
        List<SealingWait> sealingWaits,
        List<Stuck> stuck,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<WorkStatus> work,

        @Nullable String ledgerFull,
        List<LaneLag> lanes,
        List<Node> nodes,
        List<Group> groups,
        List<Waiting> waiting,
        List<Grant> tokens) {
    public enum VersionState {
        @JsonProperty("active")
        ACTIVE,
        @JsonProperty("draining")
        DRAINING,
        @JsonProperty("standby")
        STANDBY,
        @JsonProperty("retired")
        RETIRED
    }

    /**
     * @param percent the step's, not a measurement
     * @param busyUntil for a draining version, the log time at which its last window seals
     * @param levels those that its build defines
     * @param addedLevels only for the first version: those of them that it has not had ever since the cluster opened
     * @param borrowedFrom the version whose jar or settings it runs in place of its own
     */
    public record Version(
            String name,
            VersionState state,
            double percent,
            int buckets,
            Build build,
            @Nullable Instant busyUntil,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<String> levels,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<String> addedLevels,

            @Nullable String borrowedFrom) {}

    public enum Phase {
        /** Moved by {@code ramp set}, with no plan. */
        @JsonProperty("manual")
        MANUAL,
        @JsonProperty("shadow")
        SHADOW,
        @JsonProperty("ramping")
        RAMPING,
        @JsonProperty("complete")
        COMPLETE,
        /** The guard ended it in shadow, before any step. */
        @JsonProperty("stopped")
        STOPPED,
        @JsonProperty("rolled_back")
        ROLLED_BACK
    }

    /**
     * @param steps empty without a plan
     * @param waiting what holds the next step back, other than time
     * @param reason why it was stopped or rolled back
     */
    public record Ramp(
            String base,
            String candidate,
            Phase phase,
            boolean paused,
            double percent,
            List<Step> steps,
            @Nullable String waiting,
            @Nullable String reason) {}

    /** {@code at} is when the step took effect if it is done, and else when it is expected to, if that is known. */
    public record Step(
            double percent, boolean done, @Nullable Instant at) {}

    /** A candidate's windows seal only if they match the base's. {@code until} is when the last so far is due to seal. */
    public record Guard(String candidate, String base, List<String> expectDiff, Instant until) {}

    /** Why none of a version's windows can seal. They still turn final. */
    public record SealingWait(String version, String reason) {}

    /**
     * A version that cannot get past an event.
     *
     * @param shadow whether it is stuck in any role but the owner's, so that its windows still turn final
     * @param fix the command that frees it
     */
    public record Stuck(
            String version, boolean shadow, Lane.Role role, String node, WorkerReport.Stuck event, String fix) {}

    /** How far a lane's slowest partition is behind log time, and the load of its busiest worker, 0 to 1. */
    public record LaneLag(
            String version,
            boolean shadow,
            Lane.Role role,
            long lagS,
            int slowestPartition,
            int crashes,
            double busyShare) {}

    /**
     * @param release null while it is down
     * @param clockOffsetMs from the cluster's clock; null while the node is down
     * @param cpu the busy share of its cores, 0 to 1; null while it is down
     * @param diskFreeBytes null while it is down
     * @param diskLow whether it is so short of disk that it is given no replicas or leaders
     * @param memoryLow whether it is so short of memory for identities that it is given no partitions
     * @param slow whether its leaders have kept senders waiting of late, so that it leads less than its share
     * @param warmingUp whether it has started in a busy cluster, and is still cold or has yet to get its leaders back. Release 0.6 refuses the field, so it is left out unless true, and is never true before cluster version 3.
     * @param limitsReached the accounts of its memory budget that were full in the last minute, and who paid
     * @param certificateExpires null without TLS, or while the node is down
     */
    public record Node(
            String name,
            String host,
            int port,
            @Nullable String zone,
            @Nullable String release,
            boolean up,
            boolean draining,
            @Nullable Long clockOffsetMs,
            int replicas,
            int leaders,
            @Nullable Double cpu,
            @Nullable Long diskFreeBytes,
            boolean diskLow,
            boolean memoryLow,
            boolean slow,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean warmingUp,
            List<String> limitsReached,
            @Nullable Instant certificateExpires,
            List<IdleVersion> idleVersions) {}

    /** A version with buckets whose worker does not run on a node. Without a {@code cause}, it is still starting. */
    public record IdleVersion(String version, @Nullable String cause) {}

    /**
     * @param movingTo where its replicas are going, while one is being moved
     * @param bytes the size of its largest replica on disk
     * @param waitsForRoom whether a replica must be rebuilt or moved, and no node has the disk or memory for it
     */
    public record Group(
            GroupId group,
            @Nullable String leader,
            List<ReplicaHealth> replicas,
            @Nullable List<String> movingTo,
            long bytes,
            boolean waitsForRoom) {}

    public enum Health {
        @JsonProperty("current")
        CURRENT,
        @JsonProperty("behind")
        BEHIND,
        /** At the rejoin gate. */
        @JsonProperty("waiting")
        WAITING,
        @JsonProperty("down")
        DOWN
    }

    /**
     * One that is {@code loading} has the whole log and votes. It counts as behind only because it still reads its files.
     *
     * @param votedOut whether the other two count only each other
     */
    public record ReplicaHealth(String node, Health health, long appliedIndex, boolean loading, boolean votedOut) {}

    /** Replicas on one node that wait at the rejoin gate for the same peers. */
    public record Waiting(String node, List<GroupId> groups, List<String> waitingFor, String advice) {}
}

package dev.switchyard.server.control;

import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.clock.ClockTrouble;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.GroupId;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This node's copy of what control has decided. It may lag. Any thread may call it. */
public interface ClusterLink {
    Timeline timeline();

    /** As much of it as the logs and the ledger may have, which is less only before and during a restore. */
    default Timeline fedTimeline() {
        return timeline();
    }

    /** Read it after the timeline that it is to hold. */
    default Hold hold() {
        return Hold.NONE;
    }

    /** Lets the ticks through, unless that has been done. */
    default CompletableFuture<?> beginRestoreOfFile() {
        return CompletableFuture.completedFuture(null);
    }

    /** Null unless a restore has begun. */
    default @Nullable Past past() {
        return null;
    }

    /** The build of each version that is not retired. */
    Map<String, Build> builds();

    Jobs jobs();

    /** By the id that a restated span names, the builds that outlast their version's patches and its retirement. */
    Map<String, Build> keptBuilds();

    /** Asks control itself. It is refused unless that is the version's build, or is kept already. */
    CompletableFuture<Outcome> keepBuild(String version, String build);

    /** By id, the builds that some node has seen use an event too late. */
    Map<String, WorkerReport.Stuck> lateUses();

    Retention retention();

    /** The retired ones too. */
    List<JobVersion> versions();

    /** The archive needs nothing of the log before this time. */
    default long archivedThroughS(int log) {
        return Long.MAX_VALUE;
    }

    /** Why log time does not follow the wall clocks; null if it does, or if control has no leader. */
    @Nullable
    ClockTrouble clockTrouble();

    /** The latest that real time can be; empty if this node cannot tell. */
    OptionalLong latestRealTimeMs();

    /** Why the cluster does not let this node in, such as its release; null if it does, or has not said. */
    @Nullable
    String whyRefused();

    /** False if control may have stopped waiting for this node to learn what it decides. */
    boolean isInTouch();

    /** Every node, those that are down included. */
    List<Member> members();

    /** Where each group's replicas should be, by node name. */
    Map<GroupId, List<String>> placement();

    /** Whether the split that makes so many logs is over, so that no replica will be founded from its parent any more. */
    boolean hasFounded(int logs);

    /** Whether a node with a replica of the group has no memory for more identities. */
    boolean isOnFullNode(GroupId group);

    CompletableFuture<Status> status();

    /** False if any node's is known not to be {@linkplain dev.switchyard.core.control.cluster.Heartbeat.Disk#leavesAmpleRoom ample}. */
    default boolean disksAreAmple() {
        return true;
    }

    /** Whether control has found that this node keeps stalling, while most others do not. */
    default boolean isSaidToStall() {
        return false;
    }

    /** What a token allows; null if it is unknown or revoked. */
    @Nullable
    Grant authenticate(String token);

    /** Whether a token of that name holds, for work that outlives the request which bore it. */
    default boolean hasToken(String name) {
        return true;
    }

    /** A local copy of a job's jar, checked against its hash. */
    CompletableFuture<Path> jar(String sha256);

    /** The listener runs after any of the above changes, and must not block. */
    void onChange(Runnable listener);
}

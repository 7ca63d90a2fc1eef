package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the leader asks the {@link Rules} for. A revision is the one that it was prepared at: at any other, it is void. */
public sealed interface Change {
    /** Makes a promise of an older release's span for identities, cut to what the nodes have room for. */
    record FitRemember(long keepableS) implements Change {}

    /**
     * An operator's command, with what only the leader can find out.
     *
     * @param buckets for {@code ramp set}, the candidate's
     * @param objection why the ledger's or the nodes' state forbids it, if it would change anything
     * @param sealedS which windows were sealed a moment ago; null if the ledger does not answer, or it does not matter
     * @param recomputing whether the ledger had yet to finish a recompute of the command's version
     * @param held the versions whose recomputes the ledger had yet to finish
     * @param stuckGuards those for whose base a backfill waits
     */
    record Order(
            Request request,
            long revision,
            @Nullable BucketSet buckets,
            @Nullable String objection,
            @Nullable Map<String, Long> sealedS,
            boolean recomputing,
            List<String> held,
            List<GuardTerms> stuckGuards)
            implements Change {}

    /** The plan's next step. */
    record Step(long revision, BucketSet buckets, String note) implements Change {}

    /** The plan's last step has been watched for long enough. */
    record Finish(long revision) implements Change {}

    /** The plan's shadow has had only late events, and is to compare those too. */
    record ShadowLateEvents(long revision) implements Change {}

    /**
     * The guard's rollback.
     *
     * @param recompute a {@code rollback --recompute} to follow it, for a candidate that is too slow to finish its windows
     */
    record Abort(long revision, String reason, @Nullable Order recompute) implements Change {
        public Abort(long revision, String reason) {
            this(revision, reason, null);
        }

        /** The arguments are as in an {@link Order}. */
        public Abort recomputing(@Nullable Map<String, Long> sealedS, boolean recomputing, List<String> held) {
            Request request = new Request("", ControlState.GUARD, new Command.Rollback(true));
            return new Abort(
                    revision, reason, new Order(request, revision, null, null, sealedS, recomputing, held, List.of()));
        }
    }

    /**
     * A guarded window differs from the base's.
     *
     * @param keepsBuild whether the candidate has moved on, so that only the guard's windows change
     */
    record Repair(long revision, GuardTerms guard, String reason, Map<String, Long> sealedS, boolean keepsBuild)
            implements Change {}

    /**
     * A version's recomputed rows have caught up.
     *
     * @param sealedS which windows were sealed when the ledger began to hold the rest
     * @param logAfterS the log after this tick is there, whatever the retention
     */
    record Replace(long revision, String version, Map<String, Long> sealedS, long logAfterS) implements Change {}

    /** The ledger has no more backfills for these kept builds to mend. */
    record Mended(List<String> keptIds) implements Change {}

    /** Workers have loaded a new build, or cannot. */
    record Loaded(
            String version,
            String build,
            @Nullable String error,
            List<LevelSource> levels,
            @Nullable Long committedS) implements Change {
        public Loaded(String version, String build, @Nullable String error, List<LevelSource> levels) {
            this(version, build, error, levels, null);
        }

        /** With the tick through which the version had committed in every log. */
        public Loaded after(long tickS) {
            return new Loaded(version, build, error, levels, tickS);
        }
    }

    /** Workers have loaded the build that the cluster was founded with. */
    record FoundingLevels(LevelMeters levels) implements Change {}

    /** Workers have had their time to take up a version's new build, so its older ones may commit no more. */
    record Fence(String version, String build) implements Change {}

    /** A version's build has used an event after {@code process} returned, so its totals may lack additions. */
    record LateUse(String version, String build, String error) implements Change {}

    /**
     * Nodes that are new, have started for the first time, or have a new address.
     *
     * @param sharedVersion the highest cluster version that every member supports; 0 if one is down
     */
    record Joined(List<Member> members, int sharedVersion) implements Change {}

    record Moves(long rosterRevision, Map<GroupId, List<String>> begun, Map<GroupId, List<String>> ended)
            implements Change {}

    /** Doubles the logs. See {@link Births}. */
    record Split(long rosterRevision, Map<String, Long> processes) implements Change {}

    /** @param widths by bucket */
    record Widen(Map<Integer, Integer> widths) implements Change {}

    /** The logs of the last split are founded, and may move. */
    record Born(long rosterRevision) implements Change {}

    /** A step in the life of an inbox. See {@link Inboxes}. */
    sealed interface OfInbox extends Change {}

    record PlaceInbox(String owner, Map<String, Long> processes) implements OfInbox {}

    record RegisterInbox(int inbox) implements OfInbox {}

    record RetireInbox(int inbox) implements OfInbox {}

    /** It has stopped for good, with nothing undelivered. */
    record SignOffInbox(int inbox) implements OfInbox {}

    /** Control has lost entries, and nodes know a later hold or later inboxes than it does. The ledger has recorded that doubt. */
    record ForgetInboxes(long holdRevision, long inboxesRevision) implements OfInbox {}

    /** Drops the jars that no build has used since they were uploaded, an hour ago. */
    record ForgetJars() implements Change {}

    /** The state was loaded from an archive, for the nodes of that charter. No leader proposes it. */
    record Restored(Charter heir, Map<String, Grant> tokens, long archivedThroughS) implements Change {}
}

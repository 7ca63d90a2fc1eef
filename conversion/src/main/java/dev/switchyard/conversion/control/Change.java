package dev.switchyard.conversion.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An entry of the control log. A revision is the one that it was prepared at: at any other, it is void. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "change")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Change.Tick.class, name = "tick"),
    @JsonSubTypes.Type(value = Change.Barrier.class, name = "barrier"),
    @JsonSubTypes.Type(value = Change.Upgrade.class, name = "upgrade"),
    @JsonSubTypes.Type(value = Change.Order.class, name = "order"),
    @JsonSubTypes.Type(value = Change.Step.class, name = "step"),
    @JsonSubTypes.Type(value = Change.Finish.class, name = "finish"),
    @JsonSubTypes.Type(value = Change.Abort.class, name = "abort"),
    @JsonSubTypes.Type(value = Change.Repair.class, name = "repair"),
    @JsonSubTypes.Type(value = Change.Replace.class, name = "replace"),
    @JsonSubTypes.Type(value = Change.Loaded.class, name = "loaded"),
    @JsonSubTypes.Type(value = Change.Fence.class, name = "fence"),
    @JsonSubTypes.Type(value = Change.LateUse.class, name = "late_use"),
    @JsonSubTypes.Type(value = Change.Joined.class, name = "joined"),
    @JsonSubTypes.Type(value = Change.Moves.class, name = "moves"),
    @JsonSubTypes.Type(value = Change.Split.class, name = "split"),
    @JsonSubTypes.Type(value = Change.Born.class, name = "born"),
    @JsonSubTypes.Type(value = Change.JarChunk.class, name = "jar_chunk")
})
sealed interface Change {
    /** Format 1, up to release 0.3, has fewer kinds and fields. */
    int FORMAT = 2;

    record Tick(long timeS) implements Change {}

    /** Changes nothing. A leader that sees its own applied knows that it has applied all before it. */
    record Barrier(long mark) implements Change {}

    /** Entries before the first of these follow the rules of release 0.3, so that a replay does what they did. */
    record Upgrade() implements Change {}

    /**
     * An operator's command, with what only the leader can find out.
     *
     * @param buckets for {@code ramp set}, the candidate's
     * @param objection why the ledger's or the nodes' state forbids it, if it would change anything
     * @param sealedS which windows were sealed a moment ago; null if the ledger does not answer, or it does not matter
     * @param guards false in entries up to release 0.2, whose plans held no window from sealing
     * @param recomputing whether the ledger had yet to finish a recompute of the command's version
     * @param refusalHolds false in older entries, where a refused stop overtook other commands only before the first ramp
     * @param held the versions whose recomputes the ledger had yet to finish; null in older entries, where a plain patch held nothing
     */
    record Order(
            Request request,
            long revision,
            @Nullable BucketSet buckets,
            @Nullable String objection,
            @Nullable Map<String, Long> sealedS,
            boolean guards,
            boolean recomputing,
            boolean refusalHolds,
            @Nullable List<String> held)
            implements Change {}

    /**
     * The plan's next step.
     *
     * @param guards as in an {@link Order}
     */
    record Step(long revision, BucketSet buckets, String note, boolean guards) implements Change {}

    /** The plan's last step has been watched for long enough. */
    record Finish(long revision) implements Change {}

    /** The guard's rollback. */
    record Abort(long revision, String reason) implements Change {}

    /**
     * A guarded window differs from the base's.
     *
     * @param holdsCopies false in older entries, which left windows with copies of the candidate's own rows free to seal
     */
    record Repair(long revision, GuardTerms guard, String reason, Map<String, Long> sealedS, boolean holdsCopies)
            implements Change {}

    /**
     * A version's recomputed rows have caught up.
     *
     * @param sealedS which windows were sealed when the ledger began to hold the rest
     * @param logAfterS the log after this tick is there, whatever the retention; null in older entries
     */
    record Replace(
            long revision,
            String version,
            Map<String, Long> sealedS,
            @Nullable Long logAfterS) implements Change {}

    /** Workers have loaded a new build, or cannot. */
    record Loaded(String version, String build, @Nullable String error) implements Change {}

    /** Workers have had their time to take up a version's new build, so its older ones may commit no more. */
    record Fence(String version, String build) implements Change {}

    /** A version's build has used an event after {@code process} returned, so its totals may lack additions. */
    record LateUse(String version, String build, String error) implements Change {}

    /** Nodes that are new, have started for the first time, or have a new address. */
    record Joined(List<Member> members) implements Change {}

    record Moves(long rosterRevision, Map<GroupId, List<String>> begun, Map<GroupId, List<String>> ended)
            implements Change {}

    /** Doubles the logs. See {@link Births}. */
    record Split(long rosterRevision, Map<String, Long> processes) implements Change {}

    /** The logs of the last split are founded, and may move. */
    record Born(long rosterRevision) implements Change {}

    /** The chunk's bytes follow in the entry. They are the host's to store. */
    record JarChunk(String sha256, int index, int count) implements Change {}

    /** Leaves the decoder at the attachment. */
    static Change read(Decoder in) {
        return in.expectFormat(1, FORMAT, "a control entry").getJson(Change.class);
    }
}

package dev.switchyard.core.revision;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** A step of some {@link Work}, in the ledger's log. It needs the third cluster version. Any may be lost, or come twice or late. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "step")
@JsonSubTypes({
    @JsonSubTypes.Type(value = WorkStep.Start.class, name = "start"),
    @JsonSubTypes.Type(value = WorkStep.Rejoin.class, name = "rejoin"),
    @JsonSubTypes.Type(value = WorkStep.Take.class, name = "take"),
    @JsonSubTypes.Type(value = WorkStep.Beat.class, name = "beat"),
    @JsonSubTypes.Type(value = WorkStep.Stage.class, name = "stage"),
    @JsonSubTypes.Type(value = WorkStep.Swap.class, name = "swap"),
    @JsonSubTypes.Type(value = WorkStep.Keep.class, name = "keep"),
    @JsonSubTypes.Type(value = WorkStep.Reach.class, name = "reach"),
    @JsonSubTypes.Type(value = WorkStep.End.class, name = "end"),
    @JsonSubTypes.Type(value = WorkStep.Stop.class, name = "stop")
})
public sealed interface WorkStep {
    /**
     * Its sender has the first turn.
     *
     * @param draft a restatement's. The work begins only if that does.
     */
    record Start(Work.Asked asked, Revise.@Nullable Begin draft, byte[] notes) implements WorkStep {}

    /** The same restatement has been asked for again, so no request that was sent before that may undo it. Anyone may send it. */
    record Rejoin(Revise.Asked asked) implements WorkStep {}

    /**
     * Ends the turn that it names, and begins the next.
     *
     * @param taker the next turn's id, unlike any other
     */
    record Take(long taker, String why) implements WorkStep {}

    /** Shows that its node is alive. */
    record Beat() implements WorkStep {}

    record Stage(Revise.Stage slice) implements WorkStep {}

    record Swap(Revise.Swap swap) implements WorkStep {}

    record Keep(Work.Shelf shelf, int page, byte[] bytes) implements WorkStep {}

    record Reach(Work.Progress progress, byte[] notes) implements WorkStep {}

    /** It also drops the draft, unless that is taking effect. */
    record End(Work.Outcome outcome) implements WorkStep {}

    /** An operator's, in any turn. It comes too late for a restatement that is taking effect. */
    record Stop() implements WorkStep {}
}

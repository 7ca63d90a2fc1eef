package dev.switchyard.core.revision;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.LevelPatch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says that some cells are not as wanted. Their invoices wait until a {@link Draft} has put them right, or an operator has
 * abandoned that.
 *
 * @param target what to restate to carry it out
 * @param recompute if set, the target is one recomputed window, and only its backfills are left to do
 * @param tornAfter if set, release 0.4 recorded a part of a restatement of these cells after this position
 * @param levelPatch if set, the target is one of the largest windows, which may lack the changes that followed a {@link LateStart}
 * @param byBackfill that start was backfilled, so no log was kept for it. Set from cluster version 3 on.
 */
public record Order(
        Target target,
        Cells cells,
        @Nullable Recompute recompute,
        @Nullable Long tornAfter,
        State state,
        @Nullable LevelPatch levelPatch,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean byBackfill) {
    public Order(Target target, Cells cells, @Nullable Recompute recompute, @Nullable Long tornAfter, State state) {
        this(target, cells, recompute, tornAfter, state, null, false);
    }

    public enum State {
        /** The cluster carries it out by itself, so it cannot be abandoned. */
        AUTOMATIC,
        /** An operator began it, or the cluster has tried and failed. */
        OPEN,
        /** It came with a backup. The events are not here, so it can only be abandoned. */
        INHERITED,
        /** A restore has computed with one build what the lost cluster had with two. An operator restates or accepts that. */
        REPRICED
    }

    public static Order ofRecompute(Window window, BucketSet buckets, Recompute recompute) {
        return new Order(Target.of(window), Cells.of(window, Tenants.of(buckets)), recompute, null, State.AUTOMATIC);
    }

    /** Its recompute has no epoch, since nothing is computed again. */
    static Order ofProvisional(Leeway used, String candidate) {
        return ofRecompute(
                used.window(), BucketSet.of(IntStream.of(used.bucket())), new Recompute(0, candidate, null, null));
    }

    /** Whether all it asks is that the guard judge the backfills again, now on top of the whole window. */
    public boolean judgesOnly() {
        return recompute != null && recompute.epoch() == 0;
    }

    static Order ofLateStarts(Target large, Cells cells, LevelPatch patch, boolean byBackfill) {
        return new Order(large, cells, null, null, State.AUTOMATIC, patch, byBackfill);
    }

    public Order with(Cells others) {
        return new Order(target, others, recompute, tornAfter, state, levelPatch, byBackfill);
    }

    public Order of(Recompute other) {
        return new Order(target, cells, other, tornAfter, state, levelPatch, byBackfill);
    }

    public Order in(State next) {
        return new Order(target, cells, recompute, tornAfter, next, levelPatch, byBackfill);
    }

    /** Whether this cluster is to compute a recomputed window's backfills again, or what followed a late start. */
    public boolean needsMending() {
        return (recompute != null || levelPatch != null) && state != State.INHERITED;
    }

    /** Whether invoices wait for it. Nobody takes one of a recomputed window before that has sealed. */
    public boolean isDue(Predicate<Window> isSealed) {
        if (levelPatch != null) {
            return cells.runs().stream().anyMatch(run -> isSealed.test(run.window(0)));
        }
        return recompute == null || isSealed.test(target.span());
    }

    /** Who is to mend its backfills. */
    public List<Recompute.Share> menders(Map<String, Build> deployed, Routing routing) {
        return recompute == null ? List.of() : recompute.shares(target.span(), deployed, routing);
    }

    /** What is left if it is abandoned in these cells. A restatement that has recorded nothing leaves nothing. */
    Optional<Flaw> abandonedIn(Cells abandoned) {
        return Optional.of(cells.intersection(abandoned))
                .filter(left -> left.any() && (recompute != null || tornAfter != null || levelPatch != null))
                .map(left -> new Flaw(
                        levelPatch != null
                                ? Flaw.Cause.LATE_START
                                : recompute != null ? Flaw.Cause.RECOMPUTE : Flaw.Cause.RESTATEMENT,
                        left,
                        state == State.INHERITED,
                        null));
    }

    /** For whoever has to wait for it. */
    public String describe() {
        if (state == State.REPRICED) {
            return ("a restore has computed events from before a patch with the patched build, so totals may have changed. Run"
                            + " `restate %s` with a version, or with --abandon to accept them")
                    .formatted(target.options());
        }
        if (levelPatch != null && state == State.INHERITED) {
            return ("a late event set the level %s before a patch defined it, and the log that has its stop was an earlier"
                            + " cluster's. Run `restate %s --abandon`")
                    .formatted(String.join(" or ", levelPatch.meters()), target.options());
        }
        if (levelPatch != null) {
            return ("a late event set the level %s before a patch defined it, and the log is searched for its stop once %s has sealed."
                            + " If this lasts longer, run `restate %s` with a version, or with --abandon")
                    .formatted(String.join(" or ", levelPatch.meters()), target.span(), target.options());
        }
        if (recompute != null && state == State.INHERITED) {
            return "%s has begun and not finished, and their events were an earlier cluster's. Run `restate %s --abandon`"
                    .formatted(
                            judgesOnly()
                                    ? "the guard's check of a window's backfills"
                                    : "restating the backfills of a recomputed window",
                            target.options());
        }
        if (judgesOnly()) {
            return ("the guard has yet to judge backfills that it allowed while their window was open. If this lasts, run"
                            + " `restate %s` with a version, or with --abandon")
                    .formatted(target.options());
        }
        return recompute != null
                ? ("the backfills of a recomputed window are being restated, which has begun and not finished. If this lasts, run"
                                + " `restate %s` with a version, or with --abandon")
                        .formatted(target.options())
                : ("`restate %s` has begun and not finished. Wait for it, or if it has failed, run it again; if it cannot be"
                                + " finished, run it with --abandon")
                        .formatted(target.options());
    }
}

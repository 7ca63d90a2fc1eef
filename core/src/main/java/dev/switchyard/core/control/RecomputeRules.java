package dev.switchyard.core.control;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.worker.Build;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Puts a version's unsealed windows right: the guard's repair, {@code --recompute} by hand, and the waiver. */
final class RecomputeRules {
    private final ControlState state;
    private final String actor;

    /**
     * A recompute that has been checked, and can begin.
     *
     * @param needed whether the version has any unsealed window
     * @param gap which windows must stay as they are, if any
     */
    private record Scope(
            boolean needed,
            @Nullable Long replayAfterS,
            @Nullable String gap) {}

    RecomputeRules(ControlState state, String actor) {
        this.state = state;
        this.actor = actor;
    }

    Outcome patch(Command.Patch patch, Change.Order order) {
        VersionRules versions = new VersionRules(state, actor);
        String version = patch.version();
        if (versions.changesNothing(patch) && isRecomputed(version)) {
            return recomputing(versions.patch(patch), version);
        }
        Scope scope = checkedScope(version, patch.like(), order);
        Outcome patched = versions.patch(patch);
        hold(version, patched.reply().path("build").asText(), patch.like(), scope);
        return recomputing(patched, version);
    }

    Outcome rollback(Change.Order order) {
        RampRules ramps = new RampRules(state, actor);
        Ramp ramp = ramps.lastRamp();
        VersionRules versions = new VersionRules(state, actor);
        String version = ramp.candidate();
        String reason = "rolled back by " + actor;
        if (versions.changesNothing(new Command.Patch(version, null, Map.of(), ramp.from()))
                && ramp.undone()
                && isRecomputed(version)) {
            return recomputing(ramps.rollback(reason), version);
        }
        Scope scope = checkedScope(version, ramp.from(), order);
        Outcome reply = ramps.rollback(reason);
        hold(version, versions.adopt(version, ramp.from()).id(), ramp.from(), scope);
        return recomputing(reply, version);
    }

    /** The guard has found a difference. It cannot be refused, and repairs what it can if the log is short. */
    void repair(Change.Repair repair) {
        GuardTerms terms = repair.guard();
        Ramp ramp = state.config.ramp();
        if (ramp != null && ramp.guard() == terms.number() && !ramp.undone()) {
            new RampRules(state, actor).rollback(repair.reason());
        } else {
            state.note(actor, "repair", repair.reason(), null);
        }
        Build build = new VersionRules(state, actor).adopt(terms.candidate(), terms.base());
        hold(terms.candidate(), build.id(), terms.base(), scope(terms.candidate(), terms.base(), repair.sealedS()));
    }

    /** The recomputed rows have caught up with the version's own. */
    void replace(Change.Replace replace) {
        LedgerOrder hold = recomputes().hold(replace.version());
        if (hold != null) {
            long epoch = give(hold.replacement(state.timeS(), replace.sealedS()));
            state.note(
                    actor,
                    "recomputed",
                    "%s's unsealed windows now have the rows of build %s".formatted(hold.version(), hold.build()),
                    epoch);
        }
    }

    /** A recompute cannot go on if its build has failed to load. */
    void buildRefused(JobVersion version) {
        LedgerOrder hold = recomputes().hold(version.name());
        if (hold != null && Build.isOlder(version.build().id(), hold.build())) {
            giveUp(version.name(), "its build cannot run");
        }
    }

    Outcome waive(String version, @Nullable Map<String, Long> sealedS) {
        VersionRules.deployed(state.config, version);
        boolean held = recomputes().hold(version) != null;
        boolean guarded = recomputes().activeGuards(sealedS == null ? Map.of() : sealedS).stream()
                .anyMatch(terms -> terms.candidate().equals(version));
        if (held) {
            giveUp(version, "waived");
        }
        if (guarded) {
            long epoch = give(LedgerOrder.of(LedgerOrder.Kind.WAIVE, version, state.timeS()));
            state.note(actor, "waive", version + "'s windows may seal without matching the base's", epoch);
        }
        return Outcome.done(
                version + "'s windows seal as it computes them, with no comparison", Map.of("version", version));
    }

    private void giveUp(String version, String why) {
        long epoch = give(LedgerOrder.of(LedgerOrder.Kind.RELEASE, version, state.timeS()));
        state.note(actor, "recompute_abandoned", version + "'s windows stay as they are: " + why, epoch);
    }

    /** Whether its windows already have, or are about to have, only rows of its newest build. */
    private boolean isRecomputed(String version) {
        JobVersion known = VersionRules.deployed(state.config, version);
        Build newest = known.trial() != null ? known.trial() : known.build();
        LedgerOrder last = recomputes().lastOrder(version);
        return last != null && last.build().equals(newest.id());
    }

    private Scope checkedScope(String version, @Nullable String like, Change.Order order) {
        Refusal.ifAny(order.objection());
        Map<String, Long> sealedS = order.sealedS();
        if (sealedS == null) {
            throw Refusal.because("the ledger does not answer, so its unsealed windows are unknown; try again");
        }
        Scope scope = scope(version, like, sealedS);
        Refusal.ifAny(
                scope.gap() == null
                        ? null
                        : "cannot recompute: " + scope.gap()
                                + "; keep more of it with: switchyard retention --log TIME");
        return scope;
    }

    private Scope scope(String version, @Nullable String like, Map<String, Long> sealedS) {
        Recomputes known = recomputes();
        OptionalLong firstS = known.firstUnsealedS(version, sealedS, window -> !known.hasRowsOf(like, version, window));
        if (firstS.isEmpty()) {
            return new Scope(known.firstUnsealedS(version, sealedS, any -> true).isPresent(), null, null);
        }
        long afterS = state.timeline.tickBeforeS(firstS.getAsLong());
        long keptS = state.logKeptAfterS();
        long trimmedS = state.timeline.tickBeforeS(keptS + 1) == 0 ? 0 : state.timeline.tickFromS(keptS);
        if (afterS >= trimmedS) {
            return new Scope(true, afterS, null);
        }
        String gap = "%s has unsealed windows from %s, and the log is kept only from %s"
                .formatted(version, Words.time(firstS.getAsLong()), Words.time(trimmedS));
        return new Scope(true, trimmedS < state.timeS() ? trimmedS : null, gap);
    }

    private void hold(String version, String build, @Nullable String like, Scope scope) {
        if (!scope.needed()) {
            return;
        }
        long epoch = give(new LedgerOrder(
                LedgerOrder.Kind.HOLD, version, state.timeS(), build, like, scope.replayAfterS(), Map.of()));
        String gap =
                scope.gap() == null ? "" : "; unguarded ones stay as they are unless the log has them: " + scope.gap();
        state.note(
                actor,
                "recompute",
                "%s's unsealed windows are computed again with build %s%s".formatted(version, build, gap),
                epoch);
    }

    /** In an epoch that is otherwise like the last. Returns its number. */
    private long give(LedgerOrder order) {
        Epoch newest = state.timeline.routing().newest();
        GuardTerms guard = newest.guard();
        boolean endsGuard = guard != null
                && order.kind() == LedgerOrder.Kind.WAIVE
                && guard.candidate().equals(order.version());
        state.timeline = state.timeline.withEpoch(
                newest.owners(), newest.shadows(), endsGuard ? null : guard, order, state.settings);
        state.config = state.config.revised();
        return state.timeline.routing().newestNumber();
    }

    private static Outcome recomputing(Outcome outcome, String version) {
        return outcome.with(
                version + "'s unsealed windows are computed again, and none seals until that is done",
                "recomputed",
                version);
    }

    private Recomputes recomputes() {
        return new Recomputes(state.timeline, state.settings);
    }
}

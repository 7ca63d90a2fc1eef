package dev.switchyard.core.control;

import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which ramps are allowed, and the epochs that they make. */
public final class RampRules {
    private final ControlState state;
    private final String actor;

    /** A window that was open at a rollback, and so stays with the candidate. */
    record KeptWindow(String window, Instant start, Instant end, Instant sealsAt, String version, int buckets) {}

    public RampRules(ControlState state, String actor) {
        this.state = state;
        this.actor = actor;
    }

    /** The step, with the tenants that earlier steps of the same ramp named. */
    public static Command.RampSet inContext(Config config, Command.RampSet step) {
        Ramp ramp = config.ramp();
        if (ramp == null || !ramp.unfinished()) {
            return step;
        }
        NamedTenants all = new NamedTenants(step.first(), step.last()).after(ramp);
        return new Command.RampSet(step.version(), step.percent(), step.by(), all.first(), all.last(), step.at());
    }

    private static Command.RampStart continuing(Ramp ramp, Command.RampStart start) {
        NamedTenants all = new NamedTenants(start.first(), start.last()).after(ramp);
        return new Command.RampStart(
                start.version(),
                start.steps(),
                start.overS(),
                start.by(),
                start.allowDiff(),
                start.tolerancePercent(),
                start.expectDiff(),
                all.first(),
                all.last(),
                start.at());
    }

    /** The plan that the command would start now. */
    public static Plan planFor(ControlState state, Command.RampStart asked) {
        requireCandidate(state.config, asked.version());
        Refusal.ifAny(objectionToBorrowed(state, asked.version()));
        Ramp ramp = state.config.ramp();
        Command.RampStart start = ramp != null && ramp.unfinished() ? continuing(ramp, asked) : asked;
        CommandCheck.tenants(start.first(), start.last());
        Plan plan = Plan.of(start, percentSoFar(state.config), state.settings.nextBoundaryS(state.timeS()));
        Refusal.unless(plan.hasNextStep(), start.version() + " is already past every step; give higher ones");
        long earliestS = plan.earliestStepS(state.settings);
        Refusal.unless(
                start.at() == null || plan.askedS() >= earliestS,
                start.at() + " leaves no time for the shadow; the earliest first step is at " + Words.time(earliestS));
        return plan;
    }

    Outcome set(Command.RampSet asked, @Nullable BucketSet buckets, @Nullable String objection) {
        Command.RampSet step = inContext(state.config, asked);
        Ramp ramp = state.config.ramp();
        boolean alreadyAll = step.percent() == 100
                && step.version().equals(state.config.base())
                && (ramp == null || !ramp.unfinished());
        if (ramp != null
                && ramp.phase() == Phase.MANUAL
                && Objects.requireNonNullElse(ramp.next(), ramp.step()).equals(step)) {
            return ramp.reply();
        }
        if (alreadyAll) {
            if (state.config.livePlan() != null) {
                finish();
            }
            return stepReply(step, state.timeline.routing().newest());
        }
        requireCandidate(state.config, step.version());
        CommandCheck.tenants(step.first(), step.last());
        Refusal.ifAny(objectionToRise(state, step));
        Instant soonest = Words.time(state.settings.nextBoundaryS(state.timeS()));
        Instant at = Objects.requireNonNullElse(step.at(), soonest);
        Refusal.unless(!at.isBefore(soonest), at + " has passed; the next boundary is " + soonest);
        if (at.isAfter(soonest)) {
            return schedule(step);
        }
        Refusal.ifAny(objection);
        return take(step, Objects.requireNonNull(buckets));
    }

    /** Why the candidate's build may get no more traffic; null if it may, or the step gives it none. */
    public static @Nullable String objectionToRise(ControlState state, Command.RampSet step) {
        if (step.percent() <= percentSoFar(state.config)) {
            return null;
        }
        String caught = objectionToCaught(state.config, step.version());
        return caught != null ? caught : objectionToBorrowed(state, step.version());
    }

    private static @Nullable String objectionToBorrowed(ControlState state, String version) {
        return Borrowed.objection(state, VersionRules.deployed(state.config, version));
    }

    /** No node runs a build that has kept state or added late, so each window that it got would stay pending. */
    private static @Nullable String objectionToCaught(Config config, String version) {
        var caught = config.lateUses()
                .get(VersionRules.deployed(config, version).build().id());
        return caught == null ? null : "patch " + version + " first, since it cannot run: " + caught.error();
    }

    /** The ramp begins now, so that no other candidate gets in between. */
    private Outcome schedule(Command.RampSet step) {
        Refusal.unless(
                state.config.livePlan() == null,
                "a plan is under way; let it finish, or end it with rollback or a step without --at");
        Outcome reply = Outcome.done(
                "%s goes to %s at %s, unless another step or a rollback comes first"
                                .formatted(step.version(), Words.percent(step.percent()), step.at())
                        + endingLevels(step)
                        + borrowedCode(step.version()),
                Map.of("effective_from", Objects.requireNonNull(step.at())));
        var until =
                new Command.RampSet(step.version(), percentSoFar(state.config), step.by(), step.first(), step.last());
        state.config = state.config.withRamp(
                new Ramp(state.config.base(), until, Phase.MANUAL, null, null, reply, guardSoFar(), step));
        state.note(actor, "ramp_schedule", reply.message(), null);
        return reply;
    }

    /** A step by hand goes on with the same ramp, so the guard of its earlier windows may still roll it back. */
    private long guardSoFar() {
        Ramp ramp = state.config.ramp();
        return ramp != null && ramp.unfinished() ? ramp.guard() : 0;
    }

    private static String lateness(@Nullable Instant asked, Epoch epoch) {
        return asked == null || asked.getEpochSecond() == epoch.effectiveFromS() ? "" : "; it was due at " + asked;
    }

    private Outcome take(Command.RampSet step, BucketSet buckets) {
        String base = state.config.base();
        Epoch epoch = split(base, step.version(), buckets, Map.of(), null);
        Outcome reply = stepReply(step, epoch);
        Phase phase = step.percent() == 100 ? Phase.COMPLETE : Phase.MANUAL;
        state.config = state.config.withRamp(new Ramp(base, step, phase, null, null, reply, guardSoFar()));
        state.note(actor, "ramp_set", reply.message() + lateness(step.at(), epoch), epoch.number());
        return reply;
    }

    Outcome start(Command.RampStart start) {
        Ramp ramp = state.config.ramp();
        if (ramp != null
                && !ramp.undone()
                && ramp.plan() != null
                && continuing(ramp, ramp.plan().command()).equals(continuing(ramp, start))) {
            return ramp.reply();
        }
        Plan plan = planFor(state, start);
        Refusal.unless(
                ramp == null || ramp.livePlan() == null || !ramp.unfinished(),
                "another plan for " + start.version() + " is under way; end it with rollback or ramp set first");
        String base = state.config.base();
        EndingLevels.requireExpected(state.timeline.routing(), base, start);
        BucketSet owned = state.timeline.routing().newest().buckets(Lane.owner(start.version()));
        GuardTerms guard = terms(start, base);
        Epoch epoch = split(base, start.version(), owned, Map.of(start.version(), owned.complement()), guard);
        Map<String, Object> fields = epochFields(epoch);
        fields.put("steps", plan.steps());
        Outcome reply = Outcome.done(
                "%s runs in shadow from %s, then goes to %s over %s%s"
                                .formatted(
                                        start.version(),
                                        Words.time(plan.startS()),
                                        plan.steps().stream()
                                                .map(Words::percent)
                                                .collect(Collectors.joining(", ")),
                                        Durations.format(start.overS()),
                                        start.at() == null ? "" : ", from " + start.at())
                        + borrowedCode(start.version()),
                fields);
        var step = new Command.RampSet(
                start.version(),
                percentSoFar(state.config),
                start.by(),
                plan.command().first(),
                plan.command().last());
        state.config = state.config.withRamp(
                new Ramp(base, step, Phase.SHADOW, plan, null, reply, guard == null ? 0 : guard.number()));
        state.note(actor, "ramp_start", reply.message() + allowance(start), epoch.number());
        return reply;
    }

    private static String allowance(Command.RampStart start) {
        if (start.allowDiff()) {
            return "; totals may differ";
        }
        return start.expectDiff().isEmpty() ? "" : "; " + String.join(", ", start.expectDiff()) + " may differ";
    }

    /** For a guard that begins with the next epoch. */
    private @Nullable GuardTerms terms(Command.RampStart start, String base) {
        long number = state.timeline.routing().newestNumber() + 1;
        ExpectedDiff expected = ExpectedDiff.parse(start.expectDiff());
        return start.allowDiff()
                ? null
                : new GuardTerms(
                        number,
                        start.version(),
                        base,
                        start.tolerancePercent(),
                        expected.unbounded(),
                        expected.bounded(),
                        true,
                        true);
    }

    void step(Change.Step change) {
        Command.RampSet scheduled = lastRamp().next();
        if (scheduled != null) {
            var unused = take(scheduled, change.buckets());
            return;
        }
        Ramp ramp = planned();
        Plan plan = Objects.requireNonNull(ramp.plan());
        Command.RampSet step = plan.nextStep();
        GuardTerms guard = state.timeline.routing().newest().guard();
        Epoch epoch = split(ramp.from(), ramp.candidate(), change.buckets(), Map.of(), guard);
        Plan stepped = plan.steppedAt(epoch.effectiveFromS(), state.settings);
        state.config = state.config.withRamp(new Ramp(
                ramp.from(),
                step,
                Phase.RAMPING,
                stepped,
                null,
                ramp.reply(),
                guard == null ? ramp.guard() : guard.number()));
        state.note(
                actor,
                "ramp_step",
                stepReply(step, epoch).message()
                        + change.note()
                        + lateness(plan.doneAtS().isEmpty() ? plan.command().at() : null, epoch),
                epoch.number());
    }

    void shadowLateEvents() {
        Epoch newest = state.timeline.routing().newest();
        Epoch epoch = add(
                newest.owners(),
                newest.shadows(),
                Objects.requireNonNull(newest.guard()).withLateShadow());
        state.note(
                actor,
                "ramp_shadow",
                planned().candidate()
                        + "'s shadow has had only late events, so its windows are now compared as they seal",
                epoch.number());
    }

    void finish() {
        Ramp ramp = planned();
        Epoch newest = state.timeline.routing().newest();
        Long epoch = newest.shadows().isEmpty() && newest.guard() == null
                ? null
                : add(newest.owners(), Map.of(), null).number();
        Plan plan = Objects.requireNonNull(ramp.plan());
        state.config = state.config.withRamp(ramp.with(Phase.COMPLETE, plan.with(plan.dueS(), 0)));
        state.note(
                actor,
                "ramp_complete",
                ramp.candidate() + " stays at " + Words.percent(ramp.step().percent()),
                epoch);
    }

    Outcome pause() {
        Ramp ramp = planned();
        Plan plan = Objects.requireNonNull(ramp.plan());
        String where =
                ramp.candidate() + " is paused at " + Words.percent(ramp.step().percent());
        if (!plan.paused()) {
            state.config = state.config.withRamp(ramp.with(ramp.phase(), plan.with(plan.dueS(), state.timeS())));
            state.note(actor, "pause", where, null);
        }
        return Outcome.done(
                where + "; the guard stays on",
                Map.of("paused", true, "percent", ramp.step().percent()));
    }

    Outcome resume() {
        Ramp ramp = planned();
        Plan plan = Objects.requireNonNull(ramp.plan());
        String where =
                ramp.candidate() + " goes on from " + Words.percent(ramp.step().percent());
        if (plan.paused()) {
            long lostS = ramp.phase() == Phase.SHADOW ? 0 : state.timeS() - plan.pausedAtS();
            state.config = state.config.withRamp(ramp.with(ramp.phase(), plan.with(plan.dueS() + lostS, 0)));
            state.note(actor, "resume", where, null);
        }
        return Outcome.done(
                where, Map.of("paused", false, "percent", ramp.step().percent()));
    }

    Ramp lastRamp() {
        Ramp ramp = state.config.ramp();
        if (ramp == null) {
            throw Refusal.because("there has been no ramp to roll back");
        }
        return ramp;
    }

    Outcome rollback(String reason) {
        Ramp ramp = lastRamp();
        if (ramp.undone()) {
            return ramp.reply();
        }
        Refusal.unless(
                state.config.builds().containsKey(ramp.from()),
                "the ramp began from " + ramp.from()
                        + ", which is retired; deploy its build under a new name and ramp to that");
        Epoch epoch = add(Map.of(ramp.from(), BucketSet.ALL), Map.of(), null);
        Outcome reply = rollbackReply(ramp, epoch);
        boolean stopped =
                ramp.phase() == Phase.SHADOW && ramp.step().percent() == 0 && actor.equals(ControlState.GUARD);
        Command.RampSet none =
                Command.RampSet.of(ramp.candidate(), 0, ramp.step().by());
        state.config = state.config.withRamp(new Ramp(
                ramp.from(),
                none,
                stopped ? Phase.STOPPED : Phase.ROLLED_BACK,
                ramp.plan(),
                reason,
                reply,
                ramp.guard()));
        state.note(actor, stopped ? "ramp_stop" : "rollback", reason + "; " + reply.message(), epoch.number());
        return reply;
    }

    /** What the old build showed in shadow says nothing of the new one. */
    void rebuilt(String version) {
        Ramp ramp = state.config.ramp();
        if (ramp != null && ramp.phase() == Phase.SHADOW && ramp.candidate().equals(version)) {
            Plan plan = Objects.requireNonNull(ramp.plan());
            long fromS = state.settings.nextBoundaryS(state.timeS());
            state.config = state.config.withRamp(ramp.with(Phase.SHADOW, plan.with(fromS, plan.pausedAtS())));
        }
    }

    private static void requireCandidate(Config config, String version) {
        VersionRules.deployed(config, version);
        Ramp ramp = config.ramp();
        if (ramp != null && ramp.unfinished() && !ramp.candidate().equals(version)) {
            throw Refusal.because("%s is being ramped and is at %s; take it to 100, or run: switchyard rollback"
                    .formatted(ramp.candidate(), Words.percent(ramp.step().percent())));
        }
        Refusal.unless(
                !version.equals(config.base()),
                version
                        + " is the base and has every bucket; to move traffic off it, ramp another version or roll back");
    }

    public static double percentSoFar(Config config) {
        Ramp ramp = config.ramp();
        return ramp != null && ramp.unfinished() ? ramp.step().percent() : 0;
    }

    private Ramp planned() {
        Ramp ramp = state.config.ramp();
        if (ramp == null || ramp.livePlan() == null) {
            throw Refusal.because("no plan is under way; start one with: switchyard ramp start VERSION");
        }
        return ramp;
    }

    private Epoch split(
            String base,
            String candidate,
            BucketSet moved,
            Map<String, BucketSet> shadows,
            @Nullable GuardTerms guard) {
        Map<String, BucketSet> owners = new TreeMap<>(Map.of(base, moved.complement(), candidate, moved));
        owners.values().removeIf(BucketSet::isEmpty);
        return add(owners, shadows, guard);
    }

    private Epoch add(Map<String, BucketSet> owners, Map<String, BucketSet> shadows, @Nullable GuardTerms guard) {
        state.timeline = state.timeline.withEpoch(owners, shadows, guard, null, state.settings);
        return state.timeline.routing().newest();
    }

    private Outcome stepReply(Command.RampSet step, Epoch epoch) {
        int buckets = epoch.buckets(Lane.owner(step.version())).size();
        return Outcome.done(
                "%s has %s (%d buckets) from %s"
                                .formatted(
                                        step.version(),
                                        Words.percent(step.percent()),
                                        buckets,
                                        Words.time(epoch.effectiveFromS()))
                        + endingLevels(step)
                        + borrowedCode(step.version()),
                epochFields(epoch));
    }

    private String borrowedCode(String version) {
        return Borrowed.clause(VersionRules.deployed(state.config, version));
    }

    private String endingLevels(Command.RampSet step) {
        Routing routing = state.timeline.routing();
        String base = state.config.base();
        if (step.percent() < percentSoFar(state.config)) {
            return EndingLevels.clause(routing, step.version(), base);
        }
        return step.percent() == 0 ? "" : EndingLevels.clause(routing, base, step.version());
    }

    private Outcome rollbackReply(Ramp ramp, Epoch epoch) {
        List<KeptWindow> kept = new ArrayList<>();
        StringBuilder message =
                new StringBuilder(ramp.from() + " has every bucket from " + Words.time(epoch.effectiveFromS()));
        for (long sizeS : state.settings.windowsS()) {
            Window open = Window.containing(sizeS, state.timeS());
            int buckets = state.timeline
                    .routing()
                    .at(open.startS())
                    .buckets(Lane.owner(ramp.candidate()))
                    .size();
            if (buckets > 0) {
                Instant sealsAt = Words.time(state.settings.sealsAtS(open));
                kept.add(new KeptWindow(
                        Durations.format(sizeS),
                        Words.time(open.startS()),
                        Words.time(open.endS()),
                        sealsAt,
                        ramp.candidate(),
                        buckets));
                message.append("; %s keeps %d buckets of the open window %s until it ends at %s and seals at %s"
                        .formatted(ramp.candidate(), buckets, open, Words.time(open.endS()), sealsAt));
            }
        }
        Map<String, Object> fields = epochFields(epoch);
        fields.put("open_windows", kept);
        message.append(EndingLevels.clause(state.timeline.routing(), ramp.candidate(), ramp.from()));
        return Outcome.done(message.toString(), fields);
    }

    private static Map<String, Object> epochFields(Epoch epoch) {
        return new TreeMap<>(Map.of("epoch", epoch.number(), "effective_from", Words.time(epoch.effectiveFromS())));
    }
}

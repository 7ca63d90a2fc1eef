package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Plan;
import dev.switchyard.core.control.Ramp;
import dev.switchyard.core.control.RampRules;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.control.Words;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Takes a plan through its shadow phase and its steps, under the guard. */
final class PlanDriver {
    /** A step is committed only just before its boundary, so that a pause or the guard can still stop it. */
    private static final long LEAD_S = 5;
    /** No pause holds a step by hand, and one at a named time must not miss it for an election. */
    private static final long BY_HAND_LEAD_S = 30;
    /** On a quiet cluster, the first step needs only one window with rows among so many. */
    private static final int QUIET_WINDOWS = 2 * Plan.TRIAL_WINDOWS;

    private final ControlState state;
    private final NodeReports census;
    private Guard guard;
    private String guarded = "";
    private @Nullable String waiting;

    PlanDriver(ControlState state, NodeReports census) {
        this.state = state;
        this.census = census;
        guard = new Guard(state, census);
    }

    /** What held the plan back at the last look. */
    @Nullable
    String waiting() {
        return waiting;
    }

    /** The ledger's summary and the traffic are null unless they are recent. */
    Optional<Change> next(@Nullable LedgerSummary ledger, long @Nullable [] traffic, long nowMs) {
        waiting = null;
        Ramp ramp = state.config.ramp();
        Plan plan = state.config.livePlan();
        if (ramp == null || plan == null) {
            guarded = "";
            return ramp == null ? Optional.empty() : scheduled(ramp, traffic);
        }
        if (!guarded.equals(ramp.candidate() + plan.startS())) {
            guarded = ramp.candidate() + plan.startS();
            guard = new Guard(state, census);
        }
        long revision = state.config.revision();
        Optional<Guard.Verdict> verdict = guard.verdict(ramp, plan, ledger, nowMs);
        if (verdict.isPresent() || plan.paused()) {
            return verdict.map(bad -> abort(bad, ramp.candidate(), ledger));
        }
        if (ledger == null || traffic == null || !census.complete(state.roster, nowMs)) {
            waiting = "the guard has no recent word from the ledger or the nodes";
            return Optional.empty();
        }
        List<Comparison> trials = trials(ramp, plan, ledger);
        if (ramp.phase() == Status.Phase.SHADOW && missesLateEvents(trials, ledger)) {
            return Optional.of(new Change.ShadowLateEvents(revision));
        }
        String suspicion = guard.suspicion();
        waiting = suspicion != null ? "a worker of " + ramp.candidate() + " " + suspicion : laggard(ledger);
        if (waiting != null || !due(ramp, plan, trials)) {
            return Optional.empty();
        }
        if (!plan.hasNextStep()) {
            return Optional.of(new Change.Finish(revision));
        }
        waiting = RampRules.objectionToRise(state, plan.nextStep());
        if (waiting != null
                || !isTimeFor(plan.doneAtS().isEmpty() ? plan.command().at() : null, LEAD_S)) {
            return Optional.empty();
        }
        String note = ramp.phase() != Status.Phase.SHADOW
                ? ""
                : ", after %d shadow windows with %d rows"
                        .formatted(
                                trials.size(),
                                trials.stream().mapToLong(Comparison::rows).sum());
        return Optional.of(step(ramp, plan.nextStep(), traffic, note));
    }

    private Change abort(Guard.Verdict verdict, String candidate, @Nullable LedgerSummary ledger) {
        Change.Abort abort = new Change.Abort(state.config.revision(), verdict.reason());
        if (!verdict.holdsWindows()) {
            return abort;
        }
        Recomputes known = new Recomputes(state.timeline, state.settings);
        List<String> held = known.lastOrders().keySet().stream()
                .filter(version -> ledger == null || known.isUnderWay(version, ledger.epoch(), ledger.sealing()))
                .toList();
        return abort.recomputing(
                ledger == null ? null : ledger.sealing().sealedOf(candidate), held.contains(candidate), held);
    }

    /** Its time matters more than its exact share, so it goes by buckets if the ledger is silent. */
    private Optional<Change> scheduled(Ramp ramp, long @Nullable [] traffic) {
        Command.RampSet next = ramp.next();
        waiting = next == null ? null : RampRules.objectionToRise(state, next);
        return next == null || waiting != null || !isTimeFor(next.at(), BY_HAND_LEAD_S)
                ? Optional.empty()
                : Optional.of(step(ramp, next, traffic == null ? new long[Partitioner.BUCKETS] : traffic, ""));
    }

    private boolean isTimeFor(@Nullable Instant named, long leadS) {
        long boundaryS = state.settings.nextBoundaryS(state.timeS());
        return boundaryS - state.timeS() <= leadS && (named == null || boundaryS >= named.getEpochSecond());
    }

    private Change step(Ramp ramp, Command.RampSet step, long[] traffic, String note) {
        BucketSet held = state.timeline.routing().newest().buckets(Lane.owner(ramp.candidate()));
        return new Change.Step(
                state.config.revision(),
                BucketPicker.pick(step, held, ramp.step().percent(), traffic),
                note);
    }

    private boolean due(Ramp ramp, Plan plan, List<Comparison> trials) {
        if (ramp.phase() == Status.Phase.SHADOW) {
            long telling = trials.stream()
                    .filter(trial -> trial.rows() > 0 || plan.command().allowDiff())
                    .count();
            if (telling == 0 && !plan.command().allowDiff()) {
                waiting =
                        "no rows are compared yet; the first step needs a shadow window with events, and if it has only late events, it waits for one to seal";
            } else if (telling < Plan.TRIAL_WINDOWS && trials.size() < QUIET_WINDOWS) {
                waiting = "%d of %d shadow windows with events are compared".formatted(telling, Plan.TRIAL_WINDOWS);
            }
            return waiting == null;
        }
        if (!plan.hasNextStep()) {
            waiting = "the guard watches the last step until " + Words.time(plan.dueS());
            return state.timeS() > plan.dueS();
        }
        return state.settings.nextBoundaryS(state.timeS()) >= plan.dueS();
    }

    /** Whether the shadow has long compared nothing, though some of its windows have had events since their close. */
    private boolean missesLateEvents(List<Comparison> trials, LedgerSummary ledger) {
        Epoch newest = state.timeline.routing().newest();
        List<Window> compared = trials.stream().map(Comparison::window).toList();
        return newest.clusterVersion() >= ClusterVersion.SECOND
                && newest.guard() != null
                && !newest.guard().lateShadow()
                && trials.size() >= QUIET_WINDOWS
                && trials.stream().allMatch(trial -> trial.rows() == 0)
                && ledger.recent().stream().anyMatch(each -> each.version() > 1 && compared.contains(each.window()));
    }

    private static List<Comparison> trials(Ramp ramp, Plan plan, LedgerSummary ledger) {
        return ledger.comparisons().stream()
                .filter(trial -> trial.complete()
                        && trial.version().equals(ramp.candidate())
                        && trial.window().startS() >= plan.dueS())
                .toList();
    }

    /** While any lane of the ramp is behind, whoever is to blame, the guard cannot see what the last step did. */
    private @Nullable String laggard(LedgerSummary ledger) {
        for (Lane lane : state.timeline.routing().newest().lanes()) {
            long cursorS = RepairDriver.lowestS(ledger, lane);
            if (lane.hasWorker() && state.timeS() - cursorS > Guard.MAX_LAG_S / 2) {
                return lane + " is " + (state.timeS() - cursorS) + "s behind";
            }
        }
        return null;
    }
}

package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Hands each {@link Change} to its rule. The leader runs them on a draft of the state and logs the difference, so a rule may
 * change from one release to the next.
 */
final class Rules {
    private static final long UNUSED_JAR_S = 3600;

    private final ControlState state;

    Rules(ControlState state) {
        this.state = state;
    }

    /** Never throws. A change that fails changes only the trail. */
    void apply(Change change) {
        Runnable undo = undoer();
        List<JobVersion> before = state.config.versions();
        try {
            follow(change);
            before.forEach(this::refuseReplacedTrial);
        } catch (RuntimeException failure) {
            undo.run();
            fail(change, failure instanceof Refusal refusal ? refusal.reason() : failure.toString());
        }
    }

    /** Its patch has changed nothing, unlike one whose build has run and is replaced then. */
    private void refuseReplacedTrial(JobVersion before) {
        Build trial = before.trial();
        if (trial != null
                && state.answer(trial.id()) == null
                && !state.config.builds().containsValue(trial)) {
            state.remember(trial.id(), Outcome.refused("a later command replaced this build of " + before.name()));
        }
    }

    void fail(Change change, String why) {
        if (change instanceof Change.Order order) {
            state.remember(order.request().id(), Outcome.refused("control failed, and changed nothing: " + why));
        }
        String detail = change.getClass().getSimpleName() + ": " + why;
        // A leader proposes an automatic change again for as long as it is called for.
        if (state.trail.isEmpty()
                || !state.trail.get(state.trail.size() - 1).detail().equals(detail)) {
            state.note("(cluster)", ControlState.VOID, detail, null);
        }
    }

    /** What puts back all that rules can change. */
    private Runnable undoer() {
        Timeline oldTimeline = state.timeline;
        Config oldConfig = state.config;
        Roster oldRoster = state.roster;
        Inboxes oldInboxes = state.inboxes;
        long oldLogTrimmedS = state.logTrimmedS;
        List<String> oldUnfenced = state.unfenced;
        int notes = state.trail.size();
        return () -> {
            state.timeline = oldTimeline;
            state.config = oldConfig;
            state.roster = oldRoster;
            state.inboxes = oldInboxes;
            state.logTrimmedS = oldLogTrimmedS;
            state.unfenced = oldUnfenced;
            state.trail.subList(notes, state.trail.size()).clear();
        };
    }

    private void follow(Change change) {
        if (change instanceof Change.FitRemember fit) {
            new ClusterRules(state, "(cluster)").fitRemember(fit.keepableS());
        } else if (change instanceof Change.Order order) {
            obey(order);
        } else if (change instanceof Change.Step step && step.revision() == state.config.revision()) {
            new RampRules(state, "(plan)").step(step);
        } else if (change instanceof Change.Finish finish && finish.revision() == state.config.revision()) {
            new RampRules(state, "(plan)").finish();
        } else if (change instanceof Change.ShadowLateEvents late && late.revision() == state.config.revision()) {
            new RampRules(state, "(plan)").shadowLateEvents();
        } else if (change instanceof Change.Abort abort && abort.revision() == state.config.revision()) {
            abort(abort);
        } else if (change instanceof Change.Repair repair && repair.revision() == state.config.revision()) {
            new RecomputeRules(state, ControlState.GUARD).repair(repair);
        } else if (change instanceof Change.Replace replace && replace.revision() == state.config.revision()) {
            new RecomputeRules(state, "(cluster)").replace(replace);
        } else if (change instanceof Change.Mended mended) {
            state.config = state.config.withoutKept(mended.keptIds());
        } else if (change instanceof Change.Loaded loaded) {
            new VersionRules(state, "(cluster)").loaded(loaded);
        } else if (change instanceof Change.FoundingLevels founding) {
            new VersionRules(state, "(cluster)").founded(founding.levels());
        } else if (change instanceof Change.Fence fence) {
            new RecomputeRules(state, "(cluster)").fence(fence.version(), fence.build());
        } else if (change instanceof Change.LateUse use) {
            new DoubtRules(state, "(cluster)").usedLate(use);
        } else if (change instanceof Change.Joined joined) {
            new ClusterRules(state, "(cluster)").join(joined.members(), joined.sharedVersion());
        } else if (change instanceof Change.Moves moves && moves.rosterRevision() == state.roster.revision()) {
            new ClusterRules(state, "(cluster)").move(moves);
        } else if (change instanceof Change.Split split && split.rosterRevision() == state.roster.revision()) {
            new ClusterRules(state, "(cluster)").split(split);
        } else if (change instanceof Change.Widen widen
                && !state.timeline.routing().closed()) {
            new ClusterRules(state, "(cluster)").widen(widen.widths());
        } else if (change instanceof Change.Born born && born.rosterRevision() == state.roster.revision()) {
            state.roster = state.roster.withoutBirths();
        } else if (change instanceof Change.OfInbox step) {
            new InboxRules(state).follow(step);
        } else if (change instanceof Change.ForgetJars) {
            unusedJars().forEach(state.jars::remove);
        } else if (change instanceof Change.Restored restored) {
            new Succession(state).apply(restored);
        }
    }

    /** The rollback stands even if the recompute is refused. */
    private void abort(Change.Abort abort) {
        new RampRules(state, ControlState.GUARD).rollback(abort.reason());
        Change.Order recompute = abort.recompute();
        if (recompute != null) {
            Runnable undo = undoer();
            try {
                var unused = new RecomputeRules(state, ControlState.GUARD).rollback(recompute);
            } catch (Refusal refusal) {
                undo.run();
                state.note(
                        ControlState.GUARD,
                        "recompute_abandoned",
                        "the slow build goes on with its windows: " + refusal.reason(),
                        null);
            }
        }
    }

    private void obey(Change.Order order) {
        Request request = order.request();
        if (order.revision() != state.config.revision() || state.answers.containsKey(request.id())) {
            return;
        }
        if (isRevoked(request.actor())) {
            state.remember(request.id(), Outcome.refused("the token " + request.actor() + " has been revoked"));
            return;
        }
        if (state.precedence.isOvertaken(request, state.config.ramp())) {
            state.remember(
                    request.id(),
                    Objects.requireNonNullElse(
                            state.answer(request.asResent()), Outcome.refused(Precedence.OVERTAKEN)));
            return;
        }
        Runnable undo = undoer();
        Outcome outcome;
        try {
            outcome = decide(order, request.command(), request.actor());
        } catch (Refusal refusal) {
            undo.run();
            outcome = Outcome.refused(refusal.reason());
        }
        state.remember(request.id(), outcome);
        if (outcome.succeeded() && request.seenRevision() != null) {
            state.remember(request.asResent(), outcome);
        }
        // One that finds nothing to stop must hold too, against a first step that is still on its way.
        boolean holds = outcome.succeeded() || Precedence.stopsRamp(request.command());
        if (Precedence.subject(request.command()) != null && holds) {
            state.config = state.config.revision() == order.revision() ? state.config.revised() : state.config;
            state.precedence = state.precedence.after(request.command(), state.config.revision());
        }
    }

    /** The node that took the command may not have heard yet. */
    private boolean isRevoked(String token) {
        return state.config.tokens().values().stream()
                        .noneMatch(grant -> grant.name().equals(token))
                && state.hasLeft(Departure.TOKEN, token);
    }

    private Outcome decide(Change.Order order, Command command, String actor) {
        VersionRules versions = new VersionRules(state, actor);
        RampRules ramps = new RampRules(state, actor);
        RecomputeRules recomputes = new RecomputeRules(state, actor);
        if (command instanceof Command.Deploy deploy) {
            return versions.deploy(deploy);
        } else if (command instanceof Command.Patch patch) {
            return patch.recompute()
                    ? recomputes.patch(patch, order)
                    : new CopiedRowsRules(state, actor).patch(patch, order);
        } else if (command instanceof Command.Retire retire) {
            return versions.retire(retire.version(), order.objection());
        } else if (command instanceof Command.KeepBuild keep) {
            return versions.keep(keep.version(), keep.build());
        } else if (command instanceof Command.Note note) {
            state.note(actor, note.action(), note.detail(), null);
            return Outcome.done("noted", Map.of());
        } else if (command instanceof Command.RampSet set) {
            EndingLevels.requireLeave(state, set);
            return ramps.set(set.endingLevels(false), order.buckets(), order.objection());
        } else if (command instanceof Command.RampStart start) {
            EndingLevels.requireLeave(state, start);
            return ramps.start(start.endingLevels(false));
        } else if (command instanceof Command.Pause) {
            return ramps.pause();
        } else if (command instanceof Command.Resume) {
            return ramps.resume();
        } else if (command instanceof Command.Rollback rollback) {
            String last = ramps.lastRamp().candidate();
            Refusal.unless(
                    rollback.candidate() == null || last.equals(rollback.candidate()),
                    "the last ramp is now that of " + last + ", so nothing was rolled back");
            return rollback.recompute() ? recomputes.rollback(order) : ramps.rollback("rolled back by " + actor);
        } else if (command instanceof Command.Waive waive) {
            return recomputes.waive(waive.version(), order);
        } else if (command instanceof Command.OfRestore step) {
            return new RestoreRules(state, actor).decide(step);
        } else if (command instanceof Command.GiveUpInbox giveUp) {
            return new InboxRules(state).giveUp(giveUp, actor);
        } else if (command instanceof Command.RemoveNode remove) {
            new InboxRules(state).requireNoneOn(remove.node());
        } else if (command instanceof Command.SetRetention) {
            state.logTrimmedS = state.logKeptAfterS();
        }
        return new ClusterRules(state, actor).decide(command, order.objection());
    }

    List<String> unusedJars() {
        return state.jars.entrySet().stream()
                .filter(jar -> state.timeS() - jar.getValue().touchedS() > UNUSED_JAR_S && !state.inUse(jar.getKey()))
                .map(Map.Entry::getKey)
                .toList();
    }
}

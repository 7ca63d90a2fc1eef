package dev.switchyard.core.control;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts a version's unsealed windows right: the guard's repair, {@code --recompute} by hand, and the waiver. */
final class RecomputeRules {
    private final ControlState state;
    private final String actor;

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
        String like = modelOf(patch, order);
        long supersedes = supersedes(version, order);
        // If its build cannot load, the earlier recompute begins again from the log that this one has kept.
        boolean needsWholeLog =
                supersedes != 0 && !Objects.equals(like, orderOf(supersedes).like());
        Scope scope = checkedScope(version, needsWholeLog ? null : like, order);
        Map<String, Long> sealedS = Objects.requireNonNull(order.sealedS());
        for (GuardTerms terms : recomputes().activeGuards(sealedS)) {
            if (terms.base().equals(version) && !versions.changesNothing(patch)) {
                refuseGap(Scope.futureGap(state, terms, sealedS));
            }
        }
        Outcome patched = versions.patch(patch);
        String obstacle = copies().holdWhatCanBe(version, sealedS, order.held());
        if (scope.replayAfterS() == null
                && state.timeline.routing().newest().owners().containsKey(version)) {
            // The guard may end before the new build runs. This keeps the log for the windows that follow.
            scope = new Scope(scope.needed(), state.timeS(), null);
        }
        hold(version, patched.reply().path("build").asText(), like, scope, supersedes);
        if (obstacle != null) {
            awaitRepair(version, obstacle, sealedS);
        }
        return recomputing(patched, version);
    }

    /** Its windows are held from now on, and its build runs once the copies are too. Two such builds could wait for each other. */
    private void awaitRepair(String version, String obstacle, Map<String, Long> sealedS) {
        Refusal.unless(
                state.config.versions().stream()
                        .filter(other -> other.trial() != null && !other.name().equals(version))
                        .noneMatch(other -> recomputes().mustAwaitRepair(other.name(), state.config, sealedS)),
                obstacle);
        state.note(
                actor,
                "recompute",
                version + "'s new build waits for the recompute of a version whose windows have its rows",
                null);
    }

    Outcome rollback(Change.Order order) {
        RampRules ramps = new RampRules(state, actor);
        Ramp ramp = ramps.lastRamp();
        VersionRules versions = new VersionRules(state, actor);
        String version = ramp.candidate();
        String reason = "rolled back by " + actor;
        Command.Patch patch = new Command.Patch(version, null, Map.of(), ramp.from(), true);
        if (versions.changesNothing(patch) && ramp.undone() && isRecomputed(version)) {
            return recomputing(ramps.rollback(reason), version);
        }
        Scope scope = checkedScope(version, ramp.from(), order);
        Outcome reply = ramps.rollback(reason);
        if (!copies().canHoldCopiesOf(version, order)) {
            // A build on trial can wait for that, with the version's own windows held.
            patch(patch, order);
            versions.imposeTrial(version);
            return recomputing(reply, version);
        }
        Build before = state.config.builds().get(version);
        Build build = versions.adopt(version, ramp.from());
        if (!build.equals(before)) {
            copies().holdCopiesOf(version, order);
        }
        hold(version, build.id(), ramp.from(), scope, 0);
        return recomputing(reply, version);
    }

    /** The guard has found a difference. It cannot be refused, and repairs what it can if the log is short. */
    void repair(Change.Repair repair) {
        GuardTerms terms = repair.guard();
        if (Recomputes.guardsPresentRamp(terms, state.config)) {
            new RampRules(state, actor).rollback(repair.reason());
        } else {
            state.note(actor, "repair", repair.reason(), null);
            if (repair.keepsBuild() || recomputes().hasCopiesOfOlderBuild(terms, state.config)) {
                copies().repair(terms, repair.sealedS(), state.logKeptAfterS());
                return;
            }
        }
        Build before = state.config.builds().get(terms.candidate());
        Build build = new VersionRules(state, actor).adopt(terms.candidate(), terms.base());
        if (!build.equals(before)) {
            // The leader has waited for each recompute that is in the way.
            copies().holdCopiesOf(terms.candidate(), repair.sealedS(), List.of());
        }
        Scope scope = scope(terms.candidate(), terms.base(), repair.sealedS(), state.logKeptAfterS());
        hold(terms.candidate(), build.id(), terms.base(), scope, 0);
    }

    /** From now on the ledger takes commits only from this build of the version, or a later one. */
    void fence(String version, String build) {
        Build running = state.config.builds().get(version);
        if (state.unfenced().contains(version)
                && running != null
                && running.id().equals(build)) {
            state.setUnfenced(version, false);
            give(LedgerOrder.fence(version, state.timeS(), build));
        }
    }

    /** The recomputed rows have caught up with the version's own. */
    void replace(Change.Replace replace) {
        LedgerOrder hold = recomputes().hold(replace.version());
        if (hold == null) {
            return;
        }
        if (beginsAgain(hold, replace)) {
            return;
        }
        LedgerOrder order = withReach(hold, replace).replacement(state.timeS(), replace.sealedS());
        long epoch = give(order.sparingBackfills());
        keepMenders(order, epoch, state.config.builds());
        String detail = hold.repairsOnly()
                ? "%s's windows of the earlier ramp now have %s's rows".formatted(hold.version(), hold.like())
                : "%s's unsealed windows now have the rows of build %s".formatted(hold.version(), hold.build());
        state.note(actor, "recomputed", detail, epoch);
    }

    /** Backfills are mended only once their window has sealed, and a plain patch until then must not bill them again. */
    void keepMenders(LedgerOrder order, long epoch, Map<String, Build> builds) {
        Routing routing = state.timeline.routing();
        if (routing.clusterVersion() < ClusterVersion.SECOND) {
            return;
        }
        Set<String> bases = routing.epochs().stream()
                .flatMap(each -> Stream.ofNullable(each.guard()))
                .filter(terms -> terms.candidate().equals(order.version()))
                .map(GuardTerms::base)
                .collect(Collectors.toSet());
        builds.forEach((version, build) -> {
            if (version.equals(order.version()) || version.equals(order.like()) || bases.contains(version)) {
                state.config = state.config.withKept(Build.mendingId(version, epoch), build);
            }
        });
    }

    /** A hold of a release up to 0.3 has no reach, and without one its windows' backfills would stay as they are. */
    private LedgerOrder withReach(LedgerOrder hold, Change.Replace replace) {
        if (hold.reach() != null) {
            return hold;
        }
        Scope all = Scope.of(
                state,
                hold.version(),
                replace.sealedS(),
                0,
                window -> !recomputes().hasRowsOf(hold.like(), 0, hold.version(), window));
        LedgerOrder.Reach reach = new LedgerOrder.Reach(0, 0, !all.startsBefore(hold), 0, null);
        return LedgerOrder.hold(hold.version(), hold.atS(), hold.build(), hold.like(), hold.replayAfterS(), reach);
    }

    /** Only now is it certain which windows are held, and so how much log their guards have kept. */
    private boolean beginsAgain(LedgerOrder hold, Change.Replace replace) {
        Map<String, Long> sealedS = replace.sealedS();
        long keptS = Math.min(state.logKeptAfterS(), replace.logAfterS());
        if (hold.repairsOnly()) {
            for (GuardTerms terms : recomputes().guards()) {
                if (hold.follows(terms) && recomputes().hasCopiesOfOlderBuild(terms, state.config)) {
                    copies().repair(terms, sealedS, keptS);
                    return true;
                }
            }
            return copies().widen(hold, sealedS, keptS);
        }
        boolean lostItsModel = hasLostItsModel(hold);
        if (lostItsModel) {
            Scope scope = scope(hold.version(), null, sealedS, keptS);
            Scope required = Scope.of(
                    state,
                    hold.version(),
                    sealedS,
                    keptS,
                    window -> recomputes().follows(hold, window));
            if (scope.needed() && required.gap() == null) {
                hold(hold.version(), hold.build(), null, scope, 0);
                return true;
            }
        }
        if (hold.reach() != null && (!lostItsModel || hold.replayAfterS() == null)) {
            // Unguarded windows may also have opened since, under the old build.
            Scope scope = scope(hold.version(), hold.like(), sealedS, keptS);
            if (scope.startsBefore(hold)) {
                hold(hold.version(), hold.build(), hold.like(), scope, 0);
                return true;
            }
        }
        String build =
                VersionRules.deployed(state.config, hold.version()).build().id();
        if (!lostItsModel && hold.replayAfterS() != null && Build.isOlder(hold.build(), build)) {
            // A fix has come to a stuck replay, whose rows would be of two builds.
            holdAgain(hold, build, hold.replayAfterS());
            return true;
        }
        return false;
    }

    private void holdAgain(LedgerOrder earlier, String build, @Nullable Long replayAfterS) {
        long epoch = give(LedgerOrder.hold(
                earlier.version(), state.timeS(), build, earlier.like(), replayAfterS, earlier.reach()));
        state.note(
                actor,
                "recompute",
                "%s's recompute with build %s begins again".formatted(earlier.version(), build),
                epoch);
    }

    /** Whether the version or its model has been patched since, so that the one's rows cannot stand for the other's. */
    private boolean hasLostItsModel(LedgerOrder hold) {
        String like = hold.like();
        Map<String, Build> builds = state.config.builds();
        Build own = builds.get(hold.version());
        return like != null
                && own != null
                && hold.reach() != null
                && !hold.repairsOnly()
                && recomputes().guards().stream().anyMatch(hold::follows)
                && (!runsCodeOf(like, own)
                        || state.unfenced().contains(like)
                        || recomputes().fencedAtS(like) > hold.reach().likeSinceS());
    }

    /** A recompute cannot go on if its build has failed to load. */
    void buildRefused(JobVersion version) {
        LedgerOrder hold = recomputes().hold(version.name());
        if (hold == null || !Build.isOlder(version.build().id(), hold.build())) {
            return;
        }
        LedgerOrder earlier = superseded(hold);
        while (earlier != null && Build.isOlder(version.build().id(), earlier.build())) {
            earlier = superseded(earlier);
        }
        if (earlier == null) {
            giveUp(version.name(), "its build never ran");
            return;
        }
        holdAgain(earlier, earlier.build(), earlier.replayAfterS() == null ? null : hold.replayAfterS());
    }

    private @Nullable LedgerOrder superseded(LedgerOrder hold) {
        return hold.reach() == null || hold.reach().supersedes() == 0
                ? null
                : orderOf(hold.reach().supersedes());
    }

    private LedgerOrder orderOf(long epoch) {
        return Objects.requireNonNull(
                state.timeline.routing().epochs().get((int) epoch - 1).order());
    }

    /** The epoch of the version's unfinished recompute; 0 if it has none. */
    private long supersedes(String version, Change.Order order) {
        Epoch last = recomputes().lastOrders().get(version);
        return last != null && isUnfinished(version, order) ? last.number() : 0;
    }

    boolean isUnfinished(String version, Change.Order order) {
        LedgerOrder last = recomputes().lastOrder(version);
        return last != null
                && (last.kind() == LedgerOrder.Kind.HOLD
                        || (last.kind() == LedgerOrder.Kind.REPLACE && order.recomputing()));
    }

    /** A guard's base whose code the patch gives, whatever the command calls it, or else the version that it names. */
    private @Nullable String modelOf(Command.Patch patch, Change.Order order) {
        Build build =
                new VersionRules(state, actor).patched(VersionRules.deployed(state.config, patch.version()), patch);
        return recomputes().activeGuards(Objects.requireNonNullElse(order.sealedS(), Map.of())).stream()
                .filter(terms -> terms.candidate().equals(patch.version()) && runsCodeOf(terms.base(), build))
                .map(GuardTerms::base)
                .findFirst()
                .orElse(patch.like());
    }

    private boolean runsCodeOf(String version, Build build) {
        Build running = state.config.builds().get(version);
        return running != null && VersionRules.sameCode(running, build);
    }

    Outcome waive(String version, Change.Order order) {
        Map<String, Long> sealedS = order.sealedS();
        VersionRules.deployed(state.config, version);
        if (sealedS == null) {
            // A waiver drops the guard's rows. A replacement that went on without them would pass for carried out.
            throw Refusal.because("the ledger does not answer, so what still waits is unknown; try again");
        }
        List<Long> stuck = order.stuckGuards().stream()
                .filter(terms -> terms.candidate().equals(version))
                .map(GuardTerms::number)
                .toList();
        // A plan in shadow has a guard, though no window of it yet.
        boolean guarded = Stream.concat(
                        recomputes().activeGuards(sealedS).stream(),
                        Stream.ofNullable(state.timeline.routing().newest().guard()))
                .anyMatch(terms -> terms.candidate().equals(version));
        List<String> done = new ArrayList<>();
        if (isUnfinished(version, order)) {
            String unless = recomputes().hold(version) == null ? ", unless the new rows were in place already" : "";
            giveUp(version, "waived" + unless);
            done.add(version + "'s recompute is abandoned" + unless);
        }
        if (guarded || !stuck.isEmpty()) {
            done.add(waiveGuards(version, sealedS, stuck));
        }
        if (done.isEmpty() && recomputes().isJustWaived(version)) {
            done.add(version + " is waived already");
        }
        Refusal.unless(
                !done.isEmpty(),
                "no guard or recompute holds up " + version
                        + "'s windows, and no base is known to fail on their backfills; see status");
        return Outcome.done(String.join("; ", done), Map.of("version", version));
    }

    /** Returns what it has done. */
    private String waiveGuards(String version, Map<String, Long> sealedS, List<Long> stuck) {
        Map<String, Long> sealedUntilS = new TreeMap<>(sealedS);
        sealedUntilS.replaceAll(
                (owner, throughS) -> throughS - Math.max(state.settings.latenessS(), state.settings.graceS()));
        LedgerOrder.Waiver waiver = state.timeline.routing().clusterVersion() < ClusterVersion.SECOND
                ? null
                : new LedgerOrder.Waiver(sealedUntilS, stuck);
        String sealed = waiver == null
                ? "; nor are the backfills of any of its sealed windows compared"
                : stuck.isEmpty() ? "" : "; nor are the backfills compared of the ramp in which one waits for the base";
        long epoch = give(LedgerOrder.waive(version, state.timeS(), waiver));
        state.note(actor, "waive", version + "'s windows may seal without matching the base's" + sealed, epoch);
        return version + "'s windows seal as it computes them, with no comparison" + sealed;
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
        return last != null
                && last.build().equals(newest.id())
                && last.reach() != null
                && last.reach().whole();
    }

    private Scope checkedScope(String version, @Nullable String like, Change.Order order) {
        Refusal.ifAny(order.objection());
        Map<String, Long> sealedS = order.sealedS();
        if (sealedS == null) {
            throw Refusal.because("the ledger does not answer, so its unsealed windows are unknown; try again");
        }
        Scope scope = scope(version, like, sealedS, state.logKeptAfterS());
        refuseGap(scope.gap());
        // Such a guard has not kept the candidate's backfills right, and only the log can restate them.
        refuseGap(Scope.of(state, version, sealedS, state.logKeptAfterS(), this::mayDiffer)
                .gap());
        return scope;
    }

    private boolean mayDiffer(Window window) {
        GuardTerms guard = state.timeline.routing().guardOf(window);
        return guard != null && !guard.allowsNoDifference();
    }

    private static void refuseGap(@Nullable String gap) {
        Refusal.ifAny(
                gap == null
                        ? null
                        : "cannot recompute: " + gap + "; keep more of it with: switchyard retention --log TIME");
    }

    private Scope scope(String version, @Nullable String like, Map<String, Long> sealedS, long keptS) {
        Recomputes known = recomputes();
        long likeSinceS = likeSinceS(like);
        return Scope.of(state, version, sealedS, keptS, window -> !known.hasRowsOf(like, likeSinceS, version, window));
    }

    /** When the model's older builds last could commit, or now if they still can. */
    long likeSinceS(@Nullable String like) {
        return like != null && state.unfenced().contains(like)
                ? state.timeS()
                : recomputes().fencedAtS(like);
    }

    private void hold(String version, String build, @Nullable String like, Scope scope, long supersedes) {
        if (!scope.needed()) {
            return;
        }
        if (like != null) {
            fence(like, VersionRules.deployed(state.config, like).build().id());
        }
        LedgerOrder.Reach reach = new LedgerOrder.Reach(likeSinceS(like), 0, scope.gap() == null, supersedes, null);
        long epoch = give(LedgerOrder.hold(version, state.timeS(), build, like, scope.replayAfterS(), reach));
        String gap =
                scope.gap() == null ? "" : "; unguarded ones stay as they are unless the log has them: " + scope.gap();
        state.note(
                actor,
                "recompute",
                "%s's unsealed windows are computed again with build %s%s".formatted(version, build, gap),
                epoch);
    }

    /** In an epoch that is otherwise like the last. Returns its number. */
    long give(LedgerOrder order) {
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

    private CopiedRowsRules copies() {
        return new CopiedRowsRules(state, actor);
    }

    Recomputes recomputes() {
        return new Recomputes(state.timeline, state.settings);
    }
}

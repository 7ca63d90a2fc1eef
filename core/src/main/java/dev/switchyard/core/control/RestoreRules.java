package dev.switchyard.core.control;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.ClusterVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a cluster that awaits a restore its {@link Past}. */
final class RestoreRules {
    private final ControlState state;
    private final String actor;

    RestoreRules(ControlState state, String actor) {
        this.state = state;
        this.actor = actor;
    }

    Outcome decide(Command.OfRestore command) {
        if (command instanceof Command.Relive relive) {
            return relive(relive);
        } else if (command instanceof Command.FeedTicks feed) {
            return feedTicks(feed.throughS());
        } else if (command instanceof Command.FinishRecomputes finish) {
            new TreeMap<>(finish.sealedS()).forEach(this::finishRecompute);
            if (finish.inheritsMends()) {
                addEpoch(null); // See Recomputes#mayHaveInherited.
            }
            return Outcome.done("the recomputes are finished", Map.of());
        }
        Past begun = state.config.past();
        Refusal.unless(begun == null || begun.equals(Past.NONE), "this cluster has begun to restore an archive");
        state.config = begun == null ? state.config.withPast(Past.NONE) : state.config;
        return Outcome.done("the restore has begun", Map.of());
    }

    private Outcome relive(Command.Relive command) {
        Past past = command.past();
        Past begun = state.config.past();
        if (begun == null || !begun.backup().equals(past.backup())) {
            Routing own = state.timeline.routing();
            Refusal.unless(
                    own.clusterVersion() >= ClusterVersion.SECOND,
                    "an earlier release founded this cluster; first run `switchyard upgrade finalize`");
            Refusal.unless(
                    begun == null
                            && own.neverOpened()
                            && state.config.ramp() == null
                            && own.epochs().stream().allMatch(epoch -> epoch.order() == null),
                    "an archive needs a cluster that was founded with --await-restore, and has had no ramp, patch, `reopen` or other restore");
            Refusal.unless(
                    command.epochs().get(0).number() == own.newestNumber() + 1,
                    "the cluster has just changed; run this again");
            Refusal.unless(
                    versionsWithLevelsFromTheStart(command.epochs())
                            .containsAll(versionsWithLevelsFromTheStart(own.epochs())),
                    "this cluster's job defines levels that the archive's first did not; found it with --stock-job");
            Refusal.ifAny(LevelMeters.conflict(new Routing(command.epochs()).levelsOfOwners(), own.levels())
                    .map(conflict -> "in the archive, " + conflict
                            + "; found a cluster with --stock-job, and deploy nothing before the restore")
                    .orElse(null));
            long lastS = past.ticks().get(past.ticks().size() - 1).lastS();
            Refusal.unless(
                    lastS < state.timeS(), "the archive reaches to " + Words.time(lastS) + ", which is not past yet");
            state.timeline = Past.before(new Timeline(state.timeline.runs(), own.with(command.epochs())), past);
            if (state.timeline.routing().clusterVersion() < own.clusterVersion()) {
                state.timeline = state.timeline.withClusterVersion(own.clusterVersion(), state.settings);
            }
            List<Turn> turns = adopt(command.jobs(), past.turns());
            state.config = state.config.withPast(new Past(past.backup(), past.ticks(), past.fedThroughS(), turns));
            state.note(
                    actor,
                    "restore",
                    "from an archive, as of " + Words.time(lastS),
                    state.timeline.routing().newestNumber());
        }
        return Outcome.done("the restore has begun", Map.of());
    }

    private static List<String> versionsWithLevelsFromTheStart(List<Epoch> epochs) {
        return epochs.stream()
                .flatMap(epoch -> Stream.ofNullable(epoch.levels()))
                .filter(levels -> levels.fromS() == 0)
                .map(LevelMeters::version)
                .toList();
    }

    /** Returns the turns, with the ids that their builds have here. */
    private List<Turn> adopt(Jobs old, List<Turn> oldTurns) {
        Map<String, JobVersion> versions = new LinkedHashMap<>();
        state.config.versions().forEach(version -> versions.put(version.name(), version));
        Map<String, WorkerReport.Stuck> lateUses = new TreeMap<>(old.lateUses());
        Map<String, Build> kept = new TreeMap<>(old.keptBuilds());
        Map<String, String> ids = new HashMap<>();
        long firstRevision = Math.max(old.revision(), state.config.revision()) + 1;
        for (JobVersion version : old.versions()) {
            String name = version.name();
            JobVersion taken = versions.put(name, version);
            List<Build> builds = oldTurns.stream()
                    .map(Turn::build)
                    .distinct()
                    .filter(id -> Build.versionOf(id).equals(name))
                    .sorted(Comparator.comparingLong(Build::revision))
                    .map(id -> Objects.requireNonNull(kept.remove(Turn.keptId(id))))
                    .collect(Collectors.toCollection(ArrayList::new));
            builds.add(version.build());
            // The lost cluster has fenced the former builds under their own ids.
            boolean renamed =
                    builds.size() > 1 || (taken != null && !taken.build().equals(version.build()));
            JobVersion adopted = null;
            for (int i = 0; i < builds.size(); i++) {
                Build was = builds.get(i);
                Build build =
                        renamed ? new Build(Build.id(name, firstRevision + i), was.jarSha256(), was.settings()) : was;
                ids.put(was.id(), build.id());
                // It is the same code, so if it was caught, it must not run under its new id either.
                lateUses.computeIfAbsent(build.id(), id -> old.lateUses().get(was.id()));
                if (adopted != null) {
                    kept.put(Turn.keptId(adopted.build().id()), adopted.build());
                }
                adopted = adopted == null
                        ? new JobVersion(name, build, version.stage(), null).borrowing(version.borrowed())
                        : adopted.running(build, ClusterVersion.SECOND).at(version.stage());
                versions.put(name, adopted);
            }
            if (renamed) {
                takeName(Build.id(name, firstRevision), Objects.requireNonNull(adopted));
            }
        }
        state.config = state.config.with(
                new Jobs(firstRevision + oldTurns.size(), List.copyOf(versions.values()), old.ramp(), lateUses, kept));
        UnaryOperator<String> here = id -> Objects.requireNonNull(ids.get(id));
        return oldTurns.stream()
                .map(turn ->
                        new Turn(turn.lane(), here.apply(turn.build()), turn.throughS(), here.apply(turn.successor())))
                .toList();
    }

    /** Workers may still run this cluster's own build of that name, whose commits must not count. */
    private void takeName(String oldestBuild, JobVersion version) {
        addEpoch(LedgerOrder.fence(version.name(), 0, oldestBuild));
        // A restatement's levels are found by its build's id.
        state.timeline
                .routing()
                .newestLevelsOf(version.name())
                .map(levels -> new LevelMeters(version.name(), version.build().id(), state.timeS(), levels.sources()))
                .ifPresent(levels -> state.timeline = state.timeline.withLevels(levels, state.settings));
    }

    private void addEpoch(@Nullable LedgerOrder order) {
        Epoch last = state.timeline.routing().newest();
        state.timeline = state.timeline.withEpoch(last.owners(), last.shadows(), last.guard(), order, state.settings);
    }

    /** The version's present build has computed all its unsealed windows. With no hold, the order concerns only their backfills. */
    private void finishRecompute(String version, Map<String, Long> sealedS) {
        Refusal.unless(begun().fedThroughS() != Past.ALL, "the restore has ended");
        Build build = state.config.builds().get(version);
        if (build != null && new Recomputes(state.timeline, state.settings).lastOrder(version) == null) {
            LedgerOrder.Reach whole = new LedgerOrder.Reach(0, 0, true, 0, null);
            LedgerOrder order =
                    LedgerOrder.hold(version, 0, build.id(), null, 0L, whole).replacement(state.timeS(), sealedS);
            RecomputeRules rules = new RecomputeRules(state, actor);
            rules.keepMenders(order, rules.give(order.sparingBackfills()), buildsAtLastRecomputeOf(version));
        }
    }

    /** The restore brings them only if that came after the backup. */
    private Map<String, Build> buildsAtLastRecomputeOf(String version) {
        long last = state.timeline.routing().epochs().stream()
                .filter(epoch -> epoch.order() != null
                        && epoch.order().kind() == LedgerOrder.Kind.REPLACED
                        && epoch.order().version().equals(version))
                .mapToLong(Epoch::number)
                .reduce(0, Math::max);
        Map<String, Build> then = new TreeMap<>(state.config.builds());
        then.replaceAll(
                (name, present) -> state.config.keptBuilds().getOrDefault(Build.mendingId(name, last), present));
        return then;
    }

    private Past begun() {
        Past past = state.config.past();
        if (past == null) {
            throw Refusal.because("no restore has begun");
        }
        return past;
    }

    private Outcome feedTicks(long throughS) {
        Past past = begun();
        if (throughS > past.fedThroughS()) {
            state.config = state.config.withPast(new Past(past.backup(), past.ticks(), throughS, past.turns()));
        }
        return Outcome.done("the logs get those ticks", Map.of());
    }
}

package dev.switchyard.core.control;

import dev.switchyard.core.control.JobVersion.Stage;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.ClusterVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A job version's life: deploy, patch and retire. */
final class VersionRules {
    /** Each one costs a JVM on every node. */
    private static final int MAX_LIVE_VERSIONS = 16;

    static final String LIKE = ", like ";

    private final ControlState state;
    private final String actor;

    VersionRules(ControlState state, String actor) {
        this.state = state;
        this.actor = actor;
    }

    /** The version, if it can take traffic. */
    static JobVersion deployed(Config config, String name) {
        JobVersion version = config.version(name);
        if (version == null) {
            throw Refusal.because(name + " is not deployed; run: switchyard deploy " + name);
        }
        Refusal.unless(version.stage() != Stage.RETIRED, name + " is retired; deploy its build under a new name");
        Refusal.unless(version.stage() != Stage.LOADING, name + " is still loading; wait for its deploy to return");
        return version;
    }

    Outcome deploy(Command.Deploy deploy) {
        String name = deploy.version();
        Build build = newBuild(name, deploy.jarSha256(), deploy.settings());
        JobVersion known = state.config.version(name);
        if (known != null) {
            Refusal.unless(
                    known.stage() != Stage.RETIRED, name + " is retired, and a name is never reused; pick a new one");
            Refusal.ifAny(Borrowed.objection(state, known));
            Refusal.unless(
                    sameCode(known.build(), build),
                    name
                            + " is already deployed with another jar or other settings; deploy under a new name, or patch it");
            return reply(name + " can take traffic", name, known.build());
        }
        Refusal.unless(
                state.config.builds().size() < MAX_LIVE_VERSIONS,
                MAX_LIVE_VERSIONS + " versions are deployed already; retire one first");
        state.config = state.config.withVersion(new JobVersion(name, build, Stage.LOADING, null));
        state.note(actor, "deploy", name + " as " + describe(build), null);
        return reply(name + " can take traffic", name, build);
    }

    Outcome patch(Command.Patch patch) {
        JobVersion version = deployed(state.config, patch.version());
        Build build = patched(version, patch);
        Build trial = version.trial();
        Borrowed borrowed = borrowedAfter(version, patch);
        if (trial != null && sameCode(trial, build)) {
            build = trial;
            update(version.trying(trial, borrowed));
        } else if (trial == null && sameCode(version.build(), build)) {
            build = version.build();
            update(version.borrowing(borrowed));
        } else {
            state.config = state.config.withVersion(version.trying(build, borrowed));
            state.note(actor, "patch", version.name() + " to " + describe(build), null);
        }
        return reply(version.name() + " runs " + describe(build), version.name(), build);
    }

    private void update(JobVersion version) {
        if (!version.equals(state.config.version(version.name()))) {
            state.config = state.config.withVersion(version);
        }
    }

    private @Nullable Borrowed borrowedAfter(JobVersion version, Command.Patch patch) {
        if (patch.like() == null) {
            return version.borrowed() == null ? null : version.borrowed().without(patch);
        }
        Borrowed taken = borrowed(version, deployed(state.config, patch.like()));
        return taken == null ? null : taken.chosen(true);
    }

    /** Says that the version's trial comes from a rollback, though a patch has begun it. */
    void imposeTrial(String name) {
        JobVersion version = deployed(state.config, name);
        if (version.trial() != null && version.trialBorrowed() != null) {
            update(version.trying(version.trial(), version.trialBorrowed().chosen(false)));
        }
    }

    private @Nullable Borrowed borrowed(JobVersion version, JobVersion model) {
        return state.timeline.routing().clusterVersion() < ClusterVersion.THIRD ? null : Borrowed.by(version, model);
    }

    /** Whether the version runs that code already, or is loading it. */
    boolean changesNothing(Command.Patch patch) {
        JobVersion version = deployed(state.config, patch.version());
        return sameCode(Objects.requireNonNullElse(version.trial(), version.build()), patched(version, patch));
    }

    /** Gives a version another's code at once. That is running, so it needs no trial. */
    Build adopt(String name, String like) {
        JobVersion version = deployed(state.config, name);
        Build model = deployed(state.config, like).build();
        Build build = nextBuild(name, model.jarSha256(), model.settings());
        if (version.trial() == null && sameCode(version.build(), build)) {
            return version.build();
        }
        state.config = state.config.withVersion(
                version.running(build, state.timeline.routing().clusterVersion())
                        .borrowing(borrowed(version, deployed(state.config, like))));
        state.setUnfenced(name, true);
        noteLevels(
                version.build(),
                fromNow(
                        name,
                        build,
                        state.timeline
                                .routing()
                                .newestLevelsOf(like)
                                .map(LevelMeters::sources)
                                .orElse(List.of())));
        state.note(actor, "patch", name + " to " + describe(build) + LIKE + like, null);
        new RampRules(state, actor).rebuilt(name);
        return build;
    }

    private LevelMeters fromNow(String version, Build build, List<LevelSource> sources) {
        // Until a restore opens the cluster, no earlier build can have missed an event.
        return new LevelMeters(
                version, build.id(), state.timeline.routing().neverOpened() ? 0 : state.timeS(), sources);
    }

    private void noteLevels(Build before, LevelMeters levels) {
        String version = levels.version();
        Routing routing = state.timeline.routing();
        routing.newestLevelsOf(version)
                .filter(old -> !levels.meters().containsAll(old.meters())
                        && routing.levelsOfOwners().contains(old))
                .ifPresent(old -> state.config = state.config.withKept(Build.replacedId(old.build()), before));
        routing.levelsOf(version).stream()
                .filter(meter -> !levels.meters().contains(meter))
                .forEach(meter -> state.note(
                        actor,
                        "levels_end",
                        meter + " ends in " + version + "'s windows, since build " + levels.build()
                                + " does not define it",
                        null));
        state.timeline = state.timeline.withLevels(levels, state.settings);
    }

    void founded(LevelMeters levels) {
        if (levels.sources().isEmpty() && state.timeline.routing().awaitsFirstLevels()) {
            new RecomputeRules(state, actor).give(LedgerOrder.fence(levels.version(), 0, levels.build()));
        } else if (state.config.runsFoundingBuild(levels.build())
                && state.timeline.routing().levelsOf(levels.version()).isEmpty()) {
            state.timeline = state.timeline.withLevels(levels, state.settings);
        }
    }

    void loaded(Change.Loaded loaded) {
        JobVersion version = state.config.version(loaded.version());
        if (version == null) {
            return;
        }
        boolean first = version.stage() == Stage.LOADING;
        Build build = version.loading();
        if (build == null || !build.id().equals(loaded.build())) {
            return;
        }
        Routing routing = state.timeline.routing();
        LevelMeters levels = fromNow(version.name(), build, loaded.levels())
                .withBacklogFrom(routing.clusterVersion() < ClusterVersion.SECOND ? null : loaded.committedS());
        String error = loaded.error() != null
                ? loaded.error()
                : EndingLevels.objectionToSources(routing, state.config, levels)
                        .or(() -> EndingLevels.objectionOfRamp(state, version.name(), levels.meters()))
                        .orElse(EndingLevels.objectionToPatch(state, version.name(), build, levels.meters()));
        if (error == null) {
            state.config = state.config.withVersion(
                    first ? version.at(Stage.DEPLOYED) : version.running(build, routing.clusterVersion()));
            state.setUnfenced(version.name(), !first);
            noteLevels(version.build(), levels);
            state.note(actor, "build_ready", version.name() + " runs build " + build.id(), null);
            new RampRules(state, actor).rebuilt(version.name());
        } else {
            state.config = first
                    ? state.config.withoutVersion(version.name())
                    : state.config.withVersion(version.at(Stage.DEPLOYED));
            state.note(actor, "build_refused", "build " + build.id() + ": " + error, null);
            state.remember(build.id(), Outcome.refused("the build for " + version.name() + " cannot run: " + error));
            new RecomputeRules(state, actor).buildRefused(version);
        }
    }

    /** The version may be retired, since releases up to 0.4 left this to the upgrade. */
    Outcome keep(String name, String id) {
        if (!state.config.keptBuilds().containsKey(id)) {
            JobVersion version = state.config.version(name);
            // Release 0.3 recorded only the version, whose build is certain only if it has had no other.
            boolean isOnlyBuild = id.equals(Build.unrecordedId(name)) && !mayBePatched(name);
            if (version == null || !(version.build().id().equals(id) || isOnlyBuild)) {
                throw Refusal.because("a patch has replaced " + id + "; run it again");
            }
            // Control learns a build's levels as it loads.
            Refusal.unless(version.stage() != Stage.LOADING, name + " is still loading; wait for its deploy to return");
            String jar = version.build().jarSha256();
            Refusal.unless(jar == null || state.hasJar(jar), "the cluster no longer has the jar of " + id);
            state.config = state.config.withKept(id, version.build());
        }
        long levelsEpoch = state.timeline.routing().levelsEpochOf(id);
        return Outcome.done(id + " is kept", Map.of("version", name, "build", id, "levels_epoch", levelsEpoch));
    }

    /** Release 0.3 left no other trace of a patch than this line, which a refused one has too. */
    private boolean mayBePatched(String version) {
        return state.trail.stream()
                .anyMatch(entry ->
                        entry.action().equals("patch") && entry.detail().startsWith(version + " "));
    }

    Outcome retire(String name, @Nullable String objection) {
        JobVersion known = state.config.version(name);
        if (known == null || known.stage() != Stage.RETIRED) {
            JobVersion version = deployed(state.config, name);
            Refusal.unless(
                    !state.timeline.routing().newest().owners().containsKey(name),
                    name + " has buckets; first ramp another version to 100, or roll back");
            Ramp ramp = state.config.ramp();
            Refusal.unless(
                    ramp == null || !ramp.unfinished() || !ramp.candidate().equals(name),
                    name + " is the candidate of a ramp; first run: switchyard rollback");
            Refusal.unless(!name.equals(state.config.base()), name + " is the base of a ramp; first take that to 100");
            Refusal.ifAny(objection);
            if (ramp != null && ramp.livePlan() != null && ramp.from().equals(name)) {
                new RampRules(state, actor).finish();
            }
            state.config = state.config.withVersion(version.at(Stage.RETIRED));
            if (backfillsNeed(name)) {
                state.config = state.config.withKept(Build.lastId(name), version.build());
            }
            state.config = state.config.withoutKept(lastingGuards()
                    .filter(terms -> terms.candidate().equals(name) && !backfillsNeed(terms.base()))
                    .map(terms -> Build.lastId(terms.base()))
                    .toList());
            state.setUnfenced(name, false);
            state.note(actor, "retire", name, null);
        }
        return Outcome.done(name + " is retired", Map.of("version", name, "state", "retired"));
    }

    /** Even once it is retired: as a guard's base, or for its levels, which a later base may lack though today's has them. */
    private boolean backfillsNeed(String version) {
        return !state.timeline.routing().levelsOf(version).isEmpty()
                || lastingGuards()
                        .anyMatch(terms -> terms.base().equals(version)
                                && state.config.builds().containsKey(terms.candidate()));
    }

    private Stream<GuardTerms> lastingGuards() {
        return state.timeline.routing().epochs().stream()
                .filter(epoch -> !epoch.guardedBuckets().isEmpty())
                .flatMap(epoch -> Stream.ofNullable(epoch.guard()))
                .distinct();
    }

    Build patched(JobVersion version, Command.Patch patch) {
        if (patch.like() != null) {
            Build model = deployed(state.config, patch.like()).build();
            return newBuild(version.name(), model.jarSha256(), model.settings());
        }
        Build code = PatchedCode.of(version.build(), patch, version.build().id());
        return newBuild(version.name(), code.jarSha256(), code.settings());
    }

    private Build newBuild(String version, @Nullable String jar, Map<String, String> settings) {
        Refusal.unless(jar == null || state.hasJar(jar), "the cluster has no jar " + jar + "; upload it first");
        return nextBuild(version, jar, settings);
    }

    private Build nextBuild(String version, @Nullable String jar, Map<String, String> settings) {
        return new Build(Build.id(version, state.config.revision() + 1), jar, new TreeMap<>(settings));
    }

    static boolean sameCode(Build one, Build other) {
        return Objects.equals(one.jarSha256(), other.jarSha256())
                && one.settings().equals(other.settings());
    }

    static String describe(Build build) {
        return "build " + build.id() + " (" + (build.jarSha256() == null ? "the stock job" : "jar " + build.jarSha256())
                + (build.settings().isEmpty() ? "" : ", " + build.settings()) + ")";
    }

    private static Outcome reply(String message, String version, Build build) {
        return Outcome.done(message, Map.of("version", version, "build", build.id()));
    }
}

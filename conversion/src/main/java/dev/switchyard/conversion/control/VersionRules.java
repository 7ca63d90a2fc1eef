package dev.switchyard.conversion.control;

import dev.switchyard.conversion.control.JobVersion.Stage;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A job version's life: deploy, patch and retire. */
final class VersionRules {
    /** Each one costs a JVM on every node. */
    private static final int MAX_LIVE_VERSIONS = 16;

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
        if (trial != null && sameCode(trial, build)) {
            build = trial;
        } else if (trial == null && sameCode(version.build(), build)) {
            build = version.build();
        } else {
            state.config =
                    state.config.withVersion(new JobVersion(version.name(), version.build(), Stage.DEPLOYED, build));
            state.note(actor, "patch", version.name() + " to " + describe(build), null);
        }
        return reply(version.name() + " runs " + describe(build), version.name(), build);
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
        state.config = state.config.withVersion(new JobVersion(name, build, Stage.DEPLOYED, null));
        state.setUnfenced(name, true);
        state.note(actor, "patch", name + " to " + describe(build) + ", like " + like, null);
        new RampRules(state, actor).rebuilt(name);
        return build;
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
        if (loaded.error() == null) {
            state.config = state.config.withVersion(new JobVersion(version.name(), build, Stage.DEPLOYED, null));
            state.setUnfenced(version.name(), !first);
            state.note(actor, "build_ready", version.name() + " runs build " + build.id(), null);
            new RampRules(state, actor).rebuilt(version.name());
        } else {
            state.config = first
                    ? state.config.withoutVersion(version.name())
                    : state.config.withVersion(version.at(Stage.DEPLOYED));
            state.note(actor, "build_refused", "build " + build.id() + ": " + loaded.error(), null);
            state.remember(
                    build.id(), Outcome.refused("the build for " + version.name() + " cannot run: " + loaded.error()));
            new RecomputeRules(state, actor).buildRefused(version);
        }
    }

    /** Any of its earlier events may have lost an addition too, to a thread that was slower still or died with its process. */
    void usedLate(Change.LateUse use) {
        Build build = state.config.builds().get(use.version());
        if (build == null
                || !build.id().equals(use.build())
                || state.config.lateUses().containsKey(build.id())) {
            return;
        }
        String windows =
                "%s's windows from %s to %s may lack additions, as may older ones that it backfilled or restated in that time"
                        .formatted(use.version(), Words.time(deployedAtS(use.version())), Words.time(state.timeS()));
        state.config = state.config.withLateUse(
                build.id(),
                WorkerReport.Stuck.withoutEvent(0, Words.time(state.timeS()), windows + ": " + use.error()));
        state.note(
                actor, "late_use", windows + ", since build " + build.id() + " added after process had returned", null);
    }

    /** A patched build also takes over whatever had not sealed, however old, so only the version's own start bounds its windows. */
    private long deployedAtS(String version) {
        long foundedS = state.timeline.runs().isEmpty()
                ? 0
                : state.timeline.runs().get(0).firstS();
        return state.trail(Long.MAX_VALUE, Integer.MAX_VALUE).stream()
                .filter(entry ->
                        entry.action().equals("deploy") && entry.detail().startsWith(version + " as "))
                .map(entry -> entry.time().getEpochSecond())
                .findFirst()
                .orElse(foundedS - state.settings.latenessS());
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
            Refusal.unless(
                    !state.isUpgraded() || !name.equals(state.config.base()),
                    name + " is the base of a ramp; first take that to 100");
            Refusal.ifAny(objection);
            if (ramp != null && ramp.livePlan() != null && ramp.from().equals(name)) {
                new RampRules(state, actor).finish();
            }
            state.config = state.config.withVersion(version.at(Stage.RETIRED));
            state.setUnfenced(name, false);
            state.note(actor, "retire", name, null);
        }
        return Outcome.done(name + " is retired", Map.of("version", name, "state", "retired"));
    }

    Build patched(JobVersion version, Command.Patch patch) {
        if (patch.like() != null) {
            Build model = deployed(state.config, patch.like()).build();
            return newBuild(version.name(), model.jarSha256(), model.settings());
        }
        Map<String, String> settings = new TreeMap<>(version.build().settings());
        patch.settings().forEach((key, value) -> settings.compute(key, (same, old) -> value.isEmpty() ? null : value));
        String jar =
                patch.jarSha256() != null ? patch.jarSha256() : version.build().jarSha256();
        return newBuild(version.name(), jar, settings);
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

    private static String describe(Build build) {
        return "build " + build.id() + " (" + (build.jarSha256() == null ? "the stock job" : "jar " + build.jarSha256())
                + (build.settings().isEmpty() ? "" : ", " + build.settings()) + ")";
    }

    private static Outcome reply(String message, String version, Build build) {
        return Outcome.done(message, Map.of("version", version, "build", build.id()));
    }
}

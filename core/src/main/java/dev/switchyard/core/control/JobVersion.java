package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.MeterDefinitions;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A named build of the job.
 *
 * @param trial a patch that workers are loading on the side; it replaces the build only once it has loaded
 * @param replaced its earlier builds that had a jar, oldest first; null if it has had none since cluster version 2
 * @param formerSources likewise, those of its earlier builds' meters that the present one lacks
 * @param borrowed what of its build is another version's; null if nothing has been since cluster version 3
 * @param trialBorrowed likewise, of its trial
 */
public record JobVersion(
        String name,
        Build build,
        Stage stage,
        @Nullable Build trial,
        @Nullable List<JarBuild> replaced,
        @Nullable List<MeterDefinitions.Source> formerSources,
        @Nullable Borrowed borrowed,
        @Nullable Borrowed trialBorrowed) {
    public JobVersion(String name, Build build, Stage stage, @Nullable Build trial) {
        this(name, build, stage, trial, null, null, null, null);
    }

    /** Enough of a build to tell whether another has its jar, or its settings too. */
    public record JarBuild(String id, String jarSha256, String settingsSha256) {
        public static JarBuild of(Build build) {
            return new JarBuild(
                    build.id(),
                    Objects.requireNonNullElse(build.jarSha256(), "stock"),
                    Tokens.sha256(Json.encode(build.settings())));
        }

        /** The same for two builds, of any clusters, that have one jar and the same settings. */
        public String code() {
            return jarSha256 + "/" + settingsSha256;
        }

        /**
         * If this one is caught, so are the builds with its jar and settings, and its version's earlier ones with its jar. Another
         * version with other settings is spared, or a candidate that only turns a faulty feature on would stop its base.
         */
        public boolean putsInDoubt(JarBuild other) {
            return jarSha256.equals(other.jarSha256)
                    && (settingsSha256.equals(other.settingsSha256)
                            || (Build.versionOf(other.id).equals(Build.versionOf(id)) && Build.isOlder(other.id, id)));
        }
    }

    public enum Stage {
        LOADING,
        DEPLOYED,
        RETIRED
    }

    /** The name that workers load a trial under. No version can have it, so it never gets a bucket. */
    public String trialName() {
        return name + "+trial";
    }

    /** The build that workers have yet to load, if any. */
    @Nullable
    public Build loading() {
        return stage == Stage.LOADING ? build : trial;
    }

    JobVersion at(Stage next) {
        return new JobVersion(
                name, build, next, null, replaced, formerSources, next == Stage.RETIRED ? null : borrowed, null);
    }

    JobVersion trying(Build next, @Nullable Borrowed ofNext) {
        return new JobVersion(name, build, Stage.DEPLOYED, next, replaced, formerSources, borrowed, ofNext);
    }

    public JobVersion borrowing(@Nullable Borrowed parts) {
        return new JobVersion(name, build, stage, trial, replaced, formerSources, parts, trialBorrowed);
    }

    JobVersion running(Build next, int clusterVersion) {
        List<JarBuild> earlier =
                clusterVersion < ClusterVersion.SECOND ? List.of() : jarBuilds().toList();
        List<MeterDefinitions.Source> dropped = new ArrayList<>(
                clusterVersion < ClusterVersion.SECOND ? List.of() : sources().toList());
        dropped.removeAll(MeterDefinitions.sourcesOf(next));
        return new JobVersion(
                name,
                next,
                Stage.DEPLOYED,
                null,
                earlier.isEmpty() ? null : earlier,
                dropped.isEmpty() ? null : dropped,
                next.equals(trial) ? trialBorrowed : borrowed,
                null);
    }

    /** Of the meters that any of its builds has defined. */
    public Stream<MeterDefinitions.Source> sources() {
        return Stream.concat(
                Stream.ofNullable(formerSources).flatMap(List::stream), MeterDefinitions.sourcesOf(build).stream());
    }

    /** Oldest first, with its present one. */
    public Stream<JarBuild> jarBuilds() {
        return Stream.concat(
                Stream.ofNullable(replaced).flatMap(List::stream),
                Stream.ofNullable(build.jarSha256()).map(jar -> JarBuild.of(build)));
    }
}

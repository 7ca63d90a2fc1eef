package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Json;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A named build of the job.
 *
 * @param trial a patch that workers are loading on the side; it replaces the build only once it has loaded
 * @param replaced its earlier builds that had a jar, oldest first; null if it has had none since cluster version 2
 */
public record JobVersion(
        String name,
        Build build,
        Stage stage,
        @Nullable Build trial,
        @Nullable List<JarBuild> replaced) {
    public JobVersion(String name, Build build, Stage stage, @Nullable Build trial) {
        this(name, build, stage, trial, null);
    }

    /** Enough of a build to tell whether another has its jar, or its settings too. */
    public record JarBuild(String id, String jarSha256, String settingsSha256) {
        boolean hasCodeOf(JarBuild other) {
            return jarSha256.equals(other.jarSha256) && settingsSha256.equals(other.settingsSha256);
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
        return new JobVersion(name, build, next, null, replaced);
    }

    JobVersion trying(Build next) {
        return new JobVersion(name, build, Stage.DEPLOYED, next, replaced);
    }

    JobVersion running(Build next, int clusterVersion) {
        List<JarBuild> earlier =
                clusterVersion < ClusterVersion.SECOND ? List.of() : jarBuilds().toList();
        return new JobVersion(name, next, Stage.DEPLOYED, null, earlier.isEmpty() ? null : earlier);
    }

    /** Oldest first, with its present one. */
    Stream<JarBuild> jarBuilds() {
        return Stream.concat(
                Stream.ofNullable(replaced).flatMap(List::stream),
                Stream.ofNullable(build.jarSha256())
                        .map(jar -> new JarBuild(build.id(), jar, Tokens.sha256(Json.encode(build.settings())))));
    }
}

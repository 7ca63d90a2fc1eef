package dev.switchyard.conversion.control;

import dev.switchyard.core.worker.Build;
import org.jspecify.annotations.Nullable;

/**
 * A named build of the job.
 *
 * @param trial a patch that workers are loading on the side; it replaces the build only once it has loaded
 */
record JobVersion(
        String name, Build build, Stage stage, @Nullable Build trial) {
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
        return new JobVersion(name, build, next, null);
    }
}

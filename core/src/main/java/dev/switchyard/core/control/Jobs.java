package dev.switchyard.core.control;

import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Config} that says what runs, and that a restore from an archive brings back. */
public record Jobs(
        long revision,
        List<JobVersion> versions,
        @Nullable Ramp ramp,
        Map<String, WorkerReport.Stuck> lateUses,
        Map<String, Build> keptBuilds) {
    public static Jobs of(Config config) {
        return new Jobs(config.revision(), config.versions(), config.ramp(), config.lateUses(), config.keptBuilds());
    }

    /** Those of the builds that can still run. */
    public List<String> jars() {
        return Stream.concat(
                        versions.stream()
                                .filter(version -> version.stage() == JobVersion.Stage.DEPLOYED)
                                .map(JobVersion::build),
                        keptBuilds.values().stream())
                .flatMap(build -> Stream.ofNullable(build.jarSha256()))
                .distinct()
                .toList();
    }
}

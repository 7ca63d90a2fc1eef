package dev.switchyard.core.archive;

import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A cluster gathers builds that no longer run without limit, but a restore brings all back in one entry. */
final class FormerBuilds {
    private static final Map<String, String> LEFT_OUT = Map.of("settings", "left out of a restore");

    private FormerBuilds() {}

    /**
     * First go the settings of retired versions, which are only shown. Then go the oldest kept builds: a backfill that needs one
     * waits for a hand-over, as it does after a restore from a file.
     */
    static Jobs shed(Jobs jobs, long bytes) {
        long left = bytes;
        List<JobVersion> versions = new ArrayList<>();
        for (JobVersion version : jobs.versions()) {
            Build bare = new Build(version.build().id(), version.build().jarSha256(), LEFT_OUT);
            long saved = size(version.build()) - size(bare);
            boolean sheds = left > 0 && saved > 0 && version.stage() == JobVersion.Stage.RETIRED;
            versions.add(sheds ? new JobVersion(version.name(), bare, version.stage(), null) : version);
            left -= sheds ? saved : 0;
        }
        Map<String, Build> kept = new TreeMap<>(jobs.keptBuilds());
        List<String> oldestFirst = kept.entrySet().stream()
                .sorted(Comparator.comparingLong(
                        each -> Build.revision(each.getValue().id())))
                .map(Map.Entry::getKey)
                .toList();
        for (int i = 0; i < oldestFirst.size() && left > 0; i++) {
            left -= size(Objects.requireNonNull(kept.remove(oldestFirst.get(i))));
        }
        return new Jobs(jobs.revision(), versions, jobs.ramp(), jobs.lateUses(), kept);
    }

    private static long size(Build build) {
        return Json.encode(build).length();
    }
}

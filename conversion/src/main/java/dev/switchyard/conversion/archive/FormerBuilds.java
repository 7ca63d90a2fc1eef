package dev.switchyard.conversion.archive;

import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Turn;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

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
                .filter(each -> !Turn.isKeptId(each.getKey())
                        && Build.mendedEpoch(each.getKey()).isEmpty())
                .sorted(Comparator.comparingLong(
                        each -> Build.revision(each.getValue().id())))
                .map(Map.Entry::getKey)
                .toList();
        for (int i = 0; i < oldestFirst.size() && left > 0; i++) {
            left -= size(Objects.requireNonNull(kept.remove(oldestFirst.get(i))));
        }
        return new Jobs(jobs.revision(), versions, jobs.ramp(), jobs.lateUses(), kept);
    }

    /**
     * The builds' levels that a restored cluster cannot do without. The others are like those of the builds before and after them,
     * or of a retired version whose windows take no backfill any more, and bind no name that another does not.
     *
     * @param skipped the epochs up to this one are not restored
     */
    static Set<LevelMeters> tellingLevels(Routing old, Jobs jobs, long skipped) {
        Set<String> gone = jobs.versions().stream()
                .filter(version -> version.stage() == JobVersion.Stage.RETIRED)
                .map(JobVersion::name)
                .collect(Collectors.toCollection(HashSet::new));
        old.epochs().stream()
                .skip(skipped)
                .forEach(epoch -> gone.removeAll(epoch.owners().keySet()));
        Set<String> restaters = jobs.keptBuilds().entrySet().stream()
                .filter(kept -> kept.getKey().startsWith(kept.getValue().id()))
                .map(kept -> kept.getValue().id())
                .collect(Collectors.toSet());
        Set<LevelMeters> telling = new HashSet<>();
        old.levels().stream()
                .collect(Collectors.groupingBy(LevelMeters::version))
                .forEach((version, builds) -> {
                    for (int i = 0; i < builds.size(); i++) {
                        List<LevelSource> own = builds.get(i).sources();
                        boolean repeats = i > 0
                                && i < builds.size() - 1
                                && own.equals(builds.get(i - 1).sources())
                                && own.equals(builds.get(i + 1).sources());
                        if (restaters.contains(builds.get(i).build()) || !(repeats || gone.contains(version))) {
                            telling.add(builds.get(i));
                        }
                    }
                });
        Set<LevelSource> bound = new HashSet<>();
        old.levelsOfOwners().stream()
                .filter(build -> bound.addAll(build.sources()))
                .forEachOrdered(telling::add);
        return telling;
    }

    private static long size(Build build) {
        return Json.encode(build).length();
    }
}

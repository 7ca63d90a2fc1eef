package dev.switchyard.conversion.control;

import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What operators have decided about jobs, tokens and data. Every node keeps a copy.
 *
 * @param revision rises with every change. A record that was prepared at another revision is void.
 * @param versions in the order of their deployment
 * @param tokens by hash
 * @param lateUses by id, the builds that have used an event after {@code process} returned. No node runs them any more.
 */
record Config(
        long revision,
        List<JobVersion> versions,
        @Nullable Ramp ramp,
        Retention retention,
        Map<String, Grant> tokens,
        Map<String, WorkerReport.Stuck> lateUses) {
    static final String FIRST_VERSION = "v1";

    /** Releases up to 0.3 stored no late uses. */
    public Config {
        lateUses = Objects.requireNonNullElse(lateUses, Map.of());
    }

    public static Config founding(Charter charter) {
        Build first = new Build(
                FIRST_VERSION + "-b0",
                charter.firstJob().jarSha256(),
                charter.firstJob().settings());
        return new Config(
                0,
                List.of(new JobVersion(FIRST_VERSION, first, JobVersion.Stage.DEPLOYED, null)),
                null,
                new Retention(
                        charter.retention().logS(),
                        charter.retention().windowsS(),
                        charter.retention().rememberS()),
                Map.of(charter.operatorTokenHash(), new Grant("operator", Grant.Role.OPERATE, null)),
                Map.of());
    }

    /** What workers should run, by version. */
    public Map<String, Build> builds() {
        Map<String, Build> builds = new TreeMap<>();
        for (JobVersion version : versions) {
            if (version.stage() != JobVersion.Stage.RETIRED) {
                builds.put(version.name(), version.build());
            }
            if (version.trial() != null) {
                builds.put(version.trialName(), version.trial());
            }
        }
        return Collections.unmodifiableMap(builds);
    }

    /** The version that last held every bucket. */
    public String base() {
        if (ramp == null) {
            return FIRST_VERSION;
        }
        return ramp.unfinished() || ramp.undone() ? ramp.from() : ramp.candidate();
    }

    public @Nullable Plan livePlan() {
        return ramp == null ? null : ramp.livePlan();
    }

    @Nullable
    public JobVersion version(String name) {
        return versions.stream()
                .filter(version -> version.name().equals(name))
                .findAny()
                .orElse(null);
    }

    Config withVersion(JobVersion changed) {
        Map<String, JobVersion> byName = new LinkedHashMap<>();
        versions.forEach(version -> byName.put(version.name(), version));
        byName.put(changed.name(), changed);
        return new Config(revision + 1, List.copyOf(byName.values()), ramp, retention, tokens, lateUses);
    }

    Config withoutVersion(String name) {
        List<JobVersion> rest = versions.stream()
                .filter(version -> !version.name().equals(name))
                .toList();
        return new Config(revision + 1, rest, ramp, retention, tokens, lateUses);
    }

    Config withRamp(Ramp changed) {
        return new Config(revision + 1, versions, changed, retention, tokens, lateUses);
    }

    /** Voids the records that were prepared before a change to the timeline. */
    Config revised() {
        return withRetention(retention);
    }

    Config withRetention(Retention changed) {
        return new Config(revision + 1, versions, ramp, changed, tokens, lateUses);
    }

    /** Drops those of builds that have been replaced. */
    Config withLateUse(String build, WorkerReport.Stuck use) {
        Map<String, WorkerReport.Stuck> byBuild = new TreeMap<>(lateUses);
        byBuild.keySet().retainAll(builds().values().stream().map(Build::id).toList());
        byBuild.put(build, use);
        return new Config(revision + 1, versions, ramp, retention, tokens, byBuild);
    }

    Config withTokens(Map<String, Grant> changed) {
        return new Config(revision + 1, versions, ramp, retention, changed, lateUses);
    }
}

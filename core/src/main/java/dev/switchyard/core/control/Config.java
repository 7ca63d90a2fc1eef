package dev.switchyard.core.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What operators have decided about jobs, tokens and data. Every node keeps a copy.
 *
 * @param revision rises with every change. A record that was prepared at another revision is void.
 * @param versions in the order of their deployment
 * @param tokens by hash
 * @param lateUses by id, the builds that have used an event after {@code process} returned. No node runs them any more.
 * @param keptBuilds by the id that the ledger knows, those that have restated windows; see also {@link Build#lastId}
 * @param past null unless a restore has begun
 * @param lastBackups the paths of the backups that say that the cluster has taken its last event
 */
public record Config(
        long revision,
        List<JobVersion> versions,
        @Nullable Ramp ramp,
        Retention retention,
        Map<String, Grant> tokens,
        Map<String, WorkerReport.Stuck> lateUses,
        Map<String, Build> keptBuilds,
        @Nullable Past past,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> lastBackups) {
    static final String FIRST_VERSION = "v1";
    private static final String FIRST_BUILD = Build.id(FIRST_VERSION, 0);

    /** Releases up to 0.3 stored no late uses, and those up to 0.4 no kept builds. */
    public Config {
        lateUses = Objects.requireNonNullElse(lateUses, Map.of());
        keptBuilds = Objects.requireNonNullElse(keptBuilds, Map.of());
        lastBackups = Objects.requireNonNullElse(lastBackups, List.of());
    }

    public static Config founding(Charter charter) {
        Build first = new Build(
                FIRST_BUILD, charter.firstJob().jarSha256(), charter.firstJob().settings());
        return new Config(
                0,
                List.of(new JobVersion(FIRST_VERSION, first, JobVersion.Stage.DEPLOYED, null)),
                null,
                charter.retention(),
                Map.of(charter.operatorTokenHash(), new Grant("operator", Grant.Role.OPERATE, null)),
                Map.of(),
                Map.of(),
                null,
                List.of());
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

    /** Whether that is the build that the cluster was founded with, and no patch has replaced it. */
    public boolean runsFoundingBuild(String id) {
        return id.equals(FIRST_BUILD) && versions.get(0).build().id().equals(id);
    }

    /** Or may have. A restore adds to the id under which a build is kept. */
    boolean hasRestated(String build) {
        return keptBuilds.keySet().stream().anyMatch(id -> id.equals(build) || id.startsWith(build + "+"));
    }

    /** Those whose jars must stay. */
    public List<Build> allBuilds() {
        return Stream.concat(builds().values().stream(), keptBuilds.values().stream())
                .toList();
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
        return new Config(
                revision + 1,
                List.copyOf(byName.values()),
                ramp,
                retention,
                tokens,
                lateUses,
                keptBuilds,
                past,
                lastBackups);
    }

    Config withoutVersion(String name) {
        List<JobVersion> rest = versions.stream()
                .filter(version -> !version.name().equals(name))
                .toList();
        return new Config(revision + 1, rest, ramp, retention, tokens, lateUses, keptBuilds, past, lastBackups);
    }

    Config withRamp(Ramp changed) {
        return new Config(revision + 1, versions, changed, retention, tokens, lateUses, keptBuilds, past, lastBackups);
    }

    /** Voids the records that were prepared before a change to the timeline. */
    Config revised() {
        return withRetention(retention);
    }

    Config withRetention(Retention changed) {
        return new Config(revision + 1, versions, ramp, changed, tokens, lateUses, keptBuilds, past, lastBackups);
    }

    Config withLateUse(String build, WorkerReport.Stuck use) {
        Map<String, WorkerReport.Stuck> byBuild = new TreeMap<>(lateUses);
        byBuild.put(build, use);
        return new Config(revision + 1, versions, ramp, retention, tokens, byBuild, keptBuilds, past, lastBackups);
    }

    Config withKept(String id, Build build) {
        Map<String, Build> kept = new TreeMap<>(keptBuilds);
        kept.put(id, build);
        return new Config(revision + 1, versions, ramp, retention, tokens, lateUses, kept, past, lastBackups);
    }

    Config withoutKept(List<String> ids) {
        Map<String, Build> kept = new TreeMap<>(keptBuilds);
        return kept.keySet().removeAll(ids) ? holding(versions, tokens, kept).revised() : this;
    }

    Config withPast(Past changed) {
        return new Config(revision + 1, versions, ramp, retention, tokens, lateUses, keptBuilds, changed, lastBackups);
    }

    Config withLastBackups(List<String> files) {
        return new Config(revision + 1, versions, ramp, retention, tokens, lateUses, keptBuilds, past, files);
    }

    /** Builds are named by revisions, so those go on from the higher. */
    Config with(Jobs jobs) {
        return new Config(
                Math.max(revision, jobs.revision()) + 1,
                jobs.versions(),
                jobs.ramp(),
                retention,
                tokens,
                jobs.lateUses(),
                jobs.keptBuilds(),
                past,
                lastBackups);
    }

    Config withTokens(Map<String, Grant> changed) {
        return new Config(revision + 1, versions, ramp, retention, changed, lateUses, keptBuilds, past, lastBackups);
    }

    /** At the same revision, for a {@link ConfigPatch}. */
    Config holding(List<JobVersion> otherVersions, Map<String, Grant> otherTokens, Map<String, Build> otherKept) {
        return new Config(
                revision, otherVersions, ramp, retention, otherTokens, lateUses, otherKept, past, lastBackups);
    }
}

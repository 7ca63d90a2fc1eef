package dev.switchyard.conversion.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Turn;
import dev.switchyard.core.ledger.reply.Stint;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore needs beside events and frames, at one moment.
 *
 * @param start as a backup would begin
 * @param recorded by log, the backfills that are among its adjustments
 * @param inheritedThroughS an earlier cluster may have counted events up to this time, and left no identities
 * @param stints of the versions that have had several builds in unsealed windows; null before the second cluster version
 * @param formerBuilds those that the stints name, as far as the archive has seen them
 */
public record ClusterCut(
        BackupRecord.Start start,
        List<BackfillCursor> recorded,
        long inheritedThroughS,
        Timeline timeline,
        Jobs jobs,
        @Nullable List<Stint> stints,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Build> formerBuilds) {
    /** As at the first cluster version. */
    ClusterCut(
            BackupRecord.Start start,
            List<BackfillCursor> recorded,
            long inheritedThroughS,
            Timeline timeline,
            Jobs jobs) {
        this(start, recorded, inheritedThroughS, timeline, jobs, null, List.of());
    }

    /** @param all every stint that the ledger has */
    public static ClusterCut of(
            BackupRecord.Start start,
            List<BackfillCursor> recorded,
            long inheritedThroughS,
            Timeline timeline,
            Jobs jobs,
            @Nullable List<Stint> all) {
        Set<String> present =
                jobs.versions().stream().map(version -> version.build().id()).collect(Collectors.toSet());
        Set<String> patched = Stream.ofNullable(all)
                .flatMap(List::stream)
                .filter(stint -> !present.contains(stint.build()))
                .map(stint -> stint.lane().version())
                .collect(Collectors.toSet());
        List<Stint> stints = all == null
                ? null
                : all.stream()
                        .filter(stint -> patched.contains(stint.lane().version()))
                        .toList();
        return new ClusterCut(start, recorded, inheritedThroughS, timeline, jobs, stints, List.of());
    }

    /**
     * A restored cluster can be lost before its turns have ended, and the next must still take them whole.
     *
     * @param made every stint that the ledger has
     */
    public static List<Stint> withTurns(List<Stint> made, List<Turn> turns, long firstUnsealedS) {
        Stream<Stint> due = turns.stream()
                .flatMap(turn -> IntStream.range(0, turn.throughS().size()).mapToObj(log -> {
                    long lastS = turn.throughS().get(log);
                    long afterS = turns.stream()
                            .filter(other -> other.lane().equals(turn.lane()))
                            .mapToLong(other -> other.throughS().get(log))
                            .filter(endS -> endS < lastS)
                            .reduce(0, Math::max);
                    return new Stint(turn.lane(), log, turn.build(), afterS + 1, lastS);
                }))
                .filter(stint -> stint.lastS() >= firstUnsealedS);
        return Stream.concat(made.stream(), due).toList();
    }

    /**
     * Control forgets a build when it is replaced, so each cut hands those on that the next may need. One that was present a moment
     * ago has made its last commit only once it is fenced.
     */
    ClusterCut after(List<Build> known) {
        Set<String> named = Stream.ofNullable(stints)
                .flatMap(List::stream)
                .map(Stint::build)
                .collect(Collectors.toSet());
        List<Build> former = known.stream()
                .filter(build -> stints != null
                        && jobs.versions().stream()
                                .noneMatch(version -> version.build().equals(build)))
                .filter(build -> named.contains(build.id()) || !isFenced(build.id()))
                .toList();
        return new ClusterCut(start, recorded, inheritedThroughS, timeline, jobs, stints, former);
    }

    private boolean isFenced(String build) {
        return start.history().newest().routing().epochs().stream()
                .flatMap(epoch -> Stream.ofNullable(epoch.order()))
                .anyMatch(order -> order.kind() == LedgerOrder.Kind.FENCE
                        && order.version().equals(Build.versionOf(build))
                        && Build.isOlder(build, order.build()));
    }

    /** All that have computed a lane lately, and whose jars the archive has. */
    List<Build> builds() {
        return Stream.of(
                        jobs.versions().stream()
                                .filter(version -> version.stage() == JobVersion.Stage.DEPLOYED)
                                .map(JobVersion::build),
                        jobs.keptBuilds().entrySet().stream()
                                .filter(kept -> Turn.isKeptId(kept.getKey()))
                                .map(Map.Entry::getValue),
                        formerBuilds.stream())
                .flatMap(some -> some)
                .distinct()
                .toList();
    }

    /** Its history counts only events that were logged before this time. Without those, their resends would count again. */
    long needsLogsThroughS() {
        return recorded.stream()
                .mapToLong(cursor -> Backfill.timeOfSerialS(cursor.newest()) + 1)
                .reduce(start.history().newest().timeS(), Math::max);
    }
}

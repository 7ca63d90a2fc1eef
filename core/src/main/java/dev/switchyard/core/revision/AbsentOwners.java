package dev.switchyard.core.revision;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Owners that no longer run, and define a level that their stand-in lacks. It still runs in their windows, so a backfill
 * must start and stop it. Each is given as a head that no ledger stores, from its first window to its last.
 */
public final class AbsentOwners {
    private AbsentOwners() {}

    /** The levels that only the owner's own build can compute; none unless it is retired. */
    public static List<String> levelsLeftTo(String owner, Routing all, Set<String> deployed) {
        return deployed.contains(owner)
                ? List.of()
                : all.levelsOf(owner).stream()
                        .filter(meter ->
                                !all.levelsOf(Recompute.baseOf(all, deployed)).contains(meter))
                        .toList();
    }

    /** Control has kept their builds. */
    public static Stream<Head> retired(Routing all, Set<String> deployed, Settings settings) {
        return withLevels(all, 0, Long.MAX_VALUE, settings)
                .filter(head -> !levelsLeftTo(head.version(), all, deployed).isEmpty());
    }

    /** Those of an earlier cluster, which ran between the two times. No node has their builds, so their backfills wait. */
    public static Stream<Head> leftBehind(Routing old, long fromS, long untilS, Routing own, Settings settings) {
        return withLevels(
                        old,
                        Window.containing(settings.smallestS(), fromS).startS(),
                        Window.containing(settings.smallestS(), untilS).startS(),
                        settings)
                .filter(head -> own.epochs().isEmpty()
                        || own.at(firstOwnedS(head, old)).owners().keySet().stream()
                                .noneMatch(owner -> own.levelsOf(owner).containsAll(old.levelsOf(head.version()))))
                .map(Head::afterRestore);
    }

    private static long firstOwnedS(Head head, Routing all) {
        return all.epochs().stream()
                .mapToLong(epoch -> Math.max(head.fromS(), epoch.effectiveFromS()))
                .filter(timeS -> all.at(timeS).owners().containsKey(head.version()))
                .min()
                .orElse(head.fromS());
    }

    private static Stream<Head> withLevels(Routing all, long fromS, long untilS, Settings settings) {
        return all.epochs().stream()
                .flatMap(epoch -> Stream.ofNullable(epoch.levels()))
                .map(LevelMeters::version)
                .distinct()
                .map(owner -> Head.ofAbsent(owner, spanOf(owner, all, fromS, untilS, settings)))
                .filter(head -> head.fromS() < head.untilS());
    }

    private static Target spanOf(String owner, Routing all, long fromS, long untilS, Settings settings) {
        long firstS = Long.MAX_VALUE;
        long endS = 0;
        List<Epoch> epochs = all.epochs();
        for (int i = 0; i < epochs.size(); i++) {
            Epoch epoch = epochs.get(i);
            boolean isLast = i == epochs.size() - 1;
            long nextS = isLast ? untilS : epochs.get(i + 1).effectiveFromS();
            if (epoch.owners().containsKey(owner) && epoch.effectiveFromS() < nextS) {
                // Status suggests this span, and a hand-over may not cut another owner's large window.
                Window first = Window.containing(settings.largestS(), epoch.effectiveFromS());
                firstS = Math.min(firstS, first.startS());
                endS = isLast
                        ? untilS
                        : Window.containing(settings.largestS(), nextS - 1).endS();
            }
        }
        return new Target(Math.max(fromS, firstS), Math.min(untilS, endS), null);
    }
}

package dev.switchyard.core.archive;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.Ramp;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a new cluster's control is given of a lost one's, so that the same builds own the same windows. */
public final class RelivedControl {
    /** Of the command as JSON. What control makes of it must fit one entry. */
    public static final int MAX_BYTES = 3 << 20;

    /** They travel in one entry. Of older ones only those are kept that define levels. */
    private static final int MAX_EPOCHS = 500;

    private RelivedControl() {}

    /**
     * @param backup the SHA-256 of its history
     * @param ownEpochs how many the new cluster has
     */
    public static Command.Relive of(RestorePoint point, String backup, long ownEpochs) {
        Routing old = point.timeline().routing();
        // The first epoch is the same in every cluster, but for being closed.
        long skipped = Math.max(Math.min(1, old.newestNumber() - 1), old.newestNumber() - MAX_EPOCHS);
        List<Epoch> kept = old.epochs().stream()
                .filter(epoch -> epoch.number() > skipped || epoch.levels() != null)
                .toList();
        LongUnaryOperator renumbered = number -> ownEpochs
                + 1
                + kept.stream().filter(epoch -> epoch.number() < number).count();
        List<Epoch> epochs = kept.stream()
                .map(epoch -> relived(epoch, old, point.relivedFromS(), renumbered))
                .toList();
        Routing routing = new Routing(
                Stream.concat(Stream.of(old.epochs().get(0)), epochs.stream()).toList());
        Set<String> needed = routing.epochs().stream()
                .flatMap(epoch -> epoch.lanes().stream())
                .distinct()
                .filter(lane -> routing.busyUntilS(lane, point.throughS(), point.settings()) >= point.firstTickS())
                .map(Lane::version)
                .collect(Collectors.toSet());
        Jobs jobs = point.jobs();
        List<JobVersion> versions = jobs.versions().stream()
                .filter(version -> version.stage() != JobVersion.Stage.LOADING)
                .map(version -> new JobVersion(
                        version.name(),
                        version.build(),
                        needed.contains(version.name()) ? JobVersion.Stage.DEPLOYED : version.stage(),
                        null))
                .toList();
        Ramp ramp = jobs.ramp();
        Command.Relive whole = new Command.Relive(
                new Past(
                        backup,
                        point.timeline().ticksBetween(point.firstTickS(), point.throughS()),
                        point.firstTickS()),
                new Jobs(
                        jobs.revision(),
                        versions,
                        ramp == null || ramp.guard() == 0 ? ramp : ramp.withGuard(renumbered.applyAsLong(ramp.guard())),
                        jobs.lateUses(),
                        buildsOfHeads(point)),
                epochs);
        return new Command.Relive(
                whole.past(), FormerBuilds.shed(whole.jobs(), Json.encode(whole).length() - MAX_BYTES), epochs);
    }

    /** The new cluster does not know who owned the windows of events up to this time, so it must not backfill them. */
    static long ownersUnknownThroughS(Routing old, Settings settings) {
        int skipped = old.epochs().size() - MAX_EPOCHS;
        return skipped <= 1 ? 0 : old.epochs().get(skipped).effectiveFromS() + settings.largestS();
    }

    /** No order is given again, since each version's newest build computes all that is lived through. */
    static Epoch relived(Epoch epoch, Routing old, long relivedFromS, LongUnaryOperator renumbered) {
        GuardTerms guard = epoch.guard();
        boolean waived = guard != null
                && old.epochs().stream()
                        .skip(epoch.number() - 1)
                        .map(Epoch::order)
                        .anyMatch(order -> order != null
                                && order.kind() == LedgerOrder.Kind.WAIVE
                                && order.version().equals(guard.candidate()));
        return new Epoch(
                renumbered.applyAsLong(epoch.number()),
                epoch.effectiveFromS(),
                epoch.owners(),
                epoch.number() >= old.at(relivedFromS).number() ? epoch.shadows() : Map.of(),
                guard == null || waived ? null : guard.withNumber(renumbered.applyAsLong(guard.number())),
                null,
                null,
                epoch.raisedVersion(),
                false,
                relived(epoch.levels(), relivedFromS),
                null);
    }

    /** The build that computes a window's rows must also say which levels it has. */
    private static @Nullable LevelMeters relived(@Nullable LevelMeters levels, long relivedFromS) {
        return levels == null
                ? null
                : new LevelMeters(
                        levels.version(), levels.build(), Math.min(levels.fromS(), relivedFromS), levels.sources());
    }

    /** By the ids that a restored ledger's heads name. A file brought no builds, and its ids may come again, so those stay without. */
    private static Map<String, Build> buildsOfHeads(RestorePoint point) {
        Map<String, Build> old = point.jobs().keptBuilds();
        List<Era> eras = point.start().history().eras();
        Map<String, Build> kept = new TreeMap<>();
        for (JobVersion version : point.jobs().versions()) {
            old.keySet().stream()
                    .filter(id -> id.startsWith(Build.lastId(version.name())))
                    .forEach(id -> kept.computeIfAbsent(id, old::get));
        }
        Set<String> earlier = new HashSet<>();
        for (Era era : eras) {
            boolean own = era.equals(eras.get(eras.size() - 1));
            era.heads().forEach(head -> {
                String id = head.afterRestore().build();
                Build build = old.get(own ? head.build() : id);
                if (earlier.add(id) && build != null) {
                    kept.put(id, build);
                }
            });
        }
        return kept;
    }
}

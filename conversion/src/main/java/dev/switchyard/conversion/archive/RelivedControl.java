package dev.switchyard.conversion.archive;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.Ramp;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.control.Turn;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.revision.Recompute;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
        Command.Relive command = of(point, backup, ownEpochs, levels -> true);
        if (excessBytes(command) > 0) {
            command =
                    of(point, backup, ownEpochs, FormerBuilds.tellingLevels(old, point.jobs(), skipped(old))::contains);
            command = new Command.Relive(
                    command.past(), FormerBuilds.shed(command.jobs(), excessBytes(command)), command.epochs());
        }
        if (excessBytes(command) > 0) {
            throw ArchiveException.lasting("its job versions and their levels take over " + (MAX_BYTES >> 20)
                    + " MiB, which no cluster can take in");
        }
        return command;
    }

    private static long excessBytes(Command.Relive command) {
        return (long) Json.encode(command).length() - MAX_BYTES;
    }

    /** The first epoch is the same in every cluster, but for being closed. */
    private static long skipped(Routing old) {
        return Math.max(Math.min(1, old.newestNumber() - 1), old.newestNumber() - MAX_EPOCHS);
    }

    private static Command.Relive of(RestorePoint point, String backup, long ownEpochs, Predicate<LevelMeters> wanted) {
        Routing old = point.timeline().routing();
        List<Epoch> kept = old.epochs().stream()
                .filter(epoch ->
                        epoch.number() > skipped(old) || (epoch.levels() != null && wanted.test(epoch.levels())))
                .toList();
        LongUnaryOperator renumbered = number -> ownEpochs
                + 1
                + kept.stream().filter(epoch -> epoch.number() < number).count();
        PatchedWindows patched = point.patchedWindows();
        RelivedEpochs relived = new RelivedEpochs(
                old, point.relivedFromS(), renumbered, wanted, patched.owners(), patched.spoiltGuards());
        List<Epoch> epochs = kept.stream().map(relived::of).toList();
        // Only if a log was behind can a version that has retired have windows that the backup lacks.
        Set<String> needed = old.epochs().stream()
                .flatMap(epoch -> epoch.lanes().stream())
                .distinct()
                .filter(lane -> lane.role() != Lane.Role.SHADOW)
                .filter(lane -> old.busyUntilS(lane, point.throughS(), point.settings(), point::hasSealed)
                        >= point.firstTickS())
                .map(Lane::version)
                .collect(Collectors.toSet());
        Jobs jobs = point.jobs();
        List<JobVersion> versions = jobs.versions().stream()
                .filter(version -> version.stage() != JobVersion.Stage.LOADING)
                .map(version -> new JobVersion(
                                version.name(),
                                version.build(),
                                needed.contains(version.name()) ? JobVersion.Stage.DEPLOYED : version.stage(),
                                null)
                        .borrowing(version.borrowed()))
                .toList();
        Ramp ramp = jobs.ramp();
        Map<String, Build> builds = buildsOfHeads(point);
        builds.putAll(point.mends().builds());
        unfinishedRecomputes(point)
                .map(last -> last.getValue().number())
                .forEach(epoch -> builds.putAll(point.mends().buildsOf(epoch, renumbered.applyAsLong(epoch))));
        return new Command.Relive(
                new Past(
                        backup,
                        point.timeline().ticksBetween(point.firstTickS(), point.throughS()),
                        point.firstTickS(),
                        point.turns().stream().map(relived::of).toList()),
                new Jobs(
                        jobs.revision(),
                        versions,
                        ramp == null || ramp.guard() == 0
                                ? ramp
                                : ramp.withGuard(
                                        isPatchedSinceItEnded(ramp, old) ? 0 : renumbered.applyAsLong(ramp.guard())),
                        jobs.lateUses(),
                        builds),
                epochs);
    }

    /**
     * Without turns, the patched build will differ in the guard's unsealed windows, on events that the lost cluster had found right. So that
     * guard is parted from its ramp: it gives those windows the base's rows, and rolls nothing back.
     */
    private static boolean isPatchedSinceItEnded(Ramp ramp, Routing old) {
        boolean patched = false;
        for (Epoch epoch : old.epochs()) {
            LedgerOrder order = epoch.order();
            boolean fences = order != null
                    && order.kind() == LedgerOrder.Kind.FENCE
                    && order.version().equals(ramp.candidate());
            patched = (epoch.guard() == null || epoch.guard().number() != ramp.guard()) && (patched || fences);
        }
        return patched && ramp.livePlan() == null;
    }

    /** The new cluster does not know who owned the windows of events up to this time, so it must not backfill them. */
    static long ownersUnknownThroughS(Routing old, Settings settings) {
        int skipped = old.epochs().size() - MAX_EPOCHS;
        return skipped <= 1 ? 0 : old.epochs().get(skipped).effectiveFromS() + settings.largestS();
    }

    /**
     * By version, which of its windows had sealed, if a recompute of it had not finished in the backup. The restore has computed
     * the rows of the others, but their backfills are still to be put right.
     */
    public static Command.FinishRecomputes recomputes(RestorePoint point) {
        Era era = point.era();
        BackupRecord.Start start = point.start();
        Stream<String> unmarked = start.unfinished().toMend().stream()
                .filter(order -> !order.judgesOnly())
                .flatMap(order -> Stream.ofNullable(order.recompute()))
                .filter(recompute -> start.marks().stream()
                        .noneMatch(mark -> mark.recompute().equals(recompute)))
                .map(Recompute::version);
        return new Command.FinishRecomputes(
                Stream.concat(unmarked, unfinishedRecomputes(point).map(Map.Entry::getKey))
                        .distinct()
                        .collect(Collectors.toMap(
                                version -> version,
                                version -> Sealing.sealedOf(version, era.committedS(), era.holds()))),
                !start.marks().isEmpty());
    }

    private static Stream<Map.Entry<String, Epoch>> unfinishedRecomputes(RestorePoint point) {
        return new Recomputes(point.timeline(), point.settings())
                .lastOrders().entrySet().stream().filter(last -> isUnfinished(last.getValue(), point.era()));
    }

    private static boolean isUnfinished(Epoch lastOrder, Era era) {
        LedgerOrder.Kind kind = Objects.requireNonNull(lastOrder.order()).kind();
        return kind == LedgerOrder.Kind.HOLD
                || (kind == LedgerOrder.Kind.REPLACE
                        && lastOrder.number() > era.routing().newestNumber());
    }

    /** By the ids that a restored ledger's heads and the turns name. */
    private static Map<String, Build> buildsOfHeads(RestorePoint point) {
        Map<String, Build> old = point.jobs().keptBuilds();
        List<Era> eras = point.start().history().eras();
        Map<String, Build> kept = new TreeMap<>();
        for (JobVersion version : point.jobs().versions()) {
            old.keySet().stream()
                    .filter(id -> id.startsWith(Build.lastId(version.name())))
                    .forEach(id -> kept.computeIfAbsent(id, old::get));
        }
        point.turns().forEach(turn -> kept.put(Turn.keptId(turn.build()), point.buildOf(turn)));
        for (Era era : eras) {
            boolean own = era.equals(eras.get(eras.size() - 1));
            era.heads()
                    .forEach(head -> kept.computeIfAbsent(
                            era.afterRestore(head).build(), id -> old.get(own ? head.build() : id)));
        }
        return kept;
    }
}

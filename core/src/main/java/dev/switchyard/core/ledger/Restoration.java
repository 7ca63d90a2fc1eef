package dev.switchyard.core.ledger;

import dev.switchyard.core.backup.BackupParser;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.BackupRecord.End;
import dev.switchyard.core.backup.BackupRecord.Sealed;
import dev.switchyard.core.backup.BackupRecord.Start;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.EraBuilds;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.Loss;
import dev.switchyard.core.backup.RestoreProgress;
import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.backup.UnrecordedHolds;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.RevisionBook;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a ledger inherits from an earlier cluster. One that was founded to await a restore says nothing about any window
 * until then: the old cluster may still be running, and a sealed reply cannot be taken back.
 */
final class Restoration {

    private static final int NOTHING_LOST = 1;
    private static final int DATED = 2;
    private static final int WITH_HEIR = 4;
    private static final int WITH_LOSSES = 8;

    private final Settings settings;
    private final Progress progress;
    private final Losses losses;

    private final boolean wanted;
    private boolean ownPositions;
    private BackupParser parser = new BackupParser();
    private String backup = "";
    private boolean nothingLost;
    /** No event with a later time is in the backup, unless the logs have its identity. */
    private long newestEventS = Long.MAX_VALUE;

    /** The log time at which the restore began; 0 if a release up to 0.4 began it. */
    private long begunS;

    /** As in {@link EraBuilds}. */
    private @Nullable String heir;

    private @Nullable String refusal;

    Restoration(Settings settings, Progress progress, boolean wanted) {
        this.settings = settings;
        this.progress = progress;
        this.wanted = wanted;
        losses = new Losses(settings);
    }

    boolean isAwaited() {
        return wanted && !parser.hasEnded();
    }

    /** The earlier clusters, oldest first. */
    List<Era> eras() {
        Start start = parser.start();
        if (start == null || isAwaited()) {
            return List.of();
        }
        List<Era> eras = new ArrayList<>(start.history().eras());
        Era last =
                start.history().newest().of(start.clusterId(), start.history().foundedS());
        EraBuilds builds = last.builds();
        if (builds != null && heir != null) {
            last = last.with(builds.withHeir(heir));
        }
        eras.set(eras.size() - 1, parser.isFromArchive() && isAtSecondVersion() ? last.restoredAt(begunS) : last);
        eras.replaceAll(era -> era.until(takenThroughS()));
        return eras;
    }

    /** Only windows that were due to seal by then come from the backup. After an archive's, this cluster's first tick is in the past. */
    private long takenThroughS() {
        return parser.isFromArchive() ? begunS : progress.firstTickS();
    }

    /** Whether the window keeps the rows that a backup has, although its events are lived through again. */
    boolean keepsRowsOf(Window window) {
        Start start = parser.start();
        return start != null
                && parser.isFromArchive()
                && Era.thatSealed(window, start.history().eras(), settings) != null;
    }

    /** Whether, besides, nothing is computed or compared for it again. A restore by release 0.5 did both. */
    boolean isSettled(Window window) {
        Start start = parser.start();
        return start != null && start.history().newest().archivedThroughS() != null && keepsRowsOf(window);
    }

    Sealing withSettled(Sealing own) {
        Start start = parser.start();
        Era lost = start == null ? null : start.history().newest();
        return lost == null || lost.archivedThroughS() == null ? own : own.after(lost.committedS(), lost.holds());
    }

    /** What to add to the versions of a window that a lost cluster may have shown unsealed, so that none goes back. */
    long earlierVersionsOf(Window window) {
        Start start = parser.start();
        List<Era> eras = start == null ? List.of() : start.history().eras();
        long versions = 0;
        for (int i = 0; i < eras.size() && !eras.get(i).hadSealed(window, settings); i++) {
            if (eras.get(i).handsOnEventsOf(window) && settings.closesAtS(window) <= restoredAtS(eras, i)) {
                versions = Losses.VERSIONS_A_CLUSTER * (i + 1);
            }
        }
        return versions + losses.earlierVersionsOf(window, inherited(), progress.routing());
    }

    private @Nullable History inherited() {
        Start start = parser.start();
        return start == null ? null : start.history();
    }

    /** Of all eras, oldest first. */
    List<Loss> losses() {
        return losses.withThoseOf(inherited());
    }

    /**
     * Notes that all so far was a lost cluster's.
     *
     * @param position of the newest change of a window
     */
    void resume(Resumption resumption, long position, RevisionBook revisions) {
        losses.add(new Loss(
                eras().size(),
                resumption.getLostClusterId(),
                resumption.getArchivedThroughS(),
                Math.max(resumption.getRestoredAtS(), losses.restoredAtS() + 1),
                progress.timeS(),
                progress.sealedS(),
                new TreeMap<>(progress.holds()),
                leastPosition(),
                position,
                revisions.numberedThrough(),
                Head.newestNumber(revisions.heads())));
    }

    /** Release 0.5 recorded it only for the last restore. No other can have begun after its own cluster's end. */
    private long restoredAtS(List<Era> eras, int lost) {
        if (lost == eras.size() - 1) {
            return begunS;
        }
        return isAtSecondVersion()
                ? Objects.requireNonNullElse(
                        eras.get(lost).restoredAtS(), eras.get(lost + 1).timeS())
                : Long.MIN_VALUE;
    }

    private boolean isAtSecondVersion() {
        return progress.routing().clusterVersion() >= ClusterVersion.SECOND;
    }

    /** Null unless the window was restored. */
    @Nullable
    Era eraOf(Window window) {
        return Era.thatSealed(window, eras(), settings);
    }

    long completeFromS() {
        if (!wanted) {
            return Long.MIN_VALUE;
        }
        return (nothingLost || parser.isFromArchive()) && !isAwaited()
                ? eras().get(eras().size() - 1).completeFromS()
                : acceptableThroughS() + 1;
    }

    /** An earlier cluster that ran until the restore began can have accepted events up to max-future later. */
    private long acceptableThroughS() {
        return Math.max(begunS, progress.firstTickS()) + settings.maxFutureS();
    }

    Origin origin(Window window) {
        Era era = eraOf(window);
        if (!isAwaited() && window.startS() < (era == null ? completeFromS() : era.completeFromS())) {
            return Origin.INCOMPLETE;
        }
        boolean eventsAreHere = era == null
                || eras().stream()
                        .dropWhile(older -> !older.equals(era))
                        .allMatch(each -> each.handsOnEventsOf(window));
        return eventsAreHere ? Origin.OWN : Origin.RESTORED;
    }

    /** The windows of one size that lie in an incomplete one of the largest, from that time on. */
    Stream<WindowRun> partsOfIncomplete(long sizeS, long fromS) {
        List<Era> eras = eras();
        Stream.Builder<WindowRun> parts = Stream.builder();
        for (int i = 0; i < eras.size(); i++) {
            Era era = eras.get(i);
            long nextFromS = i + 1 < eras.size() ? eras.get(i + 1).completeFromS() : completeFromS();
            if (nextFromS != era.completeFromS() && sizeS < settings.largestS()) {
                long firstS = firstUnsealedS(settings.largestS(), Math.min(era.timeS(), era.sealedThroughS()));
                long untilS =
                        Window.containing(settings.largestS(), nextFromS - 1).endS();
                parts.add(new WindowRun(sizeS, Math.max(firstS, fromS), untilS));
            }
        }
        return parts.build();
    }

    long inheritedPosition() {
        return parser.adjustedThrough();
    }

    /** The old cluster's feed went on after the backup, and a reader that followed it must miss nothing of this one. */
    long leastPosition() {
        if (losses.restoredAtS() > 0) {
            return FeedPositions.afterRestoreAt(losses.restoredAtS());
        }
        if (wanted) {
            return FeedPositions.afterRestoreAt(takenThroughS());
        }
        return ownPositions && progress.firstTickS() > 0 ? FeedPositions.afterFoundingAt(progress.firstTickS()) : 0;
    }

    void useOwnPositions() {
        ownPositions = true;
    }

    /** Whether neither this cluster, whose feed ends at {@code newest}, nor one that it is restored from can have given it out. */
    boolean isForeign(long position, long newest) {
        boolean belowOwn = position > 0 && position < leastPosition();
        return !isAwaited()
                && (position > Math.max(newest, leastPosition())
                        || (belowOwn
                                && !FeedPositions.mayBeOf(eras(), position)
                                && losses().stream().noneMatch(loss -> FeedPositions.mayBeOf(loss, position))));
    }

    /** Whether a cluster gave it to an adjustment that its archive lacks. That is billed again, so its reader would have it twice. */
    boolean isLostAdjustment(long position) {
        if (losses().stream().anyMatch(loss -> FeedPositions.isLostAdjustment(loss, position))) {
            return true;
        }
        List<Era> eras = eras();
        long inherited = inheritedPosition();
        for (int i = eras.size() - 1; i >= 0; i--) {
            if (position > inherited) {
                Long restoredAtS = eras.get(i).restoredAtS();
                return eras.get(i).archivedThroughS() != null
                        && restoredAtS != null
                        && position < FeedPositions.afterRestoreAt(restoredAtS);
            }
            Era.Corrections made = eras.get(i).corrections();
            inherited = made == null ? 0 : made.inheritedPosition();
        }
        return false;
    }

    void take(RestoreSlice slice, SealedHistory archive, RevisionBook revisions) {
        refusal = objection(slice);
        if (refusal != null || progress.timeS() == 0) { // The first tick is on its way, and the slice is offered again.
            return;
        }
        if (parser.start() == null && slice.offset() == 0) {
            parser = new BackupParser();
            backup = slice.backup();
            nothingLost = slice.nothingLost();
            newestEventS = Long.MAX_VALUE;
        }
        if (slice.backup().equals(backup) && slice.offset() == parser.offset() && !parser.hasEnded()) {
            try {
                parser.feed(slice.bytes(), record -> store(record, slice, archive, revisions));
            } catch (MalformedException e) {
                refusal = e.getMessage();
            }
            if (parser.hasEnded()) {
                heir = slice.heir();
                progress.routing().epochs().forEach(epoch -> doubtEarlierClusters(epoch.order(), archive, revisions));
            }
        }
    }

    /** If the order is for a build that was caught, the same code may have lost additions in any of them. */
    void doubtEarlierClusters(@Nullable LedgerOrder order, SealedHistory archive, RevisionBook revisions) {
        String code = order == null ? null : order.code();
        if (code != null && !progress.group().isLedgerShard()) {
            new EarlierAdditions(
                            eras(),
                            revisions.adjustments().through(inheritedPosition()),
                            revisions.heads(),
                            archive::headersAfter,
                            settings)
                    .flawsOf(code).stream()
                            .filter(flaw -> !revisions.unfinished().flaws().contains(flaw))
                            .forEach(flaw -> revisions.take(new Revise.GiveUp(flaw)));
        }
    }

    private @Nullable String objection(RestoreSlice slice) {
        if (!wanted) {
            return "this cluster was founded without --await-restore, so it may have answered for those windows already";
        }
        boolean same = slice.backup().equals(backup);
        if (!same && (parser.start() != null || slice.offset() > 0)) {
            return "this cluster " + (isAwaited() ? "has begun to restore" : "was restored from")
                    + " another backup, with the SHA-256 " + backup;
        }
        return parser.start() != null && slice.nothingLost() != nothingLost
                ? "the restore of this backup began " + (nothingLost ? "with" : "without") + " --nothing-lost"
                : null;
    }

    /** Of a backup from after a jump of the clocks, only what real time had sealed by this cluster's founding is taken. */
    private void store(BackupRecord record, RestoreSlice slice, SealedHistory archive, RevisionBook revisions) {
        noteEvents(record);
        if (record instanceof Start start) {
            check(start, slice.clocksJumped());
            if (slice.isDated() && UnrecordedHolds.areMissingFrom(start)) {
                throw new MalformedException("release 0.3 took this backup during a recompute, and did not record which"
                        + " windows that held; `switchyard restore` works that out before it sends the file");
            }
            begunS = slice.isDated() ? Math.max(slice.sentS(), progress.timeS()) : 0;
            Long archivedThroughS = start.history().newest().archivedThroughS();
            if (archivedThroughS != null) {
                takeOver(start.history(), archivedThroughS, revisions);
            }
            if (nothingLost && slice.needsProof()) {
                requireProof(start);
                newestEventS = start.history().newest().completeFromS();
            }
        } else if (record instanceof Sealed sealed
                && settings.sealsAtS(sealed.header().window()) <= takenThroughS()) {
            SortedMap<Integer, Bytes> own = sealed.byBucket();
            own.keySet().removeIf(bucket -> !progress.holds(bucket));
            archive.put(sealed, own);
        } else if (record instanceof BackupRecord.Adjusted adjusted
                && !progress.group().isLedgerShard()
                && !isLeftOut(adjusted.block().window(), slice)) {
            revisions.restore(adjusted.block());
        } else if (record instanceof End end) {
            if (nothingLost && end.leavesLate() && slice.isDated() && !slice.dropLate()) {
                throw new MalformedException("--nothing-lost cannot be true: the old cluster's late list had unbilled"
                        + " events, or could not be read; send the rest with drop_late=true to give them up");
            }
            if (!parser.isFromArchive()
                    && isAtSecondVersion()
                    && progress.routing().neverOpened()) {
                requireSameLevels(
                        Objects.requireNonNull(parser.start()).history()); // A patch may have changed them since.
            }
            end.keptFromS()
                    .forEach((sizeS, startS) -> archive.dropBefore(
                            new Window(sizeS, Math.min(startS, firstUnsealedS(sizeS, takenThroughS()))), end.spared()));
            Start start = parser.start();
            if (start != null && !progress.group().isLedgerShard()) {
                Era lost = start.history().newest();
                revisions.restore(
                        start.inherited(),
                        lost.archivedThroughS() == null ? Long.MAX_VALUE : Objects.requireNonNull(lost.relivedFromS()));
                start.marks().forEach(revisions::restore);
            }
            if (nothingLost && start != null && Boolean.TRUE.equals(start.closed())) {
                // Closing falls inside a window with rows, and only identities tell its held events from its counted
                // ones.
                newestEventS = Math.min(newestEventS, slice.forgottenThroughS());
            }
            if (parser.isFromArchive()) {
                newestEventS = slice.forgottenThroughS();
            }
            if (start != null) {
                doubt(start, revisions);
            }
            // However old the file is, its windows get a whole retention here.
            archive.sealingTimes.restart(progress.timeS());
        }
    }

    /** The backfills that the backup has as adjustments are logged before the archive's last tick, and all others at it. */
    private void takeOver(History history, long archivedThroughS, RevisionBook revisions) {
        progress.excuse(window -> Era.thatSealed(window, history.eras(), settings) != null);
        if (!progress.group().isLedgerShard()) {
            revisions.passBackfillsThrough(Backfill.serial(archivedThroughS, 0));
        }
    }

    private void doubt(Start start, RevisionBook revisions) {
        if (!isAtSecondVersion() || progress.group().isLedgerShard()) {
            return;
        }
        if (parser.isFromArchive()) {
            Long forgetsForS = start.forgetsForS();
            if (forgetsForS != null) {
                revisions.take(new Revise.GiveUp(
                        Flaw.ofResends(start.history().newest().timeS(), resendsUntilS(forgetsForS), settings)));
            }
            return;
        }
        long untilS = resendsUntilS(start.retention().rememberS());
        if (nothingLost) {
            if (start.predatesClosing()) {
                // What senders held during the move can bear any time after the file's last event.
                long fromS = Math.max(inheritedThroughS() + 1, Long.MIN_VALUE / EventFormat.NANOS_PER_SECOND);
                revisions.take(new Revise.GiveUp(Flaw.ofResends(fromS, untilS, settings)));
            }
            return;
        }
        long backedUpS = Math.min(start.history().newest().timeS(), takenThroughS());
        // A last backup's identities are not enough, since its cluster may have reopened.
        Flaw.ofRestore(backedUpS, acceptableThroughS() + 1, untilS, settings)
                .forEach(flaw -> revisions.take(new Revise.GiveUp(flaw)));
        if (start.mayHideBackfills()) {
            revisions.take(new Revise.GiveUp(Flaw.ofUnlistedBackfills(backedUpS, settings)));
        }
    }

    /** The old cluster would have known a resend with an earlier time. */
    private long resendsUntilS(long rememberS) {
        return acceptableThroughS() + rememberS + settings.maxFutureS();
    }

    /** The events of a window that a jump sealed too soon are sent again, so its adjustments must go with its rows. */
    private boolean isLeftOut(Window window, RestoreSlice slice) {
        return slice.clocksJumped()
                && settings.sealsAtS(window) > takenThroughS()
                && progress.routing().clusterVersion() >= ClusterVersion.SECOND;
    }

    private void noteEvents(BackupRecord record) {
        if (record instanceof Sealed sealed && !sealed.blocks().isEmpty()) {
            noteEvents(sealed.header().window(), false);
        } else if (record instanceof BackupRecord.Adjusted adjusted) {
            noteEvents(adjusted.block().window(), adjusted.block().restated());
        } else if (record instanceof End end) {
            // Windows that have expired may have had any.
            newestEventS = Math.max(newestEventS, end.keptFromS().getOrDefault(settings.smallestS(), Long.MIN_VALUE));
        }
    }

    /** A large window has only the events of its smallest ones, unless another build may have computed it. */
    private void noteEvents(Window window, boolean restated) {
        if (window.endS() - 1 > newestEventS
                && (window.sizeS() == settings.smallestS() || restated || mayHaveOtherBuild(window))) {
            newestEventS = window.endS() - 1;
        }
    }

    private boolean mayHaveOtherBuild(Window window) {
        return Objects.requireNonNull(parser.start()).history().eras().stream()
                .map(Era::routing)
                .anyMatch(routing -> routing.epochs().stream().anyMatch(epoch -> changes(epoch, window, routing)));
    }

    /** Whether the epoch began inside the window, or later replaced its rows before it had sealed. */
    private boolean changes(Epoch epoch, Window window, Routing routing) {
        if (epoch.effectiveFromS() < window.endS()) {
            // Release 0.5 takes every order for a change.
            boolean harmless = routing.leavesJobsAlone(epoch) && (epoch.order() == null || isAtSecondVersion());
            return epoch.effectiveFromS() > window.startS() && !harmless;
        }
        LedgerOrder order = epoch.order();
        return order != null
                && order.kind() == LedgerOrder.Kind.REPLACE
                && !order.foundSealed(window, routing, settings);
    }

    /** An event with a later time has not counted in any earlier cluster, or its identity is here. */
    long inheritedThroughS() {
        return Math.min(newestEventS, acceptableThroughS());
    }

    private long firstUnsealedS(long sizeS, long timeS) {
        return Window.containing(sizeS, timeS - Math.max(settings.latenessS(), settings.graceS()))
                .startS();
    }

    private void check(Start start, boolean clocksJumped) {
        String objection = start.objectionTo(settings);
        if (objection != null) {
            throw new MalformedException(objection);
        }
        History history = start.history();
        if (history.newest().relivedFromS() != null) {
            return;
        }
        requireSameLevels(history);
        // Else this cluster could have accepted an event for a window that the backup holds as sealed.
        if ((!clocksJumped && history.eras().stream().anyMatch(era -> era.timeS() > progress.firstTickS()))
                || Math.max(history.position(), start.adjustedThrough()) >= leastPosition()) {
            throw new MalformedException("the backup was taken at "
                    + Instant.ofEpochSecond(history.newest().timeS())
                    + ", after this cluster was founded; found a new one");
        }
        if (nothingLost && clocksJumped) {
            throw new MalformedException(
                    "--nothing-lost cannot be true: the old cluster's clocks had jumped, and it sealed windows too soon");
        }
        if (nothingLost && history.unsealed() > 0) {
            throw new MalformedException("--nothing-lost cannot be true: " + history.unsealed()
                    + " windows had events but were not sealed when the backup was taken");
        }
    }

    private void requireSameLevels(History history) {
        Routing own = progress.routing();
        List<LevelMeters> present = own.levels().stream()
                .flatMap(build -> own.newestLevelsOf(build.version()).stream())
                .toList();
        Optional<String> conflict =
                LevelMeters.conflict(history.newest().routing().levelsOfOwners(), present);
        if (conflict.isPresent()) {
            throw new MalformedException("in the backup, " + conflict.get()
                    + "; patch it, or found a cluster with the old one's --meters or --jar");
        }
    }

    private void requireProof(Start start) {
        Integer logsAhead = start.logsAhead();
        if (logsAhead == null) {
            throw new MalformedException("--nothing-lost needs proof that the backup holds every accepted event,"
                    + " and the release that took this one recorded none; upgrade the old cluster and back it up again,"
                    + " or restore without --nothing-lost");
        }
        if (Boolean.FALSE.equals(start.closed())) {
            throw new MalformedException(
                    "--nothing-lost needs a backup that closed the old cluster, which could otherwise"
                            + " have accepted events since; take one with `backup --close`, or restore without --nothing-lost");
        }
        if (start.closed() != null && isAtSecondVersion() && !progress.routing().neverOpened()) {
            throw new MalformedException(
                    "--nothing-lost cannot be true: this cluster was opened before it had the old one's"
                            + " identities, so a resend may have counted twice; restore without --nothing-lost");
        }
        if (logsAhead > 0) {
            throw new MalformedException("--nothing-lost cannot be true: when the backup was taken, " + logsAhead
                    + " logs had events or backfills that were not in it yet, or did not answer");
        }
        if (start.unfinished().any()) {
            throw new MalformedException(
                    "--nothing-lost cannot be true: when the backup was taken, restating had not finished for "
                            + start.unfinished().describe());
        }
    }

    RestoreProgress report() {
        return new RestoreProgress(
                parser.hasEnded(), parser.offset(), parser.windows(), completeFromS(), progress.firstTickS(), refusal);
    }

    void write(Encoder out) {
        parser.write(out.putString(backup)
                .putByte((nothingLost ? NOTHING_LOST : 0)
                        | (begunS == 0 ? 0 : DATED)
                        | (heir == null ? 0 : WITH_HEIR)
                        | (losses.own().isEmpty() ? 0 : WITH_LOSSES))
                .putFixed(newestEventS));
        if (begunS != 0) {
            out.putVarint(begunS);
        }
        if (heir != null) {
            out.putString(heir);
        }
        if (!losses.own().isEmpty()) {
            losses.write(out);
        }
    }

    /** @param old whether a release up to 0.3 wrote it */
    void read(Decoder in, boolean old) {
        backup = in.getString();
        int flags = in.getByte();
        nothingLost = (flags & NOTHING_LOST) != 0;
        newestEventS = old ? Long.MAX_VALUE : in.getFixed();
        parser = BackupParser.read(in);
        begunS = (flags & DATED) == 0 ? 0 : in.getVarint();
        heir = (flags & WITH_HEIR) == 0 ? null : in.getString();
        if ((flags & WITH_LOSSES) != 0) {
            losses.read(in);
        }
    }
}

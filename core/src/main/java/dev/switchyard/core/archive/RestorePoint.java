package dev.switchyard.core.archive;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.KeptWindows;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The last log time for which an archive is whole, and what a restore takes from it. Windows that start before {@link #relivedFromS}
 * come as a backup. The new cluster lives through the later ones again, from their events.
 */
public final class RestorePoint {
    private static final int PAGES_AHEAD = 16;

    private final ObjectStore store;
    private final ArchiveOwner owner;
    private final ReadAhead readAhead;
    private final ArchivedHistory archive;
    /** The newest cut has the operator's last commands, and an older one the history that the logs bear out. */
    private final ClusterCut newest;

    private final ArchivedHistory.Stored backup;
    private final Map<Integer, SegmentHeader> logs = new TreeMap<>();
    private final long throughS;
    /** It is a part of the backup, so a restore cannot go on with another than it began with. */
    private final Retention retention;

    /**
     * @param latestS for a restore that has begun, its {@link #throughS}
     * @param mostRememberS older identities are left behind, even if the lost cluster had them
     */
    public RestorePoint(ObjectStore store, ReadAhead readAhead, long latestS, long mostRememberS) {
        ArchiveOwner found = ArchiveOwner.of(store);
        if (found == null) {
            throw ArchiveException.lasting("there is no archive in " + store.locate(""));
        }
        this.store = store;
        this.readAhead = readAhead;
        owner = found;
        archive = new ArchivedHistory(store, owner);
        Supplier<ArchiveException> tooYoung = () -> ArchiveException.lasting(
                store.locate("") + " never came to hold its cluster's history and all its logs");
        newest = archive.cut(archive.cuts.newest().orElseThrow(tooYoung)).cut();
        Retention old = newest.start().retention();
        retention = new Retention(old.logS(), old.windowsS(), Math.min(old.rememberS(), mostRememberS));
        long wholeS = Math.min(latestS, newest.timeline().timeS());
        long[] bornS = newest.timeline().routing().bornS(newest.start().settings());
        for (int log = 0; log < bornS.length; log++) {
            SegmentHeader last = new ArchivedLog(store, owner, log).newest();
            wholeS = Math.min(wholeS, last == null ? bornS[log] : last.throughS());
            if (last != null) {
                logs.put(log, last);
            }
        }
        throughS = wholeS;
        backup = archive.cut(archive.newestCutFor(throughS).orElseThrow(tooYoung));
        if (wholeFromS() > firstTickS()) {
            throw ArchiveException.lasting(
                    "the windows from %s on were not sealed, and %s has only the events from %s on"
                            .formatted(
                                    Instant.ofEpochSecond(relivedFromS()),
                                    store.locate(""),
                                    WantedEvents.firstWholeTime(wholeFromS(), settings())));
        }
    }

    /** It has every event that was accepted before this log time. */
    public long throughS() {
        return throughS;
    }

    /** Where the logs lie that end long before the cluster did. They were behind, or their last segments have been deleted. */
    public List<String> logsThatEndEarly() {
        return logs.entrySet().stream()
                .filter(log -> log.getValue().throughS() < timeline().timeS() - 2 * LogArchiver.SEGMENT_S)
                .map(log -> store.locate(ArchivedLog.prefixOf(log.getKey())))
                .toList();
    }

    public Settings settings() {
        return newest.start().settings();
    }

    public Timeline timeline() {
        return newest.timeline();
    }

    public Jobs jobs() {
        return newest.jobs();
    }

    public Bytes jar(String sha256) {
        return archive.jar(sha256);
    }

    /** The start of the first window of the largest size that may not have sealed. */
    public long relivedFromS() {
        long sealedS = backup.cut().start().history().newest().sealedThroughS();
        long delayS = Math.max(settings().latenessS(), settings().graceS());
        return Window.containing(settings().largestS(), Math.max(sealedS, owner.foundedS()) - delayS)
                .startS();
    }

    /** No event of such a window was logged before this tick. */
    public long firstTickS() {
        return timeline().tickFromS(relivedFromS() - settings().maxFutureS() - 1);
    }

    private long wholeFromS() {
        return logs.values().stream().mapToLong(SegmentHeader::wholeFromS).max().orElse(0);
    }

    /** The identities that were logged from then on come along: those that were promised, and enough to bill the backfills that were waiting. */
    public long identitiesFromS() {
        long rememberS = Math.max(retention.rememberS(), settings().latenessS());
        long waitingS = logs.entrySet().stream()
                .flatMap(log -> log.getValue().backfills().stream()
                        .filter(span -> span.lastLoggedS()
                                >= Backfill.timeOfSerialS(recorded(log.getKey()).wholeThrough())))
                .mapToLong(BackfillSpan::earliestS)
                .reduce(Math.min(relivedFromS(), servedBeforeS(rememberS)), Math::min);
        return Math.max(wholeFromS(), waitingS - settings().maxFutureS() - 2);
    }

    /** Outages do not count toward the time for which identities are remembered. */
    private long servedBeforeS(long spanS) {
        List<Timeline.Run> runs = timeline().until(throughS).runs();
        long leftS = spanS;
        for (int i = runs.size() - 1; i >= 0; i--) {
            Timeline.Run run = runs.get(i);
            if (run.lastS() - run.firstS() >= leftS) {
                return run.lastS() - leftS;
            }
            leftS -= run.lastS() - run.firstS();
        }
        return 0;
    }

    /** No event that has counted, and whose identity is left behind, has a later time. */
    public long forgottenThroughS() {
        long fromS = identitiesFromS();
        return Math.max(
                Math.max(
                        backup.cut().inheritedThroughS(),
                        RelivedControl.ownersUnknownThroughS(timeline().routing(), settings())),
                fromS <= owner.foundedS() ? 0 : fromS + settings().maxFutureS());
    }

    /** The log's backfills that the backup has as adjustments, apart from those of windows that are lived through again. */
    public BackfillCursor recorded(int log) {
        List<BackfillCursor> cursors = backup.cut().recorded();
        return log < cursors.size() ? cursors.get(log) : BackfillCursor.START;
    }

    /** By log, all that was logged from one time through another. */
    public Map<Integer, SegmentScan> scans(long firstS, long lastS) {
        Map<Integer, SegmentScan> scans = new TreeMap<>();
        logs.forEach((log, last) -> scans.put(
                log, SegmentScan.ofLogTimes(new ArchivedLog(store, owner, log), last, readAhead, firstS, lastS)));
        return scans;
    }

    /** By log, the backfills among the identities that come along. */
    public Map<Integer, SegmentScan> backfillScans() {
        WantedEvents backfills =
                new WantedEvents(BucketSet.NONE, Long.MIN_VALUE, Long.MAX_VALUE, identitiesFromS(), Long.MIN_VALUE);
        Map<Integer, SegmentScan> scans = new TreeMap<>();
        logs.forEach((log, last) ->
                scans.put(log, SegmentScan.of(new ArchivedLog(store, owner, log), last, readAhead, backfills)));
        return scans;
    }

    /** The backup's first record. */
    public BackupRecord.Start start() {
        BackupRecord.Start old = backup.cut().start();
        History history = old.history();
        long fromS = relivedFromS();
        Unfinished unfinished = new Unfinished(
                old.unfinished().orders().stream()
                        .filter(order -> order.target().fromS() < fromS || order.state() == Order.State.INHERITED)
                        .toList(),
                old.unfinished().flaws(),
                old.unfinished().confirmed());
        return new BackupRecord.Start(
                old.clusterId(),
                old.settings(),
                retention,
                history.relivedFrom(fromS),
                old.adjustedThrough(),
                0,
                unfinished);
    }

    public KeptWindows kept() {
        return backup.kept();
    }

    /** Whether the new cluster makes the adjustment again, or in the case of a restatement must be told to. */
    public boolean isRelived(AdjustmentBlock block) {
        Era.Corrections corrections = backup.cut().start().history().newest().corrections();
        return block.window().startS() >= relivedFromS()
                && block.position() > Objects.requireNonNull(corrections).inheritedPosition();
    }

    /** The backup's windows and adjustments, those that have expired since included. */
    public void forEachRecord(Consumer<BackupRecord> visitor) {
        BackupRecord.Start start = backup.cut().start();
        Deque<Supplier<HistoryPage>> ahead = new ArrayDeque<>();
        for (long page = 0; page < backup.pages(); page++) {
            while (ahead.size() < PAGES_AHEAD && page + ahead.size() < backup.pages()) {
                long number = page + ahead.size();
                ahead.add(readAhead.start(() -> archive.page(number)));
            }
            for (String name : ahead.remove().get().frames()) {
                BackupFormat.readFrames(archive.frames.get(name)).stream()
                        .filter(record -> record instanceof BackupRecord.Adjusted adjusted
                                ? adjusted.block().lastPosition() <= start.adjustedThrough()
                                : ((BackupRecord.Sealed) record).header().position()
                                        <= start.history().position())
                        .forEach(visitor);
            }
        }
    }
}

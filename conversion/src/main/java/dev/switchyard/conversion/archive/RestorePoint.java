package dev.switchyard.conversion.archive;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ArchivedLog;
import dev.switchyard.core.archive.BackfillSpan;
import dev.switchyard.core.archive.LogArchiver;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.archive.ReadAhead;
import dev.switchyard.core.archive.Segment;
import dev.switchyard.core.archive.SegmentHeader;
import dev.switchyard.core.archive.SegmentScan;
import dev.switchyard.core.archive.WantedEvents;
import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.KeptWindows;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Turn;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** Of all logs, the earliest time whose identities were promised. One may have been down while control was not. */
    private final long rememberedFromS;
    /** It is a part of the backup, so a restore cannot go on with another than it began with. */
    private final Retention retention;

    private final long relivedFromS;
    private final RelivedMends mends;
    private final BuildTurns buildTurns;

    /** Null if the patches in the unsealed windows cannot be repeated. */
    private final @Nullable List<Turn> turns;

    /** For a cluster with the logs that the lost one was founded with. */
    public RestorePoint(ObjectStore store, ReadAhead readAhead, long latestS, long mostRememberS) {
        this(store, readAhead, latestS, mostRememberS, null);
    }

    /**
     * @param latestS for a restore that has begun, its {@link #throughS}
     * @param mostRememberS older identities are left behind, even if the lost cluster had them
     * @param fresh the new cluster's
     */
    public RestorePoint(
            ObjectStore store, ReadAhead readAhead, long latestS, long mostRememberS, @Nullable Partitioner fresh) {
        this(store, ArchiveOwner.of(store), readAhead, latestS, mostRememberS, fresh);
        if (wholeFromS() > firstTickS()) {
            throw ArchiveException.lasting(
                    "the windows from %s on were not sealed, and %s has only the events from %s on"
                            .formatted(
                                    Instant.ofEpochSecond(relivedFromS()),
                                    store.locate(""),
                                    WantedEvents.firstWholeTime(wholeFromS(), settings())));
        }
        long knownFromS = identitiesKnownFromS();
        if (knownFromS > servedBeforeS(retention.rememberS())) {
            long servedS = timeline().ticksBetween(knownFromS, throughS).stream()
                    .mapToLong(run -> run.lastS() - run.firstS())
                    .sum();
            throw ArchiveException.lasting(
                    ("%s has only the identities from %s on, so an older event would count again if it were resent with a new time;"
                                    + " to accept that, add --remember %ds")
                            .formatted(store.locate(""), Instant.ofEpochSecond(knownFromS), servedS));
        }
    }

    private long identitiesKnownFromS() {
        return logs.values().stream()
                .filter(log -> log.forgottenThroughS() == null)
                .mapToLong(SegmentHeader::wholeFromS)
                .max()
                .orElse(0);
    }

    /** Whether the operator's shorter span leaves identities behind that the lost cluster still had. */
    public boolean leavesIdentities() {
        return retention.rememberS() < rememberedS()
                && Math.max(identitiesFromS(), identitiesKnownFromS()) > owner.foundedS();
    }

    /** A restore would read nothing that was logged before this time. It is 0 while that cannot be known. */
    public static long neededFromS(ObjectStore store) {
        try {
            return new RestorePoint(store, ArchiveOwner.of(store), ReadAhead.NONE, Long.MAX_VALUE, Long.MAX_VALUE, null)
                    .identitiesFromS();
        } catch (ArchiveException e) {
            return 0;
        }
    }

    private RestorePoint(
            ObjectStore store,
            @Nullable ArchiveOwner found,
            ReadAhead readAhead,
            long latestS,
            long mostRememberS,
            @Nullable Partitioner fresh) {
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
        long byControlS = servedBeforeS(retention.rememberS());
        rememberedFromS = logs.entrySet().stream()
                .mapToLong(log -> new ArchivedLog(store, found, log.getKey())
                        .servedBeforeS(log.getValue(), retention.rememberS(), byControlS))
                .reduce(byControlS, Math::min);
        backup = archive.cut(archive.newestCutFor(throughS).orElseThrow(tooYoung));
        relivedFromS = firstUnfinishedS();
        mends = new RelivedMends(this, backup.cut());
        buildTurns = new BuildTurns(
                this,
                List.of(backup.cut(), newest),
                Objects.requireNonNullElse(fresh, settings().partitioner()));
        boolean recorded = newest.stints() != null
                && timeline().routing().at(relivedFromS()).clusterVersion() >= ClusterVersion.SECOND;
        turns = recorded ? buildTurns.turns().orElse(null) : null;
    }

    RelivedMends mends() {
        return mends;
    }

    List<Turn> turns() {
        return Objects.requireNonNullElse(turns, List.of());
    }

    Build buildOf(Turn turn) {
        return buildTurns.build(turn.build());
    }

    /** The patches that no turn repeats. */
    PatchedWindows patchedWindows() {
        return turns != null
                ? new PatchedWindows(this, Map.of())
                : PatchedWindows.of(
                        this,
                        buildTurns.patchedAtS(),
                        backup.cut().start().history().eras());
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

    /** The lost cluster's first tick. */
    long foundedS() {
        return owner.foundedS();
    }

    public Settings settings() {
        return newest.start().settings();
    }

    /** For how long the lost cluster remembered identities. */
    public long rememberedS() {
        return newest.start().retention().rememberS();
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

    /** The start of the first window of the largest size that may not have sealed, or whose mend was about to follow its seal. */
    public long relivedFromS() {
        return relivedFromS;
    }

    /** A guard's verdict is left out: it needs the base's rows of the sealed window, which no backup has. */
    private long firstUnfinishedS() {
        return backup.cut().start().unfinished().toMend().stream()
                .filter(order ->
                        order.state() == Order.State.AUTOMATIC && order.recompute() != null && !order.judgesOnly())
                .mapToLong(order -> Window.containing(
                                settings().largestS(), order.target().fromS())
                        .startS())
                .filter(startS -> wholeFromS() <= firstTickOf(startS))
                .reduce(
                        Sealing.firstUnsealedS(Math.max(era().sealedThroughS(), owner.foundedS()), settings()),
                        Math::min);
    }

    /** No event of such a window was logged before this tick. */
    public long firstTickS() {
        return firstTickOf(relivedFromS);
    }

    private long firstTickOf(long startS) {
        return timeline().tickFromS(startS - settings().maxFutureS() - 1);
    }

    private long wholeFromS() {
        return logs.values().stream().mapToLong(SegmentHeader::wholeFromS).max().orElse(0);
    }

    /** The identities that were logged from then on come along: those that were promised, and enough to bill the backfills that were waiting. */
    public long identitiesFromS() {
        long promisedS = Math.min(rememberedFromS, servedBeforeS(settings().latenessS()));
        long waitingS = logs.entrySet().stream()
                .flatMap(log -> log.getValue().backfills().stream()
                        .filter(span -> span.lastLoggedS()
                                >= Backfill.timeOfSerialS(recorded(log.getKey()).wholeThrough())))
                .mapToLong(BackfillSpan::earliestS)
                .reduce(Math.min(relivedFromS(), promisedS), Math::min);
        return Math.max(0, waitingS - settings().maxFutureS() - 2);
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
        return logs.values().stream()
                .mapToLong(log -> forgottenThroughS(log, fromS))
                .reduce(
                        Math.max(
                                backup.cut().inheritedThroughS(),
                                RelivedControl.ownersUnknownThroughS(timeline().routing(), settings())),
                        Math::max);
    }

    private long forgottenThroughS(SegmentHeader log, long wantedFromS) {
        Long beforeArchiveS = log.forgottenThroughS();
        if (beforeArchiveS != null && wantedFromS <= log.wholeFromS()) {
            return beforeArchiveS;
        }
        long fromS = Math.max(wantedFromS, log.wholeFromS());
        return fromS <= owner.foundedS() ? 0 : fromS + settings().maxFutureS();
    }

    /** The log's backfills that the backup has as adjustments. */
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

    /** By log, the backfills among the identities that come along, of that time and later. */
    Map<Integer, SegmentScan> backfillScans(long earliestS) {
        WantedEvents backfills =
                new WantedEvents(BucketSet.NONE, earliestS, Long.MAX_VALUE, identitiesFromS(), Long.MIN_VALUE);
        Map<Integer, SegmentScan> scans = new TreeMap<>();
        logs.forEach((log, last) ->
                scans.put(log, SegmentScan.of(new ArchivedLog(store, owner, log), last, readAhead, backfills)));
        return scans;
    }

    /** The backup's first record. */
    public BackupRecord.Start start() {
        BackupRecord.Start old = backup.cut().start();
        // The newest cut may know of a build that was caught since, and the backup may lack what has ended a flaw.
        List<Flaw> flaws = Stream.of(old, newest.start())
                .flatMap(each -> each.unfinished().flaws().stream())
                .distinct()
                .toList();

        List<Order> orders = Stream.concat(mends.orders().stream(), patchedWindows().orders().stream())
                .toList();
        Unfinished unfinished = new Unfinished(orders, flaws, old.unfinished().confirmed());
        return new BackupRecord.Start(
                old.clusterId(),
                old.settings(),
                retention,
                old.history().with(jobs()).relivedFrom(relivedFromS(), throughS),
                old.adjustedThrough(),
                0,
                unfinished,
                List.of(),
                0,
                null,
                leavesIdentities() ? rememberedS() : null,
                mends.marks());
    }

    public KeptWindows kept() {
        return backup.kept();
    }

    /** The lost cluster, as the backup found it. */
    Era era() {
        return backup.cut().start().history().newest();
    }

    /** Whether the backup has the window's rows. */
    boolean hasSealed(Window window) {
        return Era.thatSealed(window, backup.cut().start().history().eras(), settings()) != null;
    }

    /**
     * An empty block wherever a window that is lived through again has backfills. No history holds those that made no row, and a
     * recompute must find them too.
     */
    public List<AdjustmentBlock> placesOfBackfills() {
        Map<Window, BitSet> buckets = new TreeMap<>();
        long fromS = relivedFromS();
        for (SegmentScan scan : backfillScans(fromS).values()) {
            for (Segment segment = scan.next(); segment != null; segment = scan.next()) {
                segment.backfilled().stream()
                        .filter(block -> block.timeS() < throughS)
                        .forEach(block -> addPlaces(BlockReader.alone(block.item()), fromS, buckets));
            }
        }
        Routing routing = timeline().routing();
        List<AdjustmentBlock> places = new ArrayList<>();
        buckets.forEach((window, some) -> some.stream()
                .forEach(bucket -> places.add(AdjustmentBlock.empty(
                        window, bucket, routing.at(window.startS()).owner(bucket)))));
        return places;
    }

    private void addPlaces(BlockReader event, long fromS, Map<Window, BitSet> buckets) {
        while (event.next()) {
            long timeS = Math.floorDiv(event.timeNanos(), EventFormat.NANOS_PER_SECOND);
            for (long sizeS : timeS < fromS ? List.<Long>of() : settings().windowsS()) {
                buckets.computeIfAbsent(Window.containing(sizeS, timeS), first -> new BitSet())
                        .set(event.seriesNames().buckets()[event.series()]);
            }
        }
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

package dev.switchyard.conversion.archive;

import static dev.switchyard.core.partition.WrittenLog.FIRST_S;
import static dev.switchyard.core.partition.WrittenLog.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ArchivedLog;
import dev.switchyard.core.archive.LogArchiver;
import dev.switchyard.core.archive.MemoryStore;
import dev.switchyard.core.archive.ReadAhead;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.KeySeeds;
import dev.switchyard.core.partition.WrittenLog;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Recompute;
import dev.switchyard.core.revision.RecomputeMark;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RelivingTest {
    private static final ArchiveOwner OWNER = new ArchiveOwner("one", FIRST_S);
    private static final KeySeeds KEY = new KeySeeds(5, 6);

    private static final KeySeeds OLD_KEY = new KeySeeds(3, 4);

    private final MemoryStore store = new MemoryStore();
    private Retention retention = Retention.defaults(SETTINGS);
    private List<Head> heads = List.of();
    private Map<String, Build> keptBuilds = Map.of();
    private List<RecomputeMark> marks = List.of();
    private List<Epoch> laterEpochs = List.of();
    private boolean controlNeverStops;
    private long trimmedS;
    private int identityPages;

    /** Judges as real logs would, and keeps what comes first. */
    private static final class NewLogs implements Reliving.Logs {
        final Map<String, String> statuses = new HashMap<>();
        final Map<String, Long> loggedS = new HashMap<>();
        final Map<Integer, Long> positions = new HashMap<>();
        final SortedSet<Long> pages = new TreeSet<>();
        long timeS;
        long identities;
        long callsLeft = Long.MAX_VALUE;

        @Override
        public void feedTicksThrough(long throughS) {
            timeS = Math.max(timeS, throughS);
        }

        @Override
        public void send(int log, long atS, Bytes run) {
            assertThat(atS).isLessThanOrEqualTo(timeS);
            for (EventReader event = new EventReader(run); event.next(); ) {
                boolean tooEarly = event.timeS() > timeS + SETTINGS.maxFutureS();
                boolean tooLate = event.timeS() < timeS - SETTINGS.latenessS();
                loggedS.putIfAbsent(event.id(), timeS);
                statuses.putIfAbsent(event.id(), tooEarly ? "refused" : tooLate ? "adjusted" : "accepted");
            }
        }

        @Override
        public void remember(int log, long position, CarriedIdentities more) {
            identities += position > positions.getOrDefault(log, 0L) ? more.count() : 0;
            if (more.keys().contains(OLD_KEY)) {
                pages.add(more.latestS());
            }
            positions.merge(log, position, Math::max);
        }

        @Override
        public void await() {
            if (--callsLeft == 0) {
                throw ArchiveException.unreachable("interrupted");
            }
        }
    }

    private static NewLogs relivedWithInterruptions(RestorePoint point) {
        NewLogs logs = new NewLogs();
        logs.feedTicksThrough(point.firstTickS());

        Random random = new Random(1);
        for (boolean done = false; !done; ) {
            logs.callsLeft = 1L + random.nextInt(60);
            Reliving reliving = new Reliving(point, new Partitioner(3, 3, 1), KEY, logs);
            try {
                reliving.run(logs.timeS, reachedS -> {});
                reliving.sendBackfills();
                done = true;
            } catch (ArchiveException e) {
                assertThat(e).hasMessage("interrupted");
            }
        }
        return logs;
    }

    /** One tenant's backfills had been held up for 15 s when the recompute came. */
    @Test
    void aRecomputesMarkPartsTheSameBackfillsInOtherLogs() {
        WrittenLog log = WrittenLog.random(3, 200, 20);
        log.tick(LogArchiver.SEGMENT_S);
        List<WrittenLog.Sent> backfills = log.sent.stream()
                .filter(sent -> sent.status().equals("adjusted") && sent.timeS() >= FIRST_S + 30)
                .toList();
        WrittenLog.Sent held = backfills.get(backfills.size() / 2);
        long othersS = held.loggedS() + 15;
        BackfillCursor behind = new BackfillCursor(Backfill.serial(held.loggedS(), 0), 0, 0);
        BackfillCursor cursor = new BackfillCursor(
                Backfill.serial(othersS, 0), 0, 0, Map.of(Partitioner.bucket(held.tenant()), behind));
        marks = List.of(new RecomputeMark(new Recompute(3, "v1", "v1-b1", null), 0, List.of(cursor)));
        Build then = new Build("v1-b1", null, Map.of("scale", "3"));
        keptBuilds = Map.of(Build.mendingId("v1", 3), then);
        RestorePoint point = archive(log, FIRST_S + 30, log.timeS() - 2 * LogArchiver.SEGMENT_S);

        NewLogs logs = relivedWithInterruptions(point);

        RecomputeMark mark = point.start().marks().get(0);
        assertThat(backfills)
                .filteredOn(sent -> Backfill.serial(logs.loggedS.get(sent.id()), 1)
                        <= mark.cursorOf(0).serial())
                .isEqualTo(backfills.stream()
                        .filter(sent ->
                                sent.loggedS() < (sent.tenant().equals(held.tenant()) ? held.loggedS() : othersS))
                        .toList());
        assertThat(RelivedControl.of(point, "", 1).jobs().keptBuilds())
                .containsEntry(Build.mendingId("v1", mark.recompute().epoch()), then);
    }

    @ParameterizedTest
    @CsvSource({"AUTOMATIC, true", "OPEN, false"})
    void theEventsOfAWindowThatWasLostBetweenItsSealAndItsMendComeAlong(Order.State state, boolean comeAlong) {
        WrittenLog log = WrittenLog.random(3, 200, 20);
        log.tick(LogArchiver.SEGMENT_S);
        long recordedS = log.timeS() - 2 * LogArchiver.SEGMENT_S;
        long unsealedS = archive(log, log.timeS(), recordedS).relivedFromS();
        Window sealed = Window.containing(SETTINGS.largestS(), unsealedS - 1);
        Order mend = Order.ofRecompute(sealed, BucketSet.ALL, new Recompute(3, "v1", "v1-b1", null));

        RestorePoint point = addCut(1, log, log.timeS(), recordedS, new Unfinished(List.of(mend.in(state)), List.of()));

        assertThat(point.start().history().newest().handsOnEventsOf(sealed)).isEqualTo(comeAlong);
        NewLogs logs = relivedWithInterruptions(point);
        assertThat(log.sent)
                .filteredOn(sent ->
                        Window.containing(sealed.sizeS(), sent.timeS()).equals(sealed) && sent.loggedS() < recordedS)
                .isNotEmpty()
                .allMatch(sent -> logs.statuses.containsKey(sent.id()) == comeAlong);
    }

    /** In the last case, a version is stuck for 700 s. */
    @ParameterizedTest
    @ValueSource(ints = {5, 31, 700})
    void eachEventComesOnceAsItselfOrAsAnIdentityHoweverOftenItIsInterrupted(int unsealedS) {
        WrittenLog log = WrittenLog.random(unsealedS, unsealedS + 100, 20);
        log.tick(LogArchiver.SEGMENT_S);
        long recordedS = log.timeS() - unsealedS - 20;
        RestorePoint point = archive(log, log.timeS() - unsealedS, recordedS);
        NewLogs logs = relivedWithInterruptions(point);

        Map<String, String> relived = log.sent.stream()
                .filter(sent -> sent.timeS() >= point.relivedFromS()
                        || (sent.status().equals("adjusted") && sent.loggedS() >= recordedS))
                .collect(Collectors.toMap(WrittenLog.Sent::id, WrittenLog.Sent::status));
        assertThat(logs.statuses.equals(relived))
                .as("%d events came, for %d", logs.statuses.size(), relived.size())
                .isTrue();
        assertThat(log.sent)
                .filteredOn(sent -> relived.containsKey(sent.id()))
                .as("each is logged when it was, but a backfill that is still to be billed at the last tick")
                .allMatch(sent -> logs.loggedS.get(sent.id())
                        == (sent.status().equals("adjusted") && sent.loggedS() >= recordedS
                                ? point.throughS()
                                : sent.loggedS()));
        assertThat(logs.identities).isEqualTo(log.sent.size() - relived.size()).isPositive();
        assertThat(logs.timeS).isEqualTo(log.timeS());
    }

    @Test
    void noEventWhoseIdentityIsLeftBehindCanBeBackfilled() {
        WrittenLog log = WrittenLog.random(1, 300, 20);
        log.tick(LogArchiver.SEGMENT_S);
        archive(log, log.timeS(), log.timeS() - 1);
        RestorePoint point = new RestorePoint(store, ReadAhead.NONE, Long.MAX_VALUE, 100);
        NewLogs logs = new NewLogs();

        Reliving reliving = new Reliving(point, new Partitioner(3, 3, 1), KEY, logs);
        reliving.run(0, reachedS -> {});
        reliving.sendBackfills();

        List<WrittenLog.Sent> left =
                log.sent.subList(0, (int) (log.sent.size() - logs.identities - logs.statuses.size()));
        assertThat(left)
                .isNotEmpty()
                .allMatch(sent -> sent.timeS() <= point.forgottenThroughS() && sent.loggedS() < log.timeS() - 100);
    }

    @Test
    void anIdentityThatADuplicateRenewedComesWithThatTime() {
        WrittenLog log = WrittenLog.random(1, 50, 20);
        log.tick(40);
        long renewedS = log.timeS() + 10;
        log.renew(renewedS);
        log.renew(renewedS - 1);
        log.tick(1);
        log.renew(renewedS + 1);
        log.tick(LogArchiver.SEGMENT_S);
        NewLogs logs = new NewLogs();

        new Reliving(archive(log, log.timeS(), log.timeS() - 1), new Partitioner(1, 1, 1), KEY, logs)
                .run(0, reachedS -> {});

        assertThat(logs.pages).containsExactly(renewedS, renewedS + 1);
    }

    @Test
    void aHistoryWithBackfillsThatTheLogsLackIsNotRestored() {
        WrittenLog log = WrittenLog.random(1, 50, 20);
        log.tick(LogArchiver.SEGMENT_S);

        assertThatThrownBy(() -> archive(log, log.timeS(), log.timeS())).hasMessageContaining("never came to hold");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anArchiveThatBeginsWithinALogHasItsEarlierIdentitiesHoweverOftenTheStoreFails(int seed) {
        WrittenLog log = WrittenLog.random(seed, 200, 20);
        log.tick(LogArchiver.SEGMENT_S);
        trimmedS = FIRST_S + 100;
        identityPages = 5;
        OWNER.claim(store);
        Random random = new Random(seed);
        store.fails = () -> random.nextInt(6) == 0;
        for (boolean done = false; !done; ) {
            try {
                copy(log, Long.MAX_VALUE);
                done = true;
            } catch (ArchiveException e) {
                assertThat(e).hasMessage("down");
            }
        }
        store.fails = () -> false;
        RestorePoint point = archive(log, log.timeS(), log.timeS() - 1);
        NewLogs logs = new NewLogs();
        new Reliving(point, new Partitioner(1, 1, 1), KEY, logs).run(0, reachedS -> {});
        assertThat(logs.pages).containsExactly(0L, 1L, 2L, 3L, 4L);
        assertThat(point.forgottenThroughS()).isEqualTo(FIRST_S - 7);
    }

    @Test
    void oneThatLacksThemIsRefusedUntilTheOperatorNamesTheShorterSpan() {
        WrittenLog log = WrittenLog.random(1, 200, 20);
        log.tick(LogArchiver.SEGMENT_S);
        trimmedS = FIRST_S + 100;
        Throwable refusal = catchThrowable(() -> archive(log, log.timeS(), log.timeS() - 1));
        assertThat(refusal).hasMessageContainingAll("has only the identities", "--remember ");
        long namedS = Long.parseLong(refusal.getMessage().replaceAll(".*--remember (\\d+)s", "$1"));
        assertThat(new RestorePoint(store, ReadAhead.NONE, Long.MAX_VALUE, namedS).forgottenThroughS())
                .isGreaterThanOrEqualTo(log.state.checkpointFor(trimmedS).timeS() + SETTINGS.maxFutureS());
    }

    @Test
    void theEventsOfUnsealedWindowsDoNotExpire() {
        WrittenLog log = WrittenLog.random(1, 300, 20);
        log.tick(LogArchiver.SEGMENT_S);
        retention = new Retention(1, Map.of(), 1);
        RestorePoint before = archive(log, FIRST_S + 150, log.timeS() - 1);
        log.tick(LogArchiver.SEGMENT_S);
        copy(log, 40);
        assertThat(new ArchivedLog(store, OWNER, 0).newest().wholeFromS())
                .isBetween(FIRST_S + 100, before.firstTickS());
    }

    @Test
    void aFlawThatOnlyTheNewestCutHasIsRestored() {
        WrittenLog log = WrittenLog.random(1, 50, 20);
        log.tick(LogArchiver.SEGMENT_S);
        archive(log, log.timeS(), log.timeS() - 1);
        log.tick(10);
        Flaw caught = new Flaw(Flaw.Cause.LATE_ADDITION, Cells.of(new Window(10, FIRST_S), Tenants.ALL), false, "v1");
        RestorePoint point = addCut(1, log, log.timeS(), 0, new Unfinished(List.of(), List.of(caught)));
        assertThat(point.throughS()).isEqualTo(log.timeS() - 10);
        assertThat(point.start().unfinished().flaws()).containsExactly(caught);
    }

    @Test
    void aHandOverKeepsItsBuildThoughAnEarlierClusterHadTheSameId() {
        WrittenLog log = WrittenLog.random(1, 50, 20);
        log.tick(LogArchiver.SEGMENT_S);
        Head head = new Head(1, new Target(0, 10, null), "v1", "v1-b0");
        Build build = new Build("v1-b0", null, Map.of("scale", "2"));
        heads = List.of(head);
        keptBuilds = Map.of("v1-b0", build);
        RestorePoint point = archive(log, log.timeS(), log.timeS() - 1);
        Map<String, Build> kept = RelivedControl.of(point, "backup", 1).jobs().keptBuilds();
        assertThat(point.start().history().eras())
                .map(era -> kept.get(era.afterRestore(head).build()))
                .containsExactly(null, build);
    }

    @ParameterizedTest
    @CsvSource({"4000, 1", "400, 150"})
    void manyBuildsWithLevelsFitOneCommand(int builds, int levelsEach) {
        Command.Relive command =
                RelivedControl.of(withBuilds(builds, build -> IntStream.range(0, levelsEach)), "backup", 1);
        assertThat(Json.encode(command).length()).isLessThanOrEqualTo(RelivedControl.MAX_BYTES);
        assertThat(new Routing(command.epochs()).levels())
                .map(LevelMeters::build)
                .containsExactly("v1-b1", "v1-b" + builds);
    }

    @Test
    @ExpectedToFail(
            value = "without state, the epochs of a restore must fit one entry",
            withExceptions = AssertionError.class)
    void thousandsOfBuildsWithDifferentLevelsCanBeRestored() {
        RestorePoint point = withBuilds(4000, IntStream::of);

        assertThatCode(() -> RelivedControl.of(point, "backup", 1)).doesNotThrowAnyException();
    }

    private RestorePoint withBuilds(int builds, IntFunction<IntStream> levels) {
        WrittenLog log = WrittenLog.random(1, 50, 20);
        log.tick(LogArchiver.SEGMENT_S);
        IntFunction<List<LevelSource>> sources = build -> levels.apply(build)
                .mapToObj(i -> new LevelSource("level-" + i, "vm", "id, value"))
                .toList();
        laterEpochs = IntStream.rangeClosed(1, builds)
                .mapToObj(i -> new Epoch(
                        i + 1L,
                        i,
                        Epoch.first("v1").owners(),
                        Map.of(),
                        null,
                        null,
                        null,
                        null,
                        false,
                        new LevelMeters("v1", Build.id("v1", i), i, sources.apply(i)),
                        null))
                .toList();
        return archive(log, log.timeS(), log.timeS() - 1);
    }

    @Test
    void anOutageOfOneLogDoesNotCountTowardItsMemory() {
        WrittenLog log = WrittenLog.random(1, 30, 20);
        log.tick(1000);
        IntStream.range(0, 40).forEach(second -> log.tick(1));
        controlNeverStops = true;
        retention = new Retention(1, Map.of(), 100);
        assertThat(archive(log, log.timeS(), log.timeS() - 1).identitiesFromS()).isLessThanOrEqualTo(FIRST_S);
    }

    private void copy(WrittenLog log, long keptS) {
        LogArchiver archiver = new LogArchiver(
                SETTINGS,
                OLD_KEY,
                new ArchivedLog(store, OWNER, 0),
                new LogArchiver.Source() {
                    @Override
                    public Checkpoint checkpointNear(long timeS) {
                        return log.state.checkpointOrStartFor(trimmedS);
                    }

                    @Override
                    public List<LogEntry> read(long index, int maxBytes) {
                        return index < log.entries.size()
                                ? List.of(new LogEntry(index, log.entries.get((int) index)))
                                : List.of();
                    }

                    /** Each page has its number as its time. */
                    @Override
                    public IdentityTransfer.Page identities(Checkpoint at, String from) {
                        int page = from.length();
                        return identityPages == 0
                                ? null
                                : new IdentityTransfer.Page(
                                        1,
                                        page < identityPages ? from + "+" : "",
                                        FIRST_S - 7,
                                        new CarriedIdentities(
                                                List.of(OLD_KEY),
                                                0,
                                                page,
                                                Bytes.of(new byte[1000 * CarriedIdentities.BYTES_EACH])));
                    }

                    @Override
                    public long neededFromS() {
                        return RestorePoint.neededFromS(store);
                    }
                },
                20_000);
        while (archiver.step(keptS)) {}
    }

    /** @param recordedS the backfills before this log time are adjustments */
    private RestorePoint archive(WrittenLog log, long sealedS, long recordedS) {
        OWNER.claim(store);
        copy(log, Long.MAX_VALUE);
        return addCut(0, log, sealedS, recordedS, Unfinished.NONE);
    }

    /** Of a cluster that began with a planned move. */
    private RestorePoint addCut(int number, WrittenLog log, long sealedS, long recordedS, Unfinished unfinished) {
        Routing routing = new Routing(Stream.concat(log.timeline().routing().epochs().stream(), laterEpochs.stream())
                .toList());
        Era.Corrections corrections = new Era.Corrections(0, heads);
        History history = new History(
                List.of(
                        new Era(100, routing, Map.of("v1", 100L), Map.of(), Long.MIN_VALUE, "first", 1, corrections),
                        new Era(
                                log.timeS(),
                                routing,
                                Map.of("v1", sealedS),
                                Map.of(),
                                Long.MIN_VALUE,
                                null,
                                0,
                                corrections)),
                0,
                Map.of(),
                0,
                FIRST_S);
        ClusterCut cut = new ClusterCut(
                new BackupRecord.Start("one", SETTINGS, retention, history, 0, 0, unfinished).withMarks(marks),
                List.of(new BackfillCursor(Backfill.serial(recordedS, 0), 0, 0)),
                0,
                new Timeline(
                        controlNeverStops
                                ? List.of(new Timeline.Run(FIRST_S, log.timeS()))
                                : log.timeline().runs(),
                        routing),
                new Jobs(0, List.of(), null, Map.of(), keptBuilds));
        new ArchivedHistory(store, OWNER).create(new ArchivedHistory.Stored(number, 0, cut, history.kept()));
        return new RestorePoint(store, ReadAhead.NONE, Long.MAX_VALUE, Long.MAX_VALUE);
    }
}

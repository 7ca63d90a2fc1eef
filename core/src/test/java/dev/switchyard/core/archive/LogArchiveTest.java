package dev.switchyard.core.archive;

import static dev.switchyard.core.partition.WrittenLog.FIRST_S;
import static dev.switchyard.core.partition.WrittenLog.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.listing.EventCursor;
import dev.switchyard.core.listing.EventPage;
import dev.switchyard.core.listing.EventQuery;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.KeySeeds;
import dev.switchyard.core.partition.WrittenLog;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.CommitCheck;
import dev.switchyard.core.worker.Computation;
import dev.switchyard.core.worker.StockJob;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogArchiveTest {
    private static final ArchiveOwner OWNER = new ArchiveOwner("one", FIRST_S);

    private final MemoryStore store = new MemoryStore();
    private final ArchivedLog archive = new ArchivedLog(store, OWNER, 0);
    private WrittenLog log;
    private ArchivedLog written = archive;
    private Supplier<ArchivedEvents> readable = () -> ArchivedEvents.of(archive, ReadAhead.NONE);

    /** A replica that has applied a part of the log, and trimmed another. */
    private final class Replica implements LogArchiver.Source {
        int applied = log.entries.size();
        long trimmedS;
        LogArchiver archiver;

        @Override
        public Checkpoint checkpointNear(long timeS) {
            return log.state.checkpointOrStartFor(Math.max(trimmedS, timeS));
        }

        @Override
        public List<LogEntry> read(long fromIndex, int maxBytes) {
            return LongStream.range(fromIndex, Math.min(applied, fromIndex + 3))
                    .mapToObj(index -> new LogEntry(index, log.entries.get((int) index)))
                    .toList();
        }

        @Override
        public IdentityTransfer.Page identities(Checkpoint at, String from) {
            return null;
        }

        @Override
        public long neededFromS() {
            return Long.MAX_VALUE;
        }

        boolean step(int segmentBytes, long keptS) {
            try {
                archiver = archiver != null
                        ? archiver
                        : new LogArchiver(SETTINGS, new KeySeeds(3, 4), written, this, segmentBytes);
                return archiver.step(keptS);
            } catch (ArchiveException e) {
                assertThat(e.isLasting()).as(e.getMessage()).isFalse();
                archiver = null;
                return true;
            }
        }

        void copyAll(long keptS) {
            while (step(5000, keptS)) {}
        }
    }

    @BeforeEach
    void claim() {
        OWNER.claim(store);
    }

    private void write(long seed, int seconds, int tenants) {
        log = WrittenLog.random(seed, seconds, tenants);
        log.tick(LogArchiver.SEGMENT_S);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void threeLeadersAndAFailingStoreLeaveEachEventThereOnce(int seed) {
        write(seed, 120, 50);
        Random random = new Random(seed);
        store.fails = () -> random.nextInt(8) == 0;
        List<Replica> replicas = Stream.generate(Replica::new).limit(3).toList();
        replicas.forEach(replica -> replica.applied = 0);
        while (replicas.get(0).applied < log.entries.size()) {
            Replica replica = replicas.get(random.nextInt(3));
            replica.applied = Math.min(log.entries.size(), replica.applied + random.nextInt(6));
            replica.step(1 + random.nextInt(30_000), Long.MAX_VALUE);
        }
        replicas.get(0).copyAll(Long.MAX_VALUE);

        for (int i = 0; i < 40; i++) {
            long fromS = FIRST_S - 100 + random.nextInt(240);
            assertListed("t" + random.nextInt(50), fromS, fromS + 1 + random.nextInt(60));
        }
        List<String> ids = new ArrayList<>();
        SegmentScan all = SegmentScan.ofLogTimes(archive, archive.newest(), ReadAhead.NONE, 0, log.timeS());
        Stream.generate(all::next)
                .takeWhile(Objects::nonNull)
                .forEach(segment -> segment.forEach((loggedS, backfilled, events) -> {
                    while (events.next()) {
                        ids.add(events.id());
                    }
                }));
        assertThat(ids.stream().sorted().toList())
                .isEqualTo(log.sent.stream().map(WrittenLog.Sent::id).sorted().toList());
    }

    @Test
    void oneTenantsListReadsLittleOfTheOthers() {
        log = new WrittenLog();
        for (int batch = 0; batch < 20; batch++) {
            int first = 2000 * batch;
            List<WrittenLog.Sent> events = IntStream.range(first, first + 2000)
                    .mapToObj(i -> new WrittenLog.Sent("t" + i % 4000, "e" + i, FIRST_S, i, FIRST_S, "accepted"))
                    .toList();
            log.send(events.stream().map(WrittenLog::json).toList());
            log.sent.addAll(events);
        }
        log.tick(LogArchiver.SEGMENT_S);
        new Replica().step(Integer.MAX_VALUE, Long.MAX_VALUE);
        store.readBytes = 0;

        assertListed("t7", FIRST_S, FIRST_S + 1);

        assertThat(store.readBytes).isLessThan(store.objects.lastEntry().getValue().length / 50);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aReplayFromTheArchiveGivesTheRowsOfOneFromTheLog(int seed) {
        write(seed, 150, 20);
        new Replica().copyAll(Long.MAX_VALUE);
        Random random = new Random(seed);
        List<Long> backfilledAtS = log.sent.stream()
                .filter(sent -> sent.status().equals("adjusted"))
                .map(WrittenLog.Sent::loggedS)
                .distinct()
                .toList();

        for (int i = 0; i < 30; i++) {
            Window window = new Window(10, FIRST_S + 10L * (random.nextInt(12) - 2));
            long recordedS = backfilledAtS.get(random.nextInt(backfilledAtS.size()));
            BucketSet buckets =
                    random.nextBoolean() ? BucketSet.ALL : BucketSet.of(IntStream.of(Partitioner.bucket("t3")));
            Task.Scope scope = new Task.Scope(
                    window,
                    buckets,
                    new BackfillCursor(
                            Backfill.serial(recordedS, 0), Backfill.serial(recordedS, 1), random.nextInt(100)),
                    false);
            long asOfS = Math.max(recordedS + 1, window.endS() + 1 + random.nextInt(20));
            WantedEvents events = WantedEvents.of(buckets, window.startS(), window.endS() - 1, SETTINGS);
            ArchiveReplay replay = new ArchiveReplay(
                    SegmentScan.of(archive, archive.newest(), ReadAhead.NONE, events),
                    log.state.routing(),
                    events.firstLoggedS(),
                    asOfS);

            assertThat(rows(
                            scope,
                            asOfS,
                            replay.start(),
                            Stream.generate(() -> replay.read(1000))
                                    .takeWhile(some -> !some.isEmpty())
                                    .flatMap(List::stream)))
                    .isEqualTo(rows(
                            scope,
                            asOfS,
                            Checkpoint.START,
                            IntStream.range(0, log.entries.size())
                                    .mapToObj(index -> new LogEntry(index, log.entries.get(index)))));
        }
    }

    private static Map<String, Long> rows(Task.Scope scope, long asOfS, Checkpoint from, Stream<LogEntry> entries) {
        Map<String, Long> counts = new TreeMap<>();
        Task task = new Task(Lane.owner("v1"), 0, from.timeS(), 0, scope);
        CommitCheck check = new CommitCheck(SETTINGS, task, "b");
        Computation computation = new Computation(SETTINGS, task, from, new StockJob(), "b", 1 << 20, commit -> {
            Encoder sent = new Encoder();
            commit.write(sent);
            check.next(sent.bytes());
            for (Commit.Block block : commit.fromS() < asOfS ? commit.blocks() : List.<Commit.Block>of()) {
                for (RowReader row = new RowReader(block.rows()); row.next(); ) {
                    counts.merge(row.bucket() + " " + block.windowStartS(), row.count(), Long::sum);
                }
            }
        });
        entries.forEachOrdered(entry -> computation.apply(entry.index(), entry.bytes()));
        return counts;
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "cut", "flipped in its head", "flipped in a section", "swapped"})
    void aDamagedSegmentIsNamedByTheReadsThatNeedItAndSparesTheOthers(String how) {
        write(1, 200, 1);
        new Replica().copyAll(Long.MAX_VALUE);
        SegmentHeader middle = archive.header(archive.newest().number() / 2);
        String key = "logs/0/000/000/%03d".formatted(middle.number());
        store.objects.compute(key, (same, bytes) -> switch (how) {
            case "deleted" -> null;
            case "cut" -> Arrays.copyOf(bytes, bytes.length - 1);
            case "swapped" -> store.objects.higherEntry(key).getValue();
            default -> {
                bytes[how.endsWith("head") ? 20 : bytes.length - 50] ^= 1;
                yield bytes;
            }
        });

        assertThatThrownBy(() ->
                        assertListed("t0", middle.from().timeS(), middle.from().timeS() + 1))
                .hasMessageContaining("memory/" + key);
        assertListed("t0", middle.throughS() + 20, log.timeS());
    }

    @Test
    void oldSegmentsExpireAndTheRestStaysWhole() {
        write(1, 200, 3);
        Random random = new Random(1);
        store.fails = () -> random.nextInt(20) == 0;
        new Replica().copyAll(60);

        SegmentHeader newest = archive.newest();
        assertThat(newest.wholeFromS()).isBetween(log.timeS() - 90, log.timeS() - 60);
        assertThat(store.objects).doesNotContainKey("logs/0/000/000/020");
        assertListed(
                "t1", WantedEvents.firstWholeTime(newest.wholeFromS(), SETTINGS).getEpochSecond(), log.timeS());
    }

    @Test
    void segmentsInColdStorageHoldUpNoNewOne() {
        write(1, 200, 3);
        Replica before = new Replica();
        before.applied /= 2;
        before.copyAll(Long.MAX_VALUE);
        store.cold.addAll(store.objects.subMap("logs/", store.objects.lastKey()).keySet());
        long stored = archive.newest().number();

        new Replica().step(5000, 1000);

        assertThat(archive.newest().number()).isEqualTo(stored + 1);
        assertThat(archive.newest().oldest()).isZero();
    }

    @Test
    void afterAGapItIsWholeOnlyFromThereOn() {
        write(1, 200, 3);
        Replica before = new Replica();
        before.applied = 50;
        before.copyAll(Long.MAX_VALUE);
        assertThat(archive.newest().wholeFromS()).isZero();

        Replica after = new Replica();
        after.trimmedS = FIRST_S + 150;
        after.copyAll(Long.MAX_VALUE);

        assertThat(archive.newest().wholeFromS())
                .isEqualTo(after.checkpointNear(0).timeS());
        assertListed("t1", FIRST_S + 170, log.timeS());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPlaceThatIsEmptiedAndClaimedAgainGetsTheLogFromItsStart(boolean duringAWrite) {
        write(1, 60, 3);
        Replica replica = new Replica();
        replica.applied = 50;
        replica.copyAll(Long.MAX_VALUE);
        Runnable beginAgain = () -> store.objects.keySet().retainAll(Set.of("cluster"));
        store.fails = () -> {
            beginAgain.run();
            store.fails = () -> false;
            return false;
        };
        if (!duringAWrite) {
            beginAgain.run();
        }
        replica.applied = log.entries.size();
        assertThatThrownBy(() -> replica.archiver.step(Long.MAX_VALUE)).hasMessageContaining("lacks");
        new Replica().copyAll(Long.MAX_VALUE);
        assertListed("t1", FIRST_S, log.timeS());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void archivesOfClustersThatFollowedEachOtherGiveEachEventOnce(int seed) {
        write(seed, 200, 3);
        ArchivedEvents first = archivedFrom(0);
        ArchivedEvents second = archivedFrom(FIRST_S + 70);
        ArchivedEvents third = archivedFrom(FIRST_S + 140);
        assertThat(List.of(first.wholeFromS(), second.wholeFromS(), third.wholeFromS()))
                .doesNotHaveDuplicates();
        readable = () -> third.after(second.before(FIRST_S + 161)).after(first.before(FIRST_S + 93));

        assertThat(readable.get().wholeFromS()).isZero();
        for (long fromS = FIRST_S - 100; fromS < log.timeS(); fromS += 13) {
            assertListed("t1", fromS, fromS + 60);
        }
        assertThat(third.after(first.before(third.wholeFromS() - 1)).wholeFromS())
                .as("with a gap between them")
                .isEqualTo(third.wholeFromS());
    }

    private ArchivedEvents archivedFrom(long trimmedS) {
        MemoryStore own = new MemoryStore();
        OWNER.claim(own);
        written = new ArchivedLog(own, OWNER, 0);
        Replica replica = new Replica();
        replica.trimmedS = trimmedS;
        replica.copyAll(Long.MAX_VALUE);
        return ArchivedEvents.of(written, ReadAhead.NONE);
    }

    @Test
    void anotherClusterOrFoundingWritesNothing() {
        for (ArchiveOwner other : List.of(new ArchiveOwner("two", FIRST_S), new ArchiveOwner("one", FIRST_S + 1))) {
            assertThatThrownBy(() -> other.claim(store)).hasMessageContaining("another cluster");
            assertThatThrownBy(() -> new ArchivedLog(store, other, 0).segments.create(0, Bytes.EMPTY, List.of()))
                    .hasMessageContaining("another cluster");
        }
        assertThat(store.objects).containsOnlyKeys("cluster");
    }

    private void assertListed(String tenant, long fromS, long toS) {
        EventQuery query = new EventQuery(tenant, Instant.ofEpochSecond(fromS), Instant.ofEpochSecond(toS), null, null);
        List<String> listed = new ArrayList<>();
        for (EventCursor cursor = EventCursor.at(0, query.among(SETTINGS).firstLoggedS()); cursor != null; ) {
            EventPage page = new EventPage(query, cursor, 50 + listed.size());
            SegmentScan scan = readable.get().scan(query.among(SETTINGS).loggedFrom(cursor.loggedS()));
            for (Segment segment = scan.next(); segment != null && !page.isFull(); segment = scan.next()) {
                segment.forEach(page);
            }
            Json.decode(
                            new Encoder()
                                    .putByte('[')
                                    .putRaw(page.json())
                                    .putByte(']')
                                    .bytes(),
                            JsonNode.class)
                    .forEach(each -> listed.add(each.toString()));
            cursor = page.isFull() ? page.cursor() : null;
        }
        assertThat(listed.stream().sorted().toList()).isEqualTo(log.listing(tenant, fromS, toS));
    }
}

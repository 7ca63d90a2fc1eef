package dev.switchyard.conversion.archive;

import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.archive.Segment;
import dev.switchyard.core.archive.SegmentScan;
import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.core.partition.Arrival;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.core.partition.KeySeeds;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes a new cluster's logs through the end of an archive: ticks, the events of unsealed windows, and the identities of all others.
 * It is safe to repeat from the last tick that the logs were given.
 */
public final class Reliving {
    private static final int RUN_BYTES = EventFormat.MAX_RUN_BYTES / 2;
    private static final int ARRIVALS_A_STEP_BITS = 30;

    /** The new cluster. A call may return before it has had its effect. */
    public interface Logs {
        void feedTicksThrough(long timeS);

        /** The log takes them once it has that tick, and backfills those that are too late. */
        void send(int log, long atS, Bytes run);

        /** In the order of the calls. */
        void remember(int log, long position, CarriedIdentities identities);

        /** Returns once every earlier call has had its effect. */
        void await();
    }

    private record Block(long loggedS, boolean backfilled, long serial, BlockReader events) {}

    private final RestorePoint point;
    private final Settings settings;
    private final Partitioner partitioner;
    private final KeySeeds key;
    private final Logs logs;
    private final long relivedFromS;
    private final List<RelivedMends.Mend> mends;
    private final Runs whole;
    private final Runs counted;

    private final Encoder single = new Encoder();
    private long atS;
    private long arrivals;
    /** No event whose identity is on its way has a later time. */
    private long latestS;

    /** @param key for the fingerprints of identities */
    public Reliving(RestorePoint point, Partitioner partitioner, KeySeeds key, Logs logs) {
        this.point = point;
        this.partitioner = partitioner;
        this.key = key;
        this.logs = logs;
        settings = point.settings();
        relivedFromS = point.relivedFromS();
        mends = point.mends().withTicks();
        ScannedRun scanner = new ScannedRun(new IdentityKey(key.high(), key.low()));
        whole = new Runs((run, log) -> logs.send(log, atS, run));
        counted = new Runs((run, log) -> remember(log, identitiesOf(run, scanner)));
    }

    /** Everything but the backfills that were waiting. It ends with the logs at the archive's last time. */
    public void run(long fedThroughS, LongConsumer progress) {
        long firstS = point.firstTickS();
        if (fedThroughS <= firstS) {
            long identitiesFromS = point.identitiesFromS();
            atS = firstS;
            point.scans(identitiesFromS, firstS - 1)
                    .forEach((log, scan) -> new OldLog(log, scan, identitiesFromS).takeBefore(firstS, this::take));
            finishStep();
        }
        long fromS = Math.max(firstS, fedThroughS);
        List<OldLog> old = new ArrayList<>();
        point.scans(fromS, point.throughS() - 1).forEach((log, scan) -> old.add(new OldLog(log, scan, fromS)));
        NavigableSet<Long> stopsS = Stream.concat(
                        point.turns().stream().flatMap(turn -> turn.throughS().stream()),
                        mends.stream().map(RelivedMends.Mend::tickS))
                .filter(stopS -> stopS >= fromS)
                .collect(Collectors.toCollection(TreeSet::new));
        for (long nextS = nextS(old); nextS < point.throughS(); nextS = nextS(old)) {
            stopAtEach(stopsS.headSet(nextS, true));
            step(old, nextS);
            progress.accept(nextS);
        }
        stopAtEach(stopsS);
        logs.feedTicksThrough(point.throughS());
    }

    /** A log flushes at the last of the ticks that it gets together, which would leave a build's last events to the next. */
    private void stopAtEach(Set<Long> ticksS) {
        for (long tickS : ticksS) {
            logs.feedTicksThrough(tickS);
            IntStream.range(0, partitioner.logs()).forEach(log -> logs.send(log, tickS, Bytes.EMPTY));
            logs.await();
            if (mends.stream().anyMatch(mend -> mend.tickS() == tickS)) {
                sendPutOffUntil(tickS);
            }
        }
        ticksS.clear();
    }

    private static long nextS(List<OldLog> old) {
        return old.stream().mapToLong(OldLog::nextS).min().orElse(Long.MAX_VALUE);
    }

    /** Each event is logged at its own tick, so it is judged, parked and listed as it was. */
    private void step(List<OldLog> old, long tickS) {
        arrivals = tickS << ARRIVALS_A_STEP_BITS;
        atS = tickS;
        logs.feedTicksThrough(atS);
        old.forEach(log -> log.takeBefore(tickS + 1, this::take));
        finishStep();
    }

    private void finishStep() {
        whole.flush();
        logs.await(); // Identities come in a barrier, which would void the batches that are under way.
        counted.flush();
        logs.await();
    }

    private void take(int oldLog, Block block) {
        LongSupplier dueS = dueS(oldLog, block);
        for (BlockReader event = block.events; event.next(); ) {
            if (dueS.getAsLong() > block.loggedS) {
                continue;
            }
            if (timeS(event) < relivedFromS) {
                latestS = Math.max(latestS, timeS(event) + 1);
                counted.add(written(event, Bytes.EMPTY));
            } else {
                whole.add(written(event, event.rest()));
            }
        }
    }

    /** Those that were not adjustments yet. Call it once the ledger has the backup, whose adjustments come first. */
    public void sendBackfills() {
        sendPutOffUntil(point.throughS());
    }

    private void sendPutOffUntil(long tickS) {
        atS = tickS;
        point.backfillScans(Long.MIN_VALUE)
                .forEach((log, scan) -> new OldLog(log, scan, point.identitiesFromS())
                        .takeBefore(tickS, (same, block) -> {
                            LongSupplier dueS = dueS(log, block);
                            while (block.events.next()) {
                                if (dueS.getAsLong() == tickS) {
                                    whole.add(written(block.events, block.events.rest()));
                                }
                            }
                        }));
        whole.flush();
        logs.await();
    }

    /** The tick for the event at which the block's reader stands. A backfill is put off if it is unbilled, or for {@link RelivedMends}. */
    private LongSupplier dueS(int oldLog, Block block) {
        if (!block.backfilled) {
            return block::loggedS;
        }
        BitSet billed = passedBy(point.recorded(oldLog), block);
        long[] ticksS = new long[block.events.count()];
        Arrays.fill(ticksS, block.loggedS);
        for (RelivedMends.Mend mend : mends) {
            BitSet marked = passedBy(mend.old().cursorOf(oldLog), block);
            Arrays.setAll(ticksS, place -> marked.get(place) ? ticksS[place] : Math.max(ticksS[place], mend.tickS()));
        }
        BlockReader event = block.events;
        return () -> !billed.get(event.position())
                ? point.throughS()
                : timeS(event) < relivedFromS ? block.loggedS : ticksS[event.position()];
    }

    private static BitSet passedBy(BackfillCursor cursor, Block block) {
        BitSet places = new BitSet();
        cursor.recordedOf(block.serial, block.events.another())
                .forEach(range -> places.set(range.from(), Math.min(range.until(), block.events.count())));
        return places;
    }

    private static long timeS(BlockReader event) {
        return Math.floorDiv(event.timeNanos(), EventFormat.NANOS_PER_SECOND);
    }

    private EventReader written(BlockReader event, Bytes rest) {
        single.truncate(0);
        write(event, rest, single);
        EventReader reader = new EventReader(single.bytes());
        reader.next();
        return reader;
    }

    private static void write(BlockReader event, Bytes rest, Encoder out) {
        EventFormat.write(
                out,
                event.timeNanos(),
                event.tenantBytes(),
                Bytes.utf8(event.meter()),
                Bytes.utf8(event.source()),
                Bytes.utf8(event.id()),
                event.value(),
                rest);
    }

    private CarriedIdentities identitiesOf(Bytes run, ScannedRun scanner) {
        Fingerprints found = new Fingerprints();
        scanner.scan(run, found);
        Encoder packed = new Encoder(found.size() * CarriedIdentities.BYTES_EACH);
        for (int i = 0; i < found.size(); i++) {
            CarriedIdentities.putFingerprint(found.high(i), (int) found.low(i), packed);
        }
        return new CarriedIdentities(List.of(key), settings.latenessS() + 1, latestS, packed.bytes());
    }

    private void remember(int log, CarriedIdentities identities) {
        logs.remember(log, ++arrivals, identities);
    }

    /** Events that wait for their logs. */
    private final class Runs {
        private final Map<Integer, Encoder> byLog = new TreeMap<>();
        private final ObjIntConsumer<Bytes> sender;

        Runs(ObjIntConsumer<Bytes> sender) {
            this.sender = sender;
        }

        void add(EventReader event) {
            int log = partitioner.log(event);
            Encoder run = byLog.computeIfAbsent(log, first -> new Encoder());
            if (run.putRaw(event.array(), event.offset(), event.length()).size() >= RUN_BYTES) {
                byLog.remove(log);
                sender.accept(run.bytes(), log);
            }
        }

        void flush() {
            byLog.forEach((log, run) -> sender.accept(run.bytes(), log));
            byLog.clear();
        }
    }

    /** One of the lost cluster's logs, in the order of log time. */
    private final class OldLog {
        private final int log;
        private final SegmentScan scan;
        private final long fromS;

        private final Deque<Block> blocks = new ArrayDeque<>();
        private final Deque<Segment.Logged<Arrival>> arrived = new ArrayDeque<>();
        private long serial;

        OldLog(int log, SegmentScan scan, long fromS) {
            this.log = log;
            this.scan = scan;
            this.fromS = fromS;
        }

        /** The next log time at which it has anything. */
        long nextS() {
            while (blocks.isEmpty() && arrived.isEmpty()) {
                Segment segment = scan.next();
                if (segment == null) {
                    return Long.MAX_VALUE;
                }
                segment.arrived().stream()
                        // Some may have come before the log's first tick.
                        .map(each -> new Segment.Logged<>(Math.max(each.timeS(), point.foundedS()), each.item()))
                        .filter(each -> each.timeS() >= fromS)
                        .forEach(arrived::add);
                segment.forEach((loggedS, backfilled, events) -> {
                    serial = backfilled ? Math.max(serial + 1, Backfill.serial(loggedS, 1)) : serial;
                    if (loggedS >= fromS) {
                        blocks.add(new Block(loggedS, backfilled, serial, events));
                    }
                });
            }
            return Math.min(
                    blocks.isEmpty() ? Long.MAX_VALUE : blocks.element().loggedS,
                    arrived.isEmpty() ? Long.MAX_VALUE : arrived.element().timeS());
        }

        void takeBefore(long endS, BiConsumer<Integer, Block> taker) {
            for (long nextS = nextS(); nextS < endS; nextS = nextS()) {
                if (!arrived.isEmpty() && arrived.element().timeS() == nextS) {
                    passOn(arrived.remove().item());
                } else {
                    taker.accept(log, blocks.remove());
                }
            }
        }

        /** The lost cluster had these from a restore of its own. */
        private void passOn(Arrival arrival) {
            IdentityTransfer.heirs(
                            settings.partitioner()
                                    .withLogs(arrival.logs())
                                    .with(point.timeline().routing().widths()),
                            partitioner)
                    .get(log)
                    .forEach(heir -> remember(heir, arrival.identities()));
        }
    }
}

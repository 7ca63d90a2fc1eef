package dev.switchyard.core.partition;

import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.IdentityLookup.Search;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Window;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges events, for every way in: invalid, then duplicate, then early or late. It gathers the accepted ones into the
 * next batch, and lives for one barrier.
 */
final class Admission {
    private static final int PREFETCH = 256;

    private final Settings settings;
    private final int partition;
    private final Partitioner partitioner;
    private final IdentityKey key;
    private final IdentityLookup identities;
    private final BlockWriter block;
    private final Map<Long, BlockWriter> parked = new TreeMap<>();
    private final ParkingShares parking;
    private final BackfillWriter backfill;
    private int parkedBytes;
    private long latestNanos;

    // The run being judged. Each event is written to the block first, and cut out again unless it stays.
    private final Fingerprints fingerprints = new Fingerprints();
    private final Fingerprints names = new Fingerprints();
    private int[] shifts = new int[256];
    private int[] rawEnds = new int[256];
    private int[] blockEnds = new int[256];
    private long[] timesNanos = new long[256];
    private boolean[] valid = new boolean[256];
    private boolean[] inTime = new boolean[256];
    private boolean[] remembered = new boolean[256];
    private @Nullable Search search;

    Admission(Settings settings, int partition, IdentityKey key, IdentityLookup identities, ParkingRoom room) {
        this.settings = settings;
        this.partition = partition;
        this.key = key;
        this.identities = identities;
        partitioner = settings.partitioner();
        parking = new ParkingShares(settings, room);
        block = new BlockWriter(key);
        backfill = new BackfillWriter(key);
        identities.dropClaims(); // The barrier has voided every batch that an earlier leader left unapplied.
    }

    /**
     * A malformed run throws, and adds no event. Nor does one that must wait for the disk: the result is then null, and
     * {@link #search} says what for.
     *
     * @param realTimeMs a guess that only chooses between "too early" and "unknown"
     * @param ifLate the verdict of an event that is too late and has never counted; {@code ADJUSTED} backfills it
     * @param finished the search that this run has waited for, if any
     */
    @Nullable
    Verdicts judge(Bytes run, long logTimeS, long realTimeMs, Verdict ifLate, @Nullable Search finished, Draft draft) {
        block.near(logTimeS);
        int blockStart = block.events().size();
        int count;
        try {
            count = scan(run);
        } catch (MalformedException e) {
            block.events().truncate(blockStart);
            throw e;
        }
        search = identities.find(fingerprints, timesNanos, remembered, finished);
        if (search != null) {
            block.events().truncate(blockStart);
            return null;
        }
        number(run, count, blockStart);
        long unopened = EventFormat.nanos(settings.nextBoundaryS(logTimeS), 0);
        parking.beginRun();
        byte[] codes = judgeTimes(run, count, logTimeS, realTimeMs, unopened);
        if (ifLate != Verdict.TOO_LATE) {
            rejudgeLate(codes, ifLate);
        }
        identities.claim(fingerprints, inTime, remembered);
        acceptNew(codes, draft);
        keepAccepted(run, codes, blockStart, unopened);
        return new Verdicts(Verdicts.Outcome.JUDGED, logTimeS, codes, parking.turnedAway());
    }

    /** What the last run waits for. */
    Search search() {
        return Objects.requireNonNull(search);
    }

    private int scan(Bytes run) {
        fingerprints.clear();
        names.clear();
        int count = 0;
        for (EventReader event = new EventReader(run); event.next(); count++) {
            if (count == rawEnds.length) {
                grow(2 * count);
            }
            block.addUnnumbered(event, fingerprints, names);
            shifts[count] = partitioner.shift(event);
            rawEnds[count] = event.offset() + event.length();
            blockEnds[count] = block.events().size();
            timesNanos[count] = event.timeNanos();
        }
        return count;
    }

    private void number(Bytes run, int count, int blockStart) {
        for (int i = 0; i < count; i++) {
            if (i % PREFETCH == 0) {
                block.prefetch(names, i, Math.min(count, i + PREFETCH));
            }
            int start = i == 0 ? blockStart : blockEnds[i - 1];
            int bucket = BlockWriter.INVALID;
            if (start < blockEnds[i]) {
                bucket = block.numberIfKnown(start, names.high(i), names.low(i));
                bucket = bucket != BlockWriter.INVALID ? bucket : block.numberAnew(start, reread(run, i));
            }
            // In any other partition it would miss its original and count twice.
            valid[i] = bucket != BlockWriter.INVALID && partitioner.log(bucket, shifts[i]) == partition;
        }
    }

    private EventReader reread(Bytes run, int i) {
        int start = i == 0 ? run.offset() : rawEnds[i - 1];
        EventReader event = new EventReader(new Bytes(run.array(), start, rawEnds[i] - start));
        event.next();
        return event;
    }

    private void grow(int size) {
        shifts = Arrays.copyOf(shifts, size);
        rawEnds = Arrays.copyOf(rawEnds, size);
        blockEnds = Arrays.copyOf(blockEnds, size);
        timesNanos = Arrays.copyOf(timesNanos, size);
        valid = Arrays.copyOf(valid, size);
        inTime = new boolean[size];
        remembered = new boolean[size];
    }

    /** The verdicts as they would be if no event were a duplicate. */
    private byte[] judgeTimes(Bytes run, int count, long logTimeS, long realTimeMs, long unopenedNanos) {
        long earliest = EventFormat.nanos(logTimeS - settings.latenessS(), 0);
        long latest = EventFormat.nanos(logTimeS + settings.maxFutureS(), 0);
        long latestByRealTime = realTimeMs * 1_000_000 + EventFormat.nanos(settings.maxFutureS(), 0);
        long forgottenS = identities.forgottenThroughS();
        byte[] codes = new byte[count];
        for (int i = 0; i < count; i++) {
            long time = timesNanos[i];
            Verdict verdict;
            if (!valid[i]) {
                verdict = Verdict.INVALID;
            } else if (time < earliest) {
                verdict = Verdict.TOO_LATE;
            } else if (time > latest) {
                verdict = time > latestByRealTime ? Verdict.TOO_EARLY : Verdict.UNKNOWN;
            } else if (time >= unopenedNanos && !parking.tryTake(reread(run, i), i)) {
                verdict = Verdict.UNKNOWN;
            } else {
                verdict = Verdict.ACCEPTED;
            }
            boolean doubtful =
                    verdict == Verdict.TOO_LATE && Math.floorDiv(time, EventFormat.NANOS_PER_SECOND) <= forgottenS;
            codes[i] = doubtful ? Verdict.MAY_HAVE_COUNTED : verdict.code();
            inTime[i] = verdict == Verdict.ACCEPTED;
        }
        return codes;
    }

    /** One that may have counted has another code, and stays refused. */
    private void rejudgeLate(byte[] codes, Verdict verdict) {
        for (int i = 0; i < codes.length; i++) {
            if (codes[i] == Verdict.TOO_LATE.code()) {
                codes[i] = verdict.code();
                inTime[i] = verdict == Verdict.ADJUSTED;
            }
        }
    }

    private void acceptNew(byte[] codes, Draft draft) {
        for (int i = 0; i < codes.length; i++) {
            if (remembered[i] && valid[i]) {
                codes[i] = Verdict.DUPLICATE.code();
            } else if (inTime[i]) {
                latestNanos = Math.max(latestNanos, timesNanos[i]);
                draft.fingerprints.add(fingerprints.high(i), fingerprints.low(i));
            }
        }
    }

    /** Closes the gaps that the other events leave in the block, and parks those whose window has not opened. */
    private void keepAccepted(Bytes run, byte[] codes, int blockStart, long unopenedNanos) {
        Encoder events = block.events();
        int kept = blockStart;
        int from = blockStart;
        for (int i = 0; i < codes.length; i++) {
            boolean accepted = codes[i] == Verdict.ACCEPTED.code();
            if (!accepted || timesNanos[i] >= unopenedNanos) {
                int length = (i == 0 ? blockStart : blockEnds[i - 1]) - from;
                System.arraycopy(events.array(), from, events.array(), kept, length);
                kept += length;
                from = blockEnds[i];
                if (accepted) {
                    park(reread(run, i));
                } else if (codes[i] == Verdict.ADJUSTED.code()) {
                    backfill.add(reread(run, i), fingerprints);
                } else if (inTime[i] && timesNanos[i] >= unopenedNanos) {
                    parking.giveBack(reread(run, i));
                }
            }
        }
        System.arraycopy(events.array(), from, events.array(), kept, events.size() - from);
        events.truncate(kept + events.size() - from);
    }

    private void park(EventReader event) {
        long opensAtS = Window.containing(settings.smallestS(), event.timeS()).startS();
        BlockWriter waiting = parked.computeIfAbsent(opensAtS, startS -> new BlockWriter(key));
        waiting.near(opensAtS);
        waiting.add(event, fingerprints);
        parkedBytes += event.length();
    }

    /** How large the next batch is so far. */
    int bytes() {
        return block.bytes() + parkedBytes + backfill.weightBytes();
    }

    long parkingTableBytes() {
        return parking.tableBytes();
    }

    /** Ends the batch. */
    Bytes takeBatch(long barrier, long number, long trimS, long recordedThrough, @Nullable Advance advance) {
        List<Parked> waiting = parked.entrySet().stream()
                .map(run -> new Parked(run.getKey(), run.getValue().take(true)))
                .toList();
        // A reader that starts from the checkpoint after this batch knows no names.
        boolean checkpoint = advance != null && settings.flushesBetween(advance.afterS(), advance.lastS());
        long latestS = latestNanos / EventFormat.NANOS_PER_SECOND + 1;
        if (advance != null) {
            parking.release(advance.lastS());
        }
        parked.clear();
        parkedBytes = 0;
        latestNanos = 0;
        return new PartitionEntry.Batch(
                        barrier,
                        number,
                        latestS,
                        trimS,
                        advance,
                        waiting,
                        block.take(checkpoint),
                        backfill.take(recordedThrough))
                .encode();
    }
}

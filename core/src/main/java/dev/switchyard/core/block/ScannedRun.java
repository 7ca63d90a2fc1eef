package dev.switchyard.core.block;

import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Partitioner;
import java.util.Arrays;

/** A run of events in {@link EventFormat}, read once: where each event's fields lie, and the hashes of its names. */
public final class ScannedRun {
    /** The {@link #bucket} of an event that breaks a limit. */
    public static final int INVALID = -1;

    /** Each event has this many ints in {@link #places}. */
    static final int PLACES = 7;

    static final int START = 0;
    static final int ID = 2;
    static final int ID_LENGTH = 3;
    static final int REST = 4;
    static final int REST_LENGTH = 5;
    static final int SCALE = 6;
    /** A cheap hash of the meter. */
    static final int METER_HINT = 1;

    final Fingerprints seriesHashes = new Fingerprints();
    final Fingerprints sourceHashes = new Fingerprints();
    byte[] array = Bytes.EMPTY.array();
    int[] places = new int[0];
    long[] unscaled = new long[0];
    /** Each of these is set by {@link BlockWriter#number}, unless the bucket is invalid already. */
    int[] buckets = new int[0];

    int[] series = new int[0];
    int[] sources = new int[0];

    private final IdentityKey key;
    private long[] timesNanos = new long[0];
    private int count;

    public ScannedRun(IdentityKey key) {
        this.key = key;
    }

    /** Appends each event's fingerprint. Throws {@link MalformedException} if the run is cut short. */
    public void scan(Bytes run, Fingerprints fingerprints) {
        array = run.array();
        seriesHashes.clear();
        sourceHashes.clear();
        count = 0;
        for (EventReader event = new EventReader(run); event.next(); count++) {
            if (count == buckets.length) {
                grow(Math.max(1, 2 * count));
            }
            note(event);
            key.series.hash(array, event.keyOffset(), event.seriesLength(), seriesHashes);
            key.source.hash(array, event.sourceKeyOffset(), event.sourceKeyLength(), sourceHashes);
        }
        for (int i = 0; i < count; i++) {
            key.fingerprint(
                    seriesHashes.high(i) + sourceHashes.high(i),
                    seriesHashes.low(i) + sourceHashes.low(i),
                    array,
                    places[PLACES * i + ID],
                    idLength(i),
                    hasPackedId(i),
                    fingerprints);
        }
    }

    private void note(EventReader event) {
        int at = PLACES * count;
        places[at + START] = event.offset();
        places[at + ID] = event.idOffset();
        places[at + ID_LENGTH] = event.hasPackedId() ? ColumnWriter.PACKED_ID : event.idLength();
        places[at + REST] = event.restOffset();
        places[at + REST_LENGTH] = event.restLength();
        places[at + SCALE] = ColumnWriter.scaleOf(event.value());
        places[at + METER_HINT] = event.meterLength() * 257 + array[event.sourceKeyOffset() - 1];
        unscaled[count] = event.value().unscaled();
        timesNanos[count] = event.timeNanos();
        buckets[count] = event.isValidBesideNames() ? 0 : INVALID;
    }

    private void grow(int size) {
        places = Arrays.copyOf(places, PLACES * size);
        unscaled = Arrays.copyOf(unscaled, size);
        timesNanos = Arrays.copyOf(timesNanos, size);
        buckets = Arrays.copyOf(buckets, size);
        series = new int[size];
        sources = new int[size];
    }

    public int count() {
        return count;
    }

    /** It may be longer than the run. */
    public long[] timesNanos() {
        return timesNanos;
    }

    /** Known once the run is numbered. */
    public int bucket(int event) {
        return buckets[event];
    }

    public int shift(int event, Partitioner partitioner) {
        return partitioner.shift(array, places[PLACES * event + ID], idLength(event));
    }

    /** A new reader that stands at the event. */
    public EventReader reread(int event) {
        int at = PLACES * event;
        int start = places[at + START];
        EventReader reader =
                new EventReader(new Bytes(array, start, places[at + REST] + places[at + REST_LENGTH] - start));
        reader.next();
        return reader;
    }

    boolean hasPackedId(int event) {
        return places[PLACES * event + ID_LENGTH] == ColumnWriter.PACKED_ID;
    }

    int idLength(int event) {
        return hasPackedId(event) ? EventFormat.UUID_BYTES : places[PLACES * event + ID_LENGTH];
    }
}

package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.RunPieces;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A run of events in {@link EventFormat}, read once into columns: where each field lies, and the hashes of the names. */
public final class ScannedRun {
    /** The {@link #bucket} of an event that breaks a limit. */
    public static final int INVALID = -1;

    final Fingerprints seriesHashes = new Fingerprints();
    final Fingerprints sourceHashes = new Fingerprints();
    final IdentityParts ids = new IdentityParts(0);
    byte[] array = Bytes.EMPTY.array();
    int[] storedIdLengths = {};
    int[] scales = {};
    long[] digits = {};
    int[] restOffsets = {};
    boolean[] packed = {};

    @Nullable
    RunPieces pieces;
    /** Where each event starts, and then where the last ends.  */
    int[] starts = {0};

    // {@link BlockWriter#number} sets these, unless the bucket is invalid already.
    int[] buckets = {};
    int[] series = {};
    int[] sources = {};
    int[] missed = {};

    private final IdentityKey key;
    private long[] timesNanos = {};
    private int count;

    public ScannedRun(IdentityKey key) {
        this.key = key;
    }

    /** Appends each event's fingerprint. Throws {@link MalformedException} if the run is cut short. */
    public void scan(Bytes run, Fingerprints fingerprints) {
        array = run.array();
        seriesHashes.clear();
        sourceHashes.clear();
        ids.clear();
        count = 0;
        EventReader event = new EventReader(run);
        boolean anyPacked = false;
        starts[0] = run.offset();
        for (; event.next(); count++) {
            if (count == buckets.length) {
                grow(2 * count + 1);
            }
            note(event, count);
            hashNames(event, count);
            anyPacked |= event.hasPackedRest();
        }
        pieces = event.pieces();
        if (anyPacked && pieces == null) {
            throw new MalformedException("a run lacks the pieces of its events");
        }
        ids.fingerprint(key, array, fingerprints);
        checkTextIds();
    }

    private void note(EventReader event, int i) {
        starts[i + 1] = event.offset() + event.length();
        timesNanos[i] = event.timeNanos();
        storedIdLengths[i] = event.storedIdLength();
        scales[i] = event.scale();
        digits[i] = event.digits();
        restOffsets[i] = event.restOffset();
        packed[i] = event.hasPackedRest();
        buckets[i] = event.hasValidValueAndRest() ? 0 : INVALID;
    }

    private void hashNames(EventReader event, int i) {
        key.series.hash(array, event.keyOffset(), event.seriesLength(), seriesHashes);
        key.source.hash(array, event.sourceKeyOffset(), event.sourceKeyLength(), sourceHashes);
        ids.add(
                seriesHashes.high(i) + sourceHashes.high(i),
                seriesHashes.low(i) + sourceHashes.low(i),
                event.idOffset(),
                event.storedIdLength());
    }

    private void checkTextIds() {
        for (int text = 0; text < ids.textCount; text++) {
            int i = ids.textIds[text];
            if (!EventReader.isTextId(array, ids.idOffsets[i], ids.idLengths[i])) {
                buckets[i] = INVALID;
            }
        }
    }

    private void grow(int size) {
        starts = Arrays.copyOf(starts, size + 1);
        timesNanos = Arrays.copyOf(timesNanos, size);
        storedIdLengths = Arrays.copyOf(storedIdLengths, size);
        scales = Arrays.copyOf(scales, size);
        digits = Arrays.copyOf(digits, size);
        restOffsets = Arrays.copyOf(restOffsets, size);
        packed = Arrays.copyOf(packed, size);
        buckets = Arrays.copyOf(buckets, size);
        series = new int[size];
        sources = new int[size];
        missed = new int[size];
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

    /** Whether a valid event of a numbered run got no number, because its tenant is past {@link LongNames}' limit. */
    public boolean isHeldBack(int event) {
        return series[event] == Numbering.ABSENT;
    }

    public int log(int event, Partitioner partitioner) {
        return partitioner.log(bucket(event), array, ids.idOffsets[event], ids.idLengths[event]);
    }

    /** A new reader that stands at the event. */
    public EventReader reread(int event) {
        EventReader reader =
                new EventReader(new Bytes(array, starts[event], starts[event + 1] - starts[event]), pieces);
        reader.next();
        return reader;
    }
}

package dev.switchyard.core.block;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Words;
import java.util.Arrays;

/**
 * The ids of some events as {@link EventFormat} has them, on their way to fingerprints. UUIDs and text ids may be mixed at
 * random, so each step is a loop of its own, with no branch on the kind.
 */
final class IdentityParts {
    /** Either {@link #own}, or a run's rows. */
    byte[] ids = {};

    int[] idOffsets = {};

    /** In bytes, also for a UUID. */
    int[] idLengths = {};

    /** The events whose ids are text. */
    private int[] textIds = {};

    private int textCount;

    /** Two for each event: its UUID, or the hashes of its id. */
    private long[] words = {};

    private int count;
    private byte[] own = {};

    void clear() {
        leanOn(own);
    }

    /** Begins to {@link #note} ids that are in this array. */
    void leanOn(byte[] rows) {
        ids = rows;
        count = 0;
        textCount = 0;
    }

    /** @param storedLength 0 for a UUID */
    void note(int offset, int length, int storedLength) {
        if (count == idOffsets.length) {
            growTo(2 * count + 1);
        }
        idOffsets[count] = offset;
        idLengths[count] = length;
        textIds[textCount] = count++;
        textCount += -storedLength >>> 31;
    }

    private void growTo(int events) {
        words = new long[2 * events];
        idOffsets = Arrays.copyOf(idOffsets, events);
        idLengths = Arrays.copyOf(idLengths, events);
        textIds = Arrays.copyOf(textIds, events);
    }

    /** Takes so many ids, from this one on. */
    void read(IdColumn column, int first, int events) {
        if (events > idOffsets.length) {
            growTo(2 * events);
        }
        count = events;
        int end = 0;
        int texts = 0;
        for (int i = 0; i < events; i++) {
            IdForm form = column.form(first + i);
            idOffsets[i] = end;
            idLengths[i] = form.spelledBytes;
            end += form.spelledBytes + IdForm.SLACK * form.isText;
            textIds[texts] = i;
            texts += form.isText;
        }
        textCount = texts;
        own = own.length >= end ? own : new byte[end + end / 2];
        ids = own;
        spell(column, first);
    }

    private void spell(IdColumn column, int first) {
        byte[] packed = column.packed.array;
        int[] starts = column.packed.starts;
        int last = packed.length - Long.BYTES;
        for (int i = 0; i < count; i++) {
            // Right for a UUID. A text id, which may be shorter, is written over below.
            Encoder.putFixedAt(ids, idOffsets[i], Decoder.fixedAt(packed, starts[first + i]));
            long second = Decoder.fixedAt(packed, Math.min(last, starts[first + i] + Long.BYTES));
            Encoder.putFixedAt(ids, idOffsets[i] + Long.BYTES, second);
        }
        for (int text = 0; text < textCount; text++) {
            int i = textIds[text];
            column.form(first + i).spell(packed, starts[first + i], ids, idOffsets[i]);
        }
    }

    /**
     * @param series the number of each event's series, and likewise {@code sources}
     * @param bySeries two hashes for each such number under this key, and likewise {@code bySource}
     */
    void fingerprint(
            IdentityKey key, int[] series, long[] bySeries, int[] sources, long[] bySource, Fingerprints into) {
        long[] parts = words;
        for (int i = 0; i < count; i++) {
            parts[2 * i] = Words.at(ids, idOffsets[i]);
            parts[2 * i + 1] = Words.at(ids, idOffsets[i] + Long.BYTES);
        }
        for (int text = 0; text < textCount; text++) {
            int i = textIds[text];
            parts[2 * i] = key.textId.high().hashBytesToLong(ids, idOffsets[i], idLengths[i]);
            parts[2 * i + 1] = key.textId.low().hashBytesToLong(ids, idOffsets[i], idLengths[i]);
        }
        for (int i = 0; i < count; i++) {
            long high = bySeries[2 * series[i]] + bySource[2 * sources[i]];
            long low = bySeries[2 * series[i] + 1] + bySource[2 * sources[i] + 1];
            into.add(
                    key.whole.high().hashLongLongLongToLong(high, parts[2 * i], parts[2 * i + 1]),
                    key.whole.low().hashLongLongLongToLong(low, parts[2 * i], parts[2 * i + 1]));
        }
    }
}

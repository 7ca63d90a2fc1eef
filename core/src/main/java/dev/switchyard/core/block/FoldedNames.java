package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Words;
import java.util.Arrays;

/**
 * The series or the sources of a {@link PackedRun}. Most of its events bring a name of their own, so names would be a third of it.
 * But tenants mostly begin alike, as sources do, and meters are few.
 *
 * <pre>
 * count    varint
 * shared   numbers: how many bytes each tenant or source begins with of the one before it
 * lengths  numbers: how many follow
 * meters   only for series: bytes of their definitions, and numbers
 * tails    bytes
 * </pre>
 */
final class FoldedNames {
    private final Encoder tails = new Encoder();
    private final DistinctNames meters = new DistinctNames();
    private int[] shared = {};
    private int[] lengths = {};
    private int[] meterNumbers = {};

    /** Writes the first so many of those names. */
    void write(DistinctNames names, int[] chosen, int count, boolean areSeries, Encoder out) {
        if (shared.length < count) {
            shared = new int[2 * count];
            lengths = new int[2 * count];
            meterNumbers = new int[2 * count];
        }
        tails.truncate(0);
        meters.clear();
        byte[] text = names.text();
        for (int i = 0, last = 0, lastLength = 0; i < count; i++) {
            int start = names.offset(chosen[i]);
            int length = lengthAt(text, start);
            int from = start + varintBytes(length);
            int same = sameBytes(text, last, from, Math.min(length, lastLength));
            shared[i] = same;
            lengths[i] = length - same;
            tails.putWords(text, from + same, length - same);
            if (areSeries) {
                meterNumbers[i] = meters.number(text, from + length, start + names.length(chosen[i]) - from - length);
            }
            last = from;
            lastLength = length;
        }
        PackedNumbers.write(out.putVarint(count), shared, count);
        PackedNumbers.write(out, lengths, count);
        if (areSeries) {
            PackedNumbers.write(out.putBytes(meters.text(), 0, meters.bytes()), meterNumbers, count);
        }
        out.putBytes(tails.bytes());
    }

    private static int lengthAt(byte[] text, int at) {
        return text[at] >= 0 ? text[at] : new Decoder(new Bytes(text, at, text.length - at)).getInt();
    }

    private static int varintBytes(int length) {
        return length < 1 << 7 ? 1 : length < 1 << 14 ? 2 : 3;
    }

    /** The array goes on for two words after each. */
    private static int sameBytes(byte[] text, int one, int other, int most) {
        int first = Words.first(Decoder.fixedAt(text, one) ^ Decoder.fixedAt(text, other));
        int second = Words.first(Decoder.fixedAt(text, one + Long.BYTES) ^ Decoder.fixedAt(text, other + Long.BYTES));
        int same = first + (first >>> 3) * second;
        if (same < 2 * Long.BYTES) {
            return Math.min(same, most);
        }
        int place = Arrays.mismatch(text, one, one + most, text, other, other + most);
        return place < 0 ? most : place;
    }

    /** Defines them. A word must follow them in their array. */
    static void read(Decoder in, boolean areSeries, Names into) {
        int count = in.getInt();
        PackedNumbers shared = new PackedNumbers(in, count);
        PackedNumbers lengths = new PackedNumbers(in, count);
        Names meters = new Names(1);
        PackedNumbers meterNumbers = shared;
        if (areSeries) {
            meters.define(in.getBytes());
            meterNumbers = new PackedNumbers(in, count);
        }
        int tail = in.getBytes().offset();
        for (int i = 0, last = 0, start = into.offset(into.size()); i < count; i++) {
            int same = shared.getInt(i);
            int more = lengths.getInt(i);
            int meter = areSeries ? meterNumbers.getInt(i) : 0;
            int meterBytes = areSeries ? meters.length(meter) : 0;
            byte[] text = into.room(Integer.BYTES + same + more + meterBytes + Words.COPY_SLACK);
            int from = Encoder.putVarintAt(text, start, same + more);
            Words.copy(text, last, text, from, same);
            Words.copy(in.array(), tail, text, from + same, more);
            int end = from + same + more;
            if (areSeries) {
                Words.copy(meters.array(), meters.offset(meter), text, end, meterBytes);
            }
            into.keep(end + meterBytes - start);
            start = end + meterBytes;
            last = from;
            tail += more;
        }
    }
}

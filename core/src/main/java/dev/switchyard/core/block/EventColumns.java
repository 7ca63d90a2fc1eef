package dev.switchyard.core.block;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import java.util.Arrays;

/**
 * The events of one block in arrays, while it is made or judged. As bytes, its columns of numbers are {@link PackedNumbers}.
 *
 * <pre>
 * count     varint
 * series    numbers
 * sources   numbers
 * times     a varint unit in nanoseconds; then numbers of such units since 1970
 * amounts   numbers of scales, or ABSENT or WIDE; numbers of digits, or places in the bytes that follow; bytes of wide amounts
 * ids       see {@link IdColumn}
 * rests     see {@link StoredRests}
 * padding   8 bytes, so that the last number can be read with one load
 * </pre>
 */
final class EventColumns {
    /** About what an event's numbers take. */
    private static final int NUMBER_BYTES = 10;

    /** Its time and amount, and the numbers of its names, id, scale and rest. */
    private static final int WIDEST_NUMBER_BYTES = 34;

    private static final int WIDEST_PIECE_BYTES = 3;

    final IdColumn ids = new IdColumn();
    final RestColumn rests = new RestColumn();
    int count;
    int[] series = {};
    int[] sources = {};
    long[] timesNanos = {};

    private int[] scales = {};
    private long[] digits = {};
    private final Encoder wideAmounts = new Encoder(0);
    private final NumberColumn longs = new NumberColumn();
    private final StoredRests.Writer restWriter = new StoredRests.Writer();

    void clear() {
        count = 0;
        wideAmounts.truncate(0);
        ids.clear();
        rests.clear();
    }

    private void roomFor(int more) {
        if (series.length - count < more) {
            growTo(2 * count + more);
        }
    }

    private void growTo(int size) {
        series = Arrays.copyOf(series, size);
        sources = Arrays.copyOf(sources, size);
        timesNanos = Arrays.copyOf(timesNanos, size);
        scales = Arrays.copyOf(scales, size);
        digits = Arrays.copyOf(digits, size);
        ids.growTo(size);
        rests.growTo(size);
    }

    /** Begins an event. The caller then adds its id and its rest. */
    void add(int seriesNumber, int sourceNumber, long timeNanos, Amount amount) {
        roomFor(1);
        series[count] = seriesNumber;
        sources[count] = sourceNumber;
        timesNanos[count] = timeNanos;
        scales[count] = EventFormat.scaleOf(amount);
        digits[count++] = amount.isNarrow() ? amount.unscaled() : placeWide(amount);
    }

    /** Appends so many events of another block, from this one on. */
    void add(EventColumns other, int from, int events, Renumbering.OfBlock numbers) {
        int first = count;
        int firstPiece = rests.pieceCount();
        copy(other, from, events);
        numbers.series().translate(series, first, events);
        numbers.sources().translate(sources, first, events);
        numbers.pieces().translate(rests.pieces, firstPiece, rests.pieceCount() - firstPiece);
    }

    /** Appends all of another block, whose names are defined after so many of each kind. */
    void addAfter(EventColumns other, int seriesBefore, int sourcesBefore, int piecesBefore) {
        int first = count;
        int firstPiece = rests.pieceCount();
        copy(other, 0, other.count);
        for (int event = first; event < count; event++) {
            series[event] += seriesBefore;
            sources[event] += sourcesBefore;
        }
        int[] pieces = rests.pieces;
        for (int i = firstPiece, end = rests.pieceCount(); i < end; i++) {
            pieces[i] += piecesBefore & (-pieces[i] >> 31); // All but WHOLE.
        }
    }

    /** The caller must give their names and pieces this block's numbers. */
    void copy(EventColumns other, int from, int events) {
        roomFor(events);
        System.arraycopy(other.series, from, series, count, events);
        System.arraycopy(other.sources, from, sources, count, events);
        System.arraycopy(other.timesNanos, from, timesNanos, count, events);
        System.arraycopy(other.scales, from, scales, count, events);
        System.arraycopy(other.digits, from, digits, count, events);
        ids.add(other.ids, from, events);
        rests.add(other.rests, from, events);
        endCopy(other, events);
    }

    /** The same for so many events whose places are in {@code chosen}, in rising order, from {@code from} on. */
    void copy(EventColumns other, int[] chosen, int from, int events) {
        if (chosen[from + events - 1] - chosen[from] == events - 1) {
            copy(other, chosen[from], events);
            return;
        }
        roomFor(events);
        for (int i = 0, first = count; i < events; i++) {
            int event = chosen[from + i];
            series[first + i] = other.series[event];
            sources[first + i] = other.sources[event];
            timesNanos[first + i] = other.timesNanos[event];
            scales[first + i] = other.scales[event];
            digits[first + i] = other.digits[event];
        }
        ids.add(other.ids, chosen, from, events);
        rests.add(other.rests, chosen, from, events);
        endCopy(other, events);
    }

    private void endCopy(EventColumns other, int events) {
        for (int i = count; i < count + events && other.wideAmounts.size() > 0; i++) {
            if (isWide(i)) {
                digits[i] = placeWide(readAmount(scales[i], digits[i], other.wideAmounts.bytes(), new Amount()));
            }
        }
        count += events;
    }

    private int placeWide(Amount amount) {
        int place = wideAmounts.size();
        amount.write(wideAmounts);
        return place;
    }

    boolean isWide(int event) {
        return scales[event] == EventFormat.WIDE;
    }

    Amount amount(int event) {
        return readAmount(scales[event], digits[event], wideAmounts.bytes(), new Amount());
    }

    static Amount readAmount(int scale, long digits, Bytes wideAmounts, Amount into) {
        if (scale >= 0) {
            return into.set(digits, scale);
        }
        if (scale == EventFormat.ABSENT) {
            return into.setAbsent();
        }
        Decoder in = new Decoder(wideAmounts);
        in.skip((int) digits);
        into.read(in);
        return into;
    }

    /** About how large the block is so far. */
    int bytes() {
        return NUMBER_BYTES * count + ids.bytes() + wideAmounts.size() + rests.pieceCount() + rests.valueBytes();
    }

    /** How much larger it can turn out. */
    int wideningBytes() {
        return (WIDEST_NUMBER_BYTES - NUMBER_BYTES) * count + (WIDEST_PIECE_BYTES - 1) * rests.pieceCount();
    }

    /** @param toKeep see {@link StoredRests.Writer#write} */
    void write(Encoder out, boolean toKeep) {
        writeNumbers(out);
        ids.write(out);
        restWriter.write(rests, toKeep, out);
        out.putFixed(0);
    }

    /** The columns before the ids, which all formats share. */
    void writeNumbers(Encoder out) {
        out.putVarint(count);
        PackedNumbers.write(out, series, count);
        PackedNumbers.write(out, sources, count);
        longs.setTo(timesNanos, count).writeAsTimes(out);
        PackedNumbers.write(out, scales, count);
        longs.setTo(digits, count).writeTo(out);
        out.putBytes(wideAmounts.bytes());
    }

    /** Replaces the events with those of a block. They can then only be read, and only while its bytes stay. */
    void read(BlockReader block) {
        clear();
        roomFor(block.size());
        count = block.size();
        block.series.getAll(series, 0, count);
        block.sources.getAll(sources, 0, count);
        block.times.getAll(timesNanos, count, block.timeUnitNanos);
        block.scales.getAll(scales, 0, count);
        block.digits.getAll(digits, count, 1);
        wideAmounts.putRaw(block.wideAmounts);
        block.readRests(block.readIds(ids), rests);
    }
}

package dev.switchyard.core.block;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;

/**
 * Gathers the events of one block. Each event adds to every column once. Columns of numbers are {@link PackedNumbers}.
 *
 * <pre>
 * count     varint
 * series    numbers
 * sources   numbers
 * times     a varint unit in nanoseconds; then numbers of such units since 1970
 * amounts   numbers of scales, or ABSENT or WIDE; numbers of digits, or places in the bytes that follow; bytes of wide amounts
 * ids       numbers of lengths, or PACKED_ID for 16 bytes of UUID; bytes
 * rests     see {@link RestWriter}
 * padding   8 bytes, so that the last number can be read with one load
 * </pre>
 */
final class ColumnWriter {
    static final int ABSENT = EventFormat.ABSENT;
    static final int WIDE = EventFormat.WIDE;
    static final int PACKED_ID = 0;

    /** About what an event's numbers take. */
    private static final int NUMBER_BYTES = 10;
    /** Its time and amount, and the numbers of its names, id, scale and shape. */
    private static final int WIDEST_NUMBER_BYTES = 28;

    final RestWriter rests;

    private final NumberColumn series = new NumberColumn();
    private final NumberColumn sources = new NumberColumn();
    private final NumberColumn times = new NumberColumn();
    private final NumberColumn scales = new NumberColumn();
    private final NumberColumn digits = new NumberColumn();
    private final NumberColumn idLengths = new NumberColumn();
    private final Encoder wideAmounts = new Encoder();
    private final Encoder ids = new Encoder();
    private final Encoder out = new Encoder();
    private long[] gathered = {};
    private long timeUnitNanos = 1_000_000;

    ColumnWriter() {
        this(new RestWriter());
    }

    ColumnWriter(RestWriter rests) {
        this.rests = rests;
    }

    /** A column at a time, so that each loop is short and its branches always go one way. */
    void add(ScannedRun run, int[] chosen, int count) {
        if (gathered.length < Math.min(count, RestWriter.MAX_BATCH)) {
            gathered = new long[Math.min(2 * count, RestWriter.MAX_BATCH)];
        }
        for (int from = 0; from < count; from += gathered.length) {
            int events = Math.min(gathered.length, count - from);
            series.addAll(gather(run.series, chosen, from, events), events);
            sources.addAll(gather(run.sources, chosen, from, events), events);
            idLengths.addAll(gather(run.storedIdLengths, chosen, from, events), events);
            scales.addAll(gather(run.scales, chosen, from, events), events);
            addTimes(run.timesNanos(), chosen, from, events);
            addDigits(run, chosen, from, events);
            addIds(run, chosen, from, events);
            rests.add(run, chosen, from, events);
        }
    }

    private long[] gather(int[] column, int[] chosen, int from, int count) {
        long[] into = gathered;
        for (int i = 0; i < count; i++) {
            into[i] = column[chosen[from + i]];
        }
        return into;
    }

    private void addTimes(long[] timesNanos, int[] chosen, int from, int count) {
        long[] into = gathered;
        for (int i = 0; i < count; i++) {
            into[i] = noteUnit(timesNanos[chosen[from + i]]);
        }
        times.addAll(into, count);
    }

    private void addDigits(ScannedRun run, int[] chosen, int from, int count) {
        long[] into = gathered;
        for (int i = 0; i < count; i++) {
            int event = chosen[from + i];
            into[i] = run.scales[event] == WIDE ? placeWide(run.reread(event).value()) : run.digits[event];
        }
        digits.addAll(into, count);
    }

    private void addIds(ScannedRun run, int[] chosen, int from, int count) {
        for (int i = from; i < from + count; i++) {
            ids.putRaw(run.array, run.ids.idOffsets[chosen[i]], run.ids.idLengths[chosen[i]]);
        }
    }

    void addNames(int seriesNumber, int sourceNumber) {
        series.add(seriesNumber);
        sources.add(sourceNumber);
    }

    void addTime(long nanos) {
        times.add(noteUnit(nanos));
    }

    private long noteUnit(long nanos) {
        if (nanos % 1_000_000 != 0) {
            timeUnitNanos = Math.min(timeUnitNanos, nanos % 1000 == 0 ? 1000 : 1);
        }
        return nanos;
    }

    void addAmount(Amount amount) {
        scales.add(EventFormat.scaleOf(amount));
        digits.add(amount.isNarrow() ? amount.unscaled() : placeWide(amount));
    }

    private int placeWide(Amount amount) {
        int place = wideAmounts.size();
        amount.write(wideAmounts);
        return place;
    }

    void addId(byte[] array, int offset, int length, boolean packed) {
        idLengths.add(packed ? PACKED_ID : length);
        ids.putRaw(array, offset, length);
    }

    /** About how large the block is so far. */
    int bytes() {
        return NUMBER_BYTES * series.size() + ids.size() + wideAmounts.size() + rests.bytes();
    }

    int wideningBytes() {
        return (WIDEST_NUMBER_BYTES - NUMBER_BYTES) * series.size() + rests.wideningBytes();
    }

    /** Ends the block. The result is valid until the next is taken. */
    Bytes take() {
        if (series.size() == 0) {
            return Bytes.EMPTY;
        }
        out.truncate(0);
        out.putVarint(series.size());
        series.writeTo(out);
        sources.writeTo(out);
        times.writeTo(out.putVarint(timeUnitNanos), timeUnitNanos);
        timeUnitNanos = 1_000_000;
        scales.writeTo(out);
        digits.writeTo(out);
        move(wideAmounts);
        idLengths.writeTo(out);
        move(ids);
        rests.writeTo(out);
        return out.putFixed(0).bytes();
    }

    private void move(Encoder column) {
        out.putBytes(column.bytes());
        column.truncate(0);
    }
}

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
 * ids       see {@link IdColumn}
 * rests     see {@link RestWriter}
 * padding   8 bytes, so that the last number can be read with one load
 * </pre>
 */
final class ColumnWriter {
    static final int ABSENT = EventFormat.ABSENT;
    static final int WIDE = EventFormat.WIDE;

    /** About what an event's numbers take. */
    private static final int NUMBER_BYTES = 10;
    /** Its time and amount, and the numbers of its names, id, scale and rest. */
    private static final int WIDEST_NUMBER_BYTES = 30;

    final IdColumn ids = new IdColumn();
    final RestWriter rests;

    private final NumberColumn series = new NumberColumn();
    private final NumberColumn sources = new NumberColumn();
    private final NumberColumn times = new NumberColumn();
    private final NumberColumn scales = new NumberColumn();
    private final NumberColumn digits = new NumberColumn();

    private final Encoder wideAmounts = new Encoder();

    private final Encoder out = new Encoder();

    private long timeUnitNanos = 1_000_000;

    ColumnWriter() {
        this(new RestWriter());
    }

    ColumnWriter(RestWriter rests) {
        this.rests = rests;
    }

    void add(ScannedRun run, int[] chosen, int count) {
        for (int i = 0; i < count; i++) {
            addNames(run.series[chosen[i]], run.sources[chosen[i]]);
            addFields(run, chosen[i]);
        }
        rests.add(run, chosen, count);
    }

    void addAllButNames(ScannedRun run, int event) {
        addFields(run, event);
        rests.add(run, new int[] {event}, 1);
    }

    private void addFields(ScannedRun run, int event) {
        addTime(run.timesNanos()[event]);
        scales.add(run.scales[event]);
        digits.add(run.scales[event] == WIDE ? placeWide(run.reread(event).value()) : run.digits[event]);
        ids.add(run.array, run.ids.idOffsets[event], run.storedIdLengths[event]);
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

    /** About how large the block is so far. */
    int bytes() {
        return NUMBER_BYTES * series.size() + ids.bytes() + wideAmounts.size() + rests.bytes();
    }

    int wideningBytes() {
        return (WIDEST_NUMBER_BYTES - NUMBER_BYTES) * series.size();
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
        out.putBytes(wideAmounts.bytes());
        wideAmounts.truncate(0);
        ids.writeTo(out);
        rests.writeTo(out);
        return out.putFixed(0).bytes();
    }
}

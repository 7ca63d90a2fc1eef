package dev.switchyard.core.worker;

import dev.switchyard.core.block.Names;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Counts and sums by series number, so that no name is read until the commit. A window with many of the series has a cell at
 * each number. One with few, as a late window is, hashes the numbers.
 */
final class SeriesCells {
    /** Numbers from here on do not fit a cell. A writer starts its numbering again long before. */
    static final int MAX_NAMES = 1 << 22;

    // A cell's first word, from its lowest bit. Only an empty cell's is 0, and none is negative.
    private static final long SCALE_MASK = 31;
    private static final int SERIES_SHIFT = 5;
    private static final int WITHOUT_VALUE_SHIFT = 27;
    private static final int COUNT_SHIFT = 45;
    private static final long ONE = 1L << COUNT_SHIFT;
    private static final long ONE_WITHOUT_VALUE = ONE | 1L << WITHOUT_VALUE_SHIFT;

    /** Before a count of additions without a value could overflow into the count. */
    private static final long FULL = ONE << (COUNT_SHIFT - WITHOUT_VALUE_SHIFT - 1);

    private static final int SPREAD = 0x9E3779B9;
    private static final int LEAST_CELLS = 64;
    private static final int DENSE_FROM_ONE_IN = 4;
    private static final int ROWS_AT_ONCE = 256;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(SCALE_MASK + 1).toArray();

    final Names names;

    /** Two words for each cell. The second is the unscaled sum. */
    private long[] cells = new long[2 * LEAST_CELLS];

    private int multiplier = SPREAD;
    private int shift = Integer.numberOfLeadingZeros(LEAST_CELLS - 1);
    private int used;
    private int mostUsed = LEAST_CELLS / 2;

    private final Amount sum = new Amount();
    private final RowState state = new RowState();

    /** Keeps the compiler from dropping the loads in {@link #prefetch}. */
    long touched;

    SeriesCells(Names names) {
        this.names = names;
    }

    /** Loads these series' cells together, so that their cache misses overlap. */
    void prefetch(int[] series, int count) {
        long all = 0;
        for (int i = 0; i < count; i++) {
            all += cells[home(series[i]) & (cells.length - 1)];
        }
        touched = all;
    }

    private int home(int series) {
        return ((series * multiplier) >>> shift) << 1;
    }

    /**
     * Adds a narrow amount. It takes no branch on the scales, which in mixed decimals would be a coin toss.
     *
     * @param overflow gets the row so far, if its cell cannot take more
     */
    void add(int series, Amount amount, Encoder overflow) {
        if (used >= mostUsed || home(series) >= cells.length) {
            grow();
        }
        int at = find(series);
        long head = cells[at];
        int scale = Math.max((int) (head & SCALE_MASK), amount.scale());
        long heldFactor = POWERS_OF_TEN[scale - (int) (head & SCALE_MASK)];
        long addedFactor = POWERS_OF_TEN[scale - amount.scale()];
        long held = cells[at + 1] * heldFactor;
        long added = amount.unscaled() * addedFactor;
        long total = held + added;
        long lost = (Math.multiplyHigh(cells[at + 1], heldFactor) ^ (held >> 63))
                | (Math.multiplyHigh(amount.unscaled(), addedFactor) ^ (added >> 63))
                | ((held ^ total) & (added ^ total)) >> 63;
        long one = amount.isAbsent() ? ONE_WITHOUT_VALUE : ONE;
        if ((lost | (head & FULL)) == 0) {
            used += (int) ((head - 1) >>> 63);
            cells[at] = ((head & ~SCALE_MASK) + one) | (long) series << SERIES_SHIFT | scale;
            cells[at + 1] = total;
        } else {
            write(at, overflow);
            cells[at] = one | (long) series << SERIES_SHIFT | amount.scale();
            cells[at + 1] = amount.unscaled();
        }
    }

    /** The series' cell, or the empty one in which it belongs. */
    private int find(int series) {
        int at = home(series);
        while (((seriesOf(cells[at]) ^ series) & (-cells[at] >> 63)) != 0) {
            at = (at + 2) & (cells.length - 1);
        }
        return at;
    }

    private static int seriesOf(long head) {
        return (int) (head >>> SERIES_SHIFT) & (MAX_NAMES - 1);
    }

    private void grow() {
        boolean dense = names.size() <= DENSE_FROM_ONE_IN * Math.max(used, LEAST_CELLS);
        int size = Integer.highestOneBit(Math.max(LEAST_CELLS, dense ? names.size() : 2 * used)) * 2;
        multiplier = dense ? 1 : SPREAD;
        shift = dense ? 0 : Integer.numberOfLeadingZeros(size - 1);
        mostUsed = dense ? Integer.MAX_VALUE : size / 2;
        long[] old = cells;
        cells = new long[2 * size];
        for (int from = 0; from < old.length; from += 2) {
            if (old[from] != 0) {
                int to = find(seriesOf(old[from]));
                cells[to] = old[from];
                cells[to + 1] = old[from + 1];
            }
        }
    }

    /** @param rows gives the place for each row */
    void writeTo(Supplier<Encoder> rows) {
        int[] places = new int[ROWS_AT_ONCE];
        int[] series = new int[ROWS_AT_ONCE];
        for (int from = 0; from < cells.length; from += 2 * ROWS_AT_ONCE) {
            int count = gather(from, places, series);
            names.prefetch(series, 0, count);
            write(places, count, rows);
        }
    }

    private int gather(int from, int[] places, int[] series) {
        int count = 0;
        for (int at = from; at < Math.min(cells.length, from + 2 * ROWS_AT_ONCE); at += 2) {
            places[count] = at;
            series[count] = seriesOf(cells[at]);
            count += (int) (-cells[at] >>> 63);
        }
        return count;
    }

    private void write(int[] places, int count, Supplier<Encoder> rows) {
        for (int i = 0; i < count; i++) {
            write(places[i], rows.get());
        }
    }

    private void write(int at, Encoder out) {
        long head = cells[at];
        int series = seriesOf(head);
        long withoutValue = (head & (ONE - 1)) >>> WITHOUT_VALUE_SHIFT;
        out.putRaw(names.array(), names.offset(series), names.length(series));
        sum.set(cells[at + 1], (int) (head & SCALE_MASK));
        if (withoutValue == 0) {
            sum.write(out.putVarint(head >>> COUNT_SHIFT));
        } else {
            state.set(head >>> COUNT_SHIFT, sum).withoutValue(withoutValue).write(out);
        }
    }
}

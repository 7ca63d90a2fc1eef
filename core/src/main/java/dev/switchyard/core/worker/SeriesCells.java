package dev.switchyard.core.worker;

import dev.switchyard.core.block.Names;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts and sums by series number, so that no name is read until the commit. With many of the series it has a cell at each
 * number. With few, as in a late window, it hashes the numbers. Additions are made many at once, so that their cache misses overlap.
 */
final class SeriesCells {
    /** Numbers from here on do not fit a cell. A writer starts its numbering again long before. */
    static final int MAX_NAMES = 1 << 22;

    // A cell's first word, from its lowest bit. Only an empty cell's is 0, and none is negative.
    private static final long SCALE_MASK = 31;
    private static final int SERIES_SHIFT = 5;
    private static final int WITHOUT_VALUE_SHIFT = 27;
    private static final int COUNT_SHIFT = 45;
    private static final long COUNTS_MASK = -1L << WITHOUT_VALUE_SHIFT;
    private static final long SERIES_MASK = ~COUNTS_MASK & ~SCALE_MASK;
    private static final long ONE = 1L << COUNT_SHIFT;
    private static final long ONE_WITHOUT_VALUE = ONE | (1L << WITHOUT_VALUE_SHIFT);

    /** Before the additions without a value could overflow into the count. */
    private static final long FULL = ONE << (COUNT_SHIFT - WITHOUT_VALUE_SHIFT - 1);

    private static final int SPREAD = 0x9E3779B9;
    private static final int AT_ONCE = 64;
    private static final int DENSE_FROM_ONE_IN = 4;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(SCALE_MASK + 1).toArray();

    /** A row's key that takes the place of each series' own meter, with its length in front. */
    record Key(Bytes spelled, boolean declared) {}

    private final Names names;
    private final @Nullable Key key;
    private final Encoder overflow;

    /** Additions that wait, each as a cell of its own. */
    private final long[] waiting = new long[2 * AT_ONCE];

    private int waitingEnd;

    /** Two words for each cell. The second is the unscaled sum. */
    private long[] cells = new long[0];

    private int multiplier;
    private int shift;
    private int used;

    private final Amount sum = new Amount();
    private final RowState state = new RowState();

    /** Keeps the compiler from dropping the loads in {@link #prefetch}. */
    long touched;

    /** @param overflow gets a row so far, if its cell cannot take more */
    SeriesCells(Names names, @Nullable Key key, Encoder overflow) {
        this.names = names;
        this.key = key;
        this.overflow = overflow;
    }

    long memoryBytes() {
        return (long) Long.BYTES * (cells.length + waiting.length);
    }

    /** The amount must be narrow. */
    void add(int series, Amount amount) {
        long one = amount.isAbsent() ? ONE_WITHOUT_VALUE : ONE;
        waiting[waitingEnd] = one | ((long) series << SERIES_SHIFT) | amount.scale();
        waiting[waitingEnd + 1] = amount.unscaled();
        waitingEnd += 2;
        if (waitingEnd == waiting.length) {
            addWaiting();
        }
    }

    private void addWaiting() {
        boolean hasRoom = multiplier == 1 ? 2 * names.size() <= cells.length : 4 * (used + AT_ONCE) <= cells.length;
        if (!hasRoom) {
            grow();
        }
        prefetch();
        for (int next = addUntilFull(0); next < waitingEnd; next = addUntilFull(next + 2)) {
            int at = find(waiting[next]);
            write(at, overflow);
            cells[at] = waiting[next];
            cells[at + 1] = waiting[next + 1];
        }
        waitingEnd = 0;
    }

    private void prefetch() {
        long all = 0;
        for (int i = 0; i < waitingEnd; i += 2) {
            all += cells[home(waiting[i])];
        }
        touched = all;
    }

    /** Returns the first addition that its cell cannot take. It has no branch on scales, which would be a coin toss. */
    private int addUntilFull(int from) {
        for (int next = from; next < waitingEnd; next += 2) {
            long one = waiting[next];
            int at = find(one);
            long head = cells[at];
            int scale = Math.max((int) (head & SCALE_MASK), (int) (one & SCALE_MASK));
            long heldFactor = POWERS_OF_TEN[(int) ((scale - head) & SCALE_MASK)];
            long addedFactor = POWERS_OF_TEN[(int) ((scale - one) & SCALE_MASK)];
            long held = cells[at + 1] * heldFactor;
            long added = waiting[next + 1] * addedFactor;
            long total = held + added;
            long lost = (Math.multiplyHigh(cells[at + 1], heldFactor) ^ (held >> 63))
                    | (Math.multiplyHigh(waiting[next + 1], addedFactor) ^ (added >> 63))
                    | (((held ^ total) & (added ^ total)) >> 63);
            if ((lost | (head & FULL)) != 0) {
                return next;
            }
            used += (int) ((head - 1) >>> 63);
            cells[at] = (head & COUNTS_MASK) + (one & ~SCALE_MASK) + scale;
            cells[at + 1] = total;
        }
        return waitingEnd;
    }

    /** The cell with this one's series, or the empty one in which it belongs. */
    private int find(long head) {
        int at = home(head);
        while (((cells[at] ^ head) & SERIES_MASK & (-cells[at] >> 63)) != 0) {
            at = (at + 2) & (cells.length - 1);
        }
        return at;
    }

    private int home(long head) {
        return ((seriesOf(head) * multiplier) >>> shift) << 1;
    }

    private static int seriesOf(long head) {
        return (int) (head & SERIES_MASK) >>> SERIES_SHIFT;
    }

    private void grow() {
        boolean dense = names.size() <= DENSE_FROM_ONE_IN * (used + AT_ONCE);
        int size = 2 * Integer.highestOneBit(dense ? names.size() : 2 * (used + AT_ONCE));
        multiplier = dense ? 1 : SPREAD;
        shift = dense ? 0 : Integer.numberOfLeadingZeros(size - 1);
        long[] old = cells;
        cells = new long[2 * size];
        for (int from = 0; from < old.length; from += 2) {
            if (old[from] != 0) {
                int to = find(old[from]);
                cells[to] = old[from];
                cells[to + 1] = old[from + 1];
            }
        }
    }

    /** @param rows gives the place for each row. The overflow may get some too. */
    void writeTo(Supplier<Encoder> rows) {
        if (waitingEnd > 0) {
            addWaiting();
        }
        int[] places = new int[AT_ONCE];
        int[] series = new int[AT_ONCE];
        for (int from = 0; from < cells.length; from += 2 * AT_ONCE) {
            write(places, gather(from, places, series), rows);
        }
    }

    /** Finds the next few cells that are in use, and loads their names. */
    private int gather(int from, int[] places, int[] series) {
        int count = 0;
        for (int at = from; at < Math.min(cells.length, from + 2 * AT_ONCE); at += 2) {
            places[count] = at;
            series[count] = seriesOf(cells[at]);
            count += (int) (-cells[at] >>> 63);
        }
        names.prefetch(series, count);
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
        if (key == null) {
            out.putRaw(names.array(), names.offset(series), names.length(series));
        } else {
            out.putBytes(names.decode(series).getBytes()).putRaw(key.spelled);
        }
        state.set(head >>> COUNT_SHIFT, sum.set(cells[at + 1], (int) (head & SCALE_MASK)))
                .withoutValue((head & (ONE - 1)) >>> WITHOUT_VALUE_SHIFT)
                .declared(key != null && key.declared)
                .write(out);
    }
}

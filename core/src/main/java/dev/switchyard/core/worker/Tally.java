package dev.switchyard.core.worker;

import dev.switchyard.core.block.Names;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One smallest window's rows since they were last committed. The bulk of them are added by their series' number, with
 * no look-up. The rest, and whatever does not fit such a cell, are added by name, many at once, so that
 * their cache misses overlap. A series may so have several rows.
 */
final class Tally {
    private static final int SCALE_BITS = 8;
    private static final long SCALE_MASK = (1 << SCALE_BITS) - 1;
    private static final int COUNT_SHIFT = 36;
    private static final long ONE = 1L << COUNT_SHIFT;
    private static final long ONE_WITHOUT_VALUE = ONE | 1L << SCALE_BITS;

    private static final int MOST_WAITING_BYTES = 32 * 1024;

    private final RowAllowance allowance;
    private final List<SpilledRows> spilled = new ArrayList<>();
    private RowTable byName = new RowTable();
    /** Rows that have yet to be added to {@link #byName}. */
    private final Encoder waiting = new Encoder();

    private final RowState state = new RowState();
    private @Nullable Names names;
    /**
     * Two words for each number: the count, how many of those had no value, and the scale; and the unscaled sum. A cell
     * starts over once its count reaches the sign bit.
     */
    private long[] cells = new long[0];
    /** Keeps the compiler from dropping the loads in {@link #prefetch}. */
    long touched;

    Tally(RowAllowance allowance) {
        this.allowance = allowance;
    }

    /** Where to write a row that is to be added by name. */
    Encoder waiting() {
        return waiting;
    }

    void mergeIfMany() {
        if (waiting.size() >= MOST_WAITING_BYTES) {
            merge(0);
        }
    }

    /** Adds all that waits. Returns how many new rows came of what lay from this offset on. */
    int merge(int offset) {
        int before = byName.size();
        byName.addAll(new Bytes(waiting.array(), 0, offset));
        int between = byName.size();
        byName.addAll(new Bytes(waiting.array(), offset, waiting.size() - offset));
        waiting.truncate(0);
        allowance.take(byName.size() - before);
        return byName.size() - between;
    }

    /** From now on, series are numbered as in these names. */
    void numberBy(Names current) {
        if (!current.equals(names)) {
            Names old = names;
            for (int series = 0; old != null && 2 * series < cells.length; series++) {
                evict(old, series);
                mergeIfMany();
            }
            names = current;
        }
        if (cells.length < 2 * current.size()) {
            cells = Arrays.copyOf(cells, 3 * current.size() & ~1);
        }
    }

    /** Loads these series' cells together, so that their cache misses overlap. */
    void prefetch(int[] series, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += 2 * series[i] < cells.length ? cells[2 * series[i]] : 0;
        }
        touched = sum;
    }

    void add(Names from, int series, Amount amount) {
        // With a long grace, a window stays open after its cells were last grown.
        if (!from.equals(names) || 2 * series >= cells.length || !amount.isNarrow()) {
            RowReader.write(waiting, from.array(), from.offset(series), from.length(series), 1, amount);
            return;
        }
        long head = cells[2 * series];
        int scale = (int) (head & SCALE_MASK);
        long one = amount.isAbsent() ? ONE_WITHOUT_VALUE : ONE;
        try {
            if (amount.scale() <= scale && head >= 0) {
                cells[2 * series + 1] = Math.addExact(cells[2 * series + 1], amount.unscaledAt(scale));
                cells[2 * series] = head + one;
                return;
            }
        } catch (ArithmeticException tooLarge) {
            // The cell starts over, as it does for a finer scale.
        }
        evict(from, series);
        cells[2 * series] = one | amount.scale();
        cells[2 * series + 1] = amount.unscaled();
    }

    private void evict(Names from, int series) {
        if (count(series) > 0) {
            write(from, series, waiting);
            cells[2 * series] = 0;
            cells[2 * series + 1] = 0;
        }
    }

    long memoryBytes() {
        return byName.size() == 0 ? 0 : byName.memoryBytes();
    }

    /** Between events only, since an event's rows are counted in the table. */
    void spill(RowFiles.Draft file) {
        spilled.add(SpilledRows.of(byName, file));
        byName = new RowTable();
    }

    void deleteFiles() {
        spilled.forEach(rows -> rows.file().delete());
        spilled.clear();
    }

    void writeTo(CommitWriter commit, long windowStartS) {
        spilled.forEach(rows -> rows.writeTo(commit, windowStartS));
        Names from = names;
        for (int series = 0; from != null && 2 * series < cells.length; series++) {
            if (count(series) > 0) {
                write(from, series, commit.row(windowStartS));
            }
        }
        merge(0);
        byName.forEach(row -> byName.write(row, commit.row(windowStartS)));
    }

    private void write(Names from, int series, Encoder out) {
        if (withoutValue(series) == 0) {
            RowReader.write(out, from.array(), from.offset(series), from.length(series), count(series), sum(series));
        } else {
            stateOf(series).write(out.putRaw(from.array(), from.offset(series), from.length(series)));
        }
    }

    private long count(int series) {
        return cells[2 * series] >>> COUNT_SHIFT;
    }

    private long withoutValue(int series) {
        return (cells[2 * series] & (ONE - 1)) >>> SCALE_BITS;
    }

    private Amount sum(int series) {
        return new Amount().set(cells[2 * series + 1], (int) (cells[2 * series] & SCALE_MASK));
    }

    private RowState stateOf(int series) {
        return state.set(count(series), sum(series)).withoutValue(withoutValue(series));
    }
}

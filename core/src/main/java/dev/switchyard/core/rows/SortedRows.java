package dev.switchyard.core.rows;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rows in order of their tenants' and then their keys' bytes, with no object for each.
 */
public final class SortedRows {
    private static final int PREFETCH = 64;
    private static final int USUAL_ROW_BYTES = 32;

    private final Bytes all;
    /** Where each row begins, in order. */
    private final int[] starts;

    private final int size;
    private boolean hasMembers;
    /** Keeps the compiler from dropping the loads in {@link #prefetch}. */
    int touched;

    public SortedRows(List<Bytes> blocks) {
        all = blocks.size() == 1 ? blocks.get(0) : join(blocks);
        int[] found = new int[1 + all.length() / USUAL_ROW_BYTES];
        int count = 0;
        for (RowReader row = reader(); row.next(); count++) {
            found = count < found.length ? found : Arrays.copyOf(found, 2 * count);
            found[count] = row.seriesOffset();
            hasMembers |= !row.isPlain() && RowKey.hasMembers(row.aggregate());
        }
        size = count;
        starts = SeriesSort.sorted(all.array(), found, count);
    }

    private static Bytes join(List<Bytes> blocks) {
        Encoder out = new Encoder(blocks.stream().mapToInt(Bytes::length).reduce(0, Math::addExact));
        blocks.forEach(out::putRaw);
        return out.bytes();
    }

    public int size() {
        return size;
    }

    /** Whether there are rows that {@link RowFolder} would join. */
    public boolean hasMembers() {
        return hasMembers;
    }

    /** Gives a range of them as readers see them. */
    public void fold(int from, int until, Consumer<Row> out) {
        RowFolder folder = new RowFolder(out);
        RowReader row = reader();
        for (int i = from; i < until; i++) {
            folder.add(moveTo(i, row));
        }
        folder.flush();
    }

    /** All the rows, in no order. */
    public Bytes block() {
        return all;
    }

    /** One for {@link #moveTo}. */
    public RowReader reader() {
        return new RowReader(all);
    }

    /** Quickest when called in order. */
    public RowReader moveTo(int index, RowReader row) {
        if (index % PREFETCH == 0) {
            prefetch(index, Math.min(size, index + PREFETCH));
        }
        return row.moveTo(startOf(index));
    }

    /** Loads that do not depend on each other overlap, while reading the rows would wait for memory at each. */
    private void prefetch(int from, int until) {
        int sum = 0;
        for (int i = from; i < until; i++) {
            sum += all.array()[startOf(i)] + all.array()[Math.min(all.end() - 1, startOf(i) + USUAL_ROW_BYTES)];
        }
        touched = sum;
    }

    private int startOf(int index) {
        return starts[index];
    }
}

package dev.switchyard.core.rows;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rows in order of their tenants' and then their keys' bytes, with no object for each. Comparing names would miss the
 * cache at every step, so it sorts plain numbers: a few letters of each name, and then the next few where those tie.
 */
public final class SortedRows {
    /** Each takes 9 bits, which leaves room for the end of a name below every byte. */
    private static final int LETTERS = 4;

    private static final int PREFETCH = 64;
    private static final int USUAL_ROW_BYTES = 32;
    private static final int LETTER_BITS = 9;
    private static final int END_OF_TENANT = 1;
    private static final int ROW_BITS = Long.SIZE - 1 - LETTERS * LETTER_BITS;
    private static final long ROW_MASK = (1L << ROW_BITS) - 1;

    /** Rows that agree in their first {@code depth} letters. */
    private record Tie(int from, int until, int depth) {}

    private final Bytes all;
    private int[] starts = new int[8];
    private int size;
    private boolean hasMembers;
    /** Some letters, above the row's number. */
    private final long[] order;
    /** Keeps the compiler from dropping the loads in {@link #prefetch}. */
    int touched;

    public SortedRows(List<Bytes> blocks) {
        all = blocks.size() == 1 ? blocks.get(0) : join(blocks);
        for (RowReader row = reader(); row.next(); size++) {
            starts = size < starts.length ? starts : Arrays.copyOf(starts, 2 * size);
            starts[size] = row.seriesOffset();
            hasMembers |= !row.isPlain() && row.aggregate() == Aggregate.DISTINCT;
        }
        order = new long[size];
        Arrays.setAll(order, row -> row);
        ArrayDeque<Tie> ties = new ArrayDeque<>(List.of(new Tie(0, size, 0)));
        while (!ties.isEmpty()) {
            sort(ties.pop(), ties);
        }
    }

    private static Bytes join(List<Bytes> blocks) {
        Encoder out = new Encoder(blocks.stream().mapToInt(Bytes::length).reduce(0, Math::addExact));
        blocks.forEach(out::putRaw);
        return out.bytes();
    }

    private void sort(Tie tie, ArrayDeque<Tie> ties) {
        RowReader row = reader();
        for (int i = tie.from; i < tie.until; i++) {
            order[i] = lettersOf(moveTo(i, row), tie.depth) << ROW_BITS | (order[i] & ROW_MASK);
        }
        Arrays.sort(order, tie.from, tie.until);
        int from = tie.from;
        for (int i = from + 1; i <= tie.until; i++) {
            long letters = order[from] >>> ROW_BITS;
            if (i == tie.until || order[i] >>> ROW_BITS != letters) {
                if (i - from > 1 && letters != 0) {
                    ties.push(new Tie(from, i, tie.depth + LETTERS));
                }
                from = i;
            }
        }
    }

    private static long lettersOf(RowReader row, int depth) {
        Bytes tenant = row.tenantBytes();
        Bytes meter = row.keyBytes();
        long letters = 0;
        for (int at = depth; at < depth + LETTERS; at++) {
            int letter = at < tenant.length()
                    ? letter(tenant, at)
                    : at == tenant.length() ? END_OF_TENANT : letter(meter, at - tenant.length() - 1);
            letters = letters << LETTER_BITS | letter;
        }
        return letters;
    }

    private static int letter(Bytes name, int at) {
        return at < name.length() ? END_OF_TENANT + 1 + RowKey.rank(name.array()[name.offset() + at]) : 0;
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
        return starts[(int) (order[index] & ROW_MASK)];
    }
}

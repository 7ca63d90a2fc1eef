package dev.switchyard.core.ledger.reply;

import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.SortedRows;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A window's rows by tenant, then meter. They stay encoded, and a {@link Total} is made only for whoever asks. */
public final class Totals extends AbstractList<Total> {
    public static final Totals NONE = new Totals(List.of(), null);

    private final SortedRows rows;
    private final @Nullable Epoch owners;
    /** Where each row that readers see begins among the stored ones; null if they are the same. */
    private final int @Nullable [] firsts;

    /** No series may have two rows. The owners may be null only if there are no rows. */
    public Totals(List<Bytes> blocks, @Nullable Epoch owners) {
        rows = new SortedRows(blocks);
        this.owners = owners;
        firsts = rows.hasMembers() ? firstsOf(rows) : null;
    }

    private static int[] firstsOf(SortedRows rows) {
        RowReader before = rows.reader();
        RowReader row = rows.reader();
        return IntStream.rangeClosed(0, rows.size())
                .filter(i -> i == 0 || i == rows.size() || !rows.moveTo(i, row).joins(rows.moveTo(i - 1, before)))
                .toArray();
    }

    public SortedRows rows() {
        return rows;
    }

    public String owner(int bucket) {
        return Objects.requireNonNull(owners).owner(bucket);
    }

    @Override
    public Total get(int index) {
        List<Row> one = new ArrayList<>(1);
        rows.fold(firstOf(index), firstOf(index + 1), one::add);
        int bucket = Partitioner.bucket(one.get(0).tenant());
        return new Total(one.get(0), bucket, owner(bucket));
    }

    private int firstOf(int index) {
        return firsts == null ? index : firsts[index];
    }

    @Override
    public int size() {
        return firsts == null ? rows.size() : firsts.length - 1;
    }
}

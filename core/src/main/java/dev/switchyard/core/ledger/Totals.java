package dev.switchyard.core.ledger;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.SortedRows;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A window's rows by tenant, then meter. They stay encoded, and a {@link Total} is made only for whoever asks. */
public final class Totals extends AbstractList<Total> {
    public static final Totals NONE = new Totals(List.of(), null);

    private final SortedRows rows;
    private final @Nullable Epoch owners;

    /** No series may have two rows. The owners may be null only if there are no rows. */
    public Totals(List<Bytes> blocks, @Nullable Epoch owners) {
        rows = new SortedRows(blocks);
        this.owners = owners;
    }

    public SortedRows rows() {
        return rows;
    }

    public String owner(int bucket) {
        return Objects.requireNonNull(owners).owner(bucket);
    }

    @Override
    public Total get(int index) {
        RowReader row = rows.moveTo(index, rows.reader());
        int bucket = row.bucket();
        return new Total(
                row.tenant(),
                row.meter(),
                bucket,
                owner(bucket),
                row.count(),
                row.sum().toBigDecimal());
    }

    @Override
    public int size() {
        return rows.size();
    }
}

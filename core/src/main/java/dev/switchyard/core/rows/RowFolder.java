package dev.switchyard.core.rows;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import java.math.BigDecimal;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows that readers see from stored ones, which must come merged and in {@link RowReader#compare}'s order. It
 * joins the members of a distinct meter or a level without keeping them, and leaves out rows that differences have emptied.
 */
public final class RowFolder {
    private final Consumer<Row> out;

    // The meter that is being joined.
    private @Nullable Bytes key;
    private Bytes tenant = Bytes.EMPTY;
    private long count;
    private long withoutValue;
    private long members;
    private @Nullable BigDecimal levelSeconds;

    public RowFolder(Consumer<Row> out) {
        this.out = out;
    }

    public void add(RowReader row) {
        if (key != null && !row.isPartOf(tenant, key)) {
            flush();
        }
        if (row.state().isEmpty()) {
            return;
        }
        if (!RowKey.hasMembers(row.aggregate())) {
            out.accept(rowOf(row));
            return;
        }
        if (key == null) {
            tenant = Bytes.of(row.tenantBytes().copy());
            key = Bytes.of(RowKey.withoutMember(row.keyBytes()).copy());
        }
        count += row.count();
        withoutValue += row.withoutValue();
        members += Long.signum(row.count() - row.withoutValue());
        if (row.state().isDeclared()) {
            levelSeconds = row.sum().toBigDecimal();
        }
    }

    /** Call it after the last row. */
    public void flush() {
        if (key != null) {
            RowKey name = RowKey.read(key);
            out.accept(new Row(
                    RowReader.text(tenant),
                    name.meter(),
                    name.aggregate(),
                    name.dimensions(),
                    count,
                    withoutValue,
                    name.aggregate() == Aggregate.LEVEL ? levelSeconds : BigDecimal.valueOf(members)));
            levelSeconds = null;
            key = null;
            count = 0;
            withoutValue = 0;
            members = 0;
        }
    }

    private static Row rowOf(RowReader row) {
        RowKey name = row.key();
        boolean hasValue = name.aggregate() == Aggregate.SUM || !row.sum().isAbsent();
        return new Row(
                row.tenant(),
                name.meter(),
                row.isPlain() ? null : name.aggregate(),
                name.dimensions(),
                row.count(),
                row.withoutValue(),
                hasValue ? row.sum().toBigDecimal() : null);
    }
}

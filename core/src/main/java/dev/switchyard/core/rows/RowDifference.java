package dev.switchyard.core.rows;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;

/**
 * What must be added to one table to make it another. Counts, sums and the counts of distinct members are subtracted. A
 * largest, smallest or latest amount cannot be, so it {@linkplain RowState#replacing replaces} the old one. Differences
 * must therefore be added to their own window's rows, in order, before windows are merged.
 */
public final class RowDifference {
    private RowDifference() {}

    /** Otherwise its difference replaces. */
    public static boolean subtracts(Aggregate aggregate) {
        return aggregate == Aggregate.SUM || aggregate == Aggregate.DISTINCT;
    }

    /** A block, which is empty if the tables are equal. */
    public static Bytes between(RowTable before, RowTable after) {
        Encoder out = new Encoder();
        after.forEach(row -> {
            int old = before.find(after, row);
            if (old == RowTable.ABSENT || !after.isEqual(row, before, old)) {
                write(after, row, before.state(old), after.state(row), out);
            }
        });
        before.forEach(row -> {
            if (after.find(before, row) == RowTable.ABSENT) {
                write(before, row, before.state(row), after.state(RowTable.ABSENT), out);
            }
        });
        return out.bytes();
    }

    private static void write(RowTable table, int row, RowState before, RowState after, Encoder out) {
        if (before.isEmpty() && after.isEmpty()) {
            return;
        }
        long count = after.count() - before.count();
        RowState difference = new RowState();
        if (subtracts(table.aggregate(row))) {
            difference.set(
                    count,
                    new Amount()
                            .set(after.amount()
                                    .toBigDecimal()
                                    .subtract(before.amount().toBigDecimal())));
        } else {
            difference.set(count, after.amount()).at(after.timeNanos()).replacing();
        }
        difference
                .withoutValue(after.withoutValue() - before.withoutValue())
                .declared(before.isDeclared() || after.isDeclared())
                .write(out.putRaw(table.seriesBytes(row)));
    }
}

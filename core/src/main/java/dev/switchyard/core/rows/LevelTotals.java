package dev.switchyard.core.rows;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.math.BigDecimal;

/**
 * A level's rows over a span, which add up as sums do: they count its events, and their amount is level times seconds.
 * They are {@linkplain RowState#declared declared}, which tells them from a window's rows, whose value nobody has folded.
 */
public final class LevelTotals {
    private LevelTotals() {}

    /** The block, with only the counts of its levels' changes. It is the same object if it has no level. */
    public static Bytes counted(Bytes block) {
        if (!hasLevel(block)) {
            return block;
        }
        Encoder out = new Encoder(block.length());
        RowState counts = new RowState();
        Amount zero = new Amount().set(0, 0);
        for (RowReader row = new RowReader(block); row.next(); ) {
            if (row.isOfLevel()) {
                out.putBytes(row.tenantBytes()).putBytes(RowKey.withoutMember(row.keyBytes()));
                counts.set(row.count(), zero)
                        .withoutValue(row.withoutValue())
                        .declared(true)
                        .write(out);
            } else {
                row.copyTo(out);
            }
        }
        return out.bytes();
    }

    public static boolean hasLevel(Bytes block) {
        for (RowReader row = new RowReader(block); row.next(); ) {
            if (row.isOfLevel()) {
                return true;
            }
        }
        return false;
    }

    /** Appends a row that adds a value, and counts nothing. */
    public static void write(Bytes tenant, Bytes meter, Bytes dimensions, BigDecimal value, Encoder out) {
        out.putBytes(tenant).putLength(meter.length() + dimensions.length() + 3).putRaw(meter);
        out.putByte(RowKey.END)
                .putByte(RowKey.CODES.indexOf(Aggregate.LEVEL))
                .putRaw(dimensions)
                .putByte(RowKey.END);
        new RowState()
                .set(0, new Amount().set(value.stripTrailingZeros()))
                .declared(true)
                .write(out);
    }
}

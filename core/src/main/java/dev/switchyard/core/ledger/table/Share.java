package dev.switchyard.core.ledger.table;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Those rows of a block that are in some buckets. */
public record Share(Bytes rows, BucketSet buckets) {
    public static Share all(Bytes rows) {
        return new Share(rows, BucketSet.ALL);
    }

    /** Null if the block, whose rows are in the buckets {@code present}, has none of the wanted ones. */
    public static @Nullable Share of(Bytes rows, BucketSet present, BucketSet wanted) {
        if (wanted.containsAll(present)) {
            return rows.isEmpty() ? null : all(rows);
        }
        return wanted.complement().containsAll(present) ? null : new Share(rows, wanted);
    }

    public static BucketSet bucketsIn(Bytes rows) {
        BitSet present = new BitSet(Partitioner.BUCKETS);
        for (RowReader row = new RowReader(rows); row.next(); ) {
            present.set(row.bucket());
        }
        return BucketSet.of(present.stream());
    }

    /** Adds those of about the first {@code maxBytes} of the block, and returns the rest of it. */
    Bytes addTo(RowTable table, int maxBytes) {
        RowReader row = new RowReader(rows);
        int length = 0;
        while (length < maxBytes && row.next()) {
            length = row.end() - rows.offset();
        }
        table.addAll(new Share(new Bytes(rows.array(), rows.offset(), length), buckets).own());
        return new Bytes(rows.array(), rows.offset() + length, rows.length() - length);
    }

    /** As a block of their own. */
    public Bytes own() {
        return buckets.equals(BucketSet.ALL) ? rows : RunSet.rowsIn(buckets, rows);
    }
}

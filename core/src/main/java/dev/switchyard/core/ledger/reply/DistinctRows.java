package dev.switchyard.core.ledger.reply;

import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Both sides' distinct rows as readers see them, which is what a tolerance is about. Tables hold a row for each member. */
final class DistinctRows {
    /** Past this it forgets them all, whatever order they came in, and members are compared one by one. */
    private static final long MAX_BYTES = 16 << 20;

    private static final int ENTRY_BYTES = 200;

    /** One side of a row. */
    static final class Side {
        long count;
        long members;
        /** Those that the other side lacks. */
        long alone;
    }

    record Pair(Side owners, Side other) {
        /** A period counts a member once for each spelling, so equal numbers of members do not make equal rows. */
        long membersApart() {
            return Math.max(owners.alone, other.alone);
        }
    }

    private final Map<ByteBuffer, Pair> pairs = new HashMap<>();
    private long bytes;

    /** A member that both sides have must be in the same call for both. */
    void add(RowTable owners, RowTable other) {
        owners.forEach(row -> add(owners, row, other, true));
        other.forEach(row -> add(other, row, owners, false));
    }

    /** Null unless it knows the row that this stored one is a part of. */
    @Nullable
    Pair around(RowTable table, int row) {
        return pairs.isEmpty() || table.aggregate(row) != Aggregate.DISTINCT ? null : pairs.get(nameOf(table, row));
    }

    private void add(RowTable table, int row, RowTable opposite, boolean ofOwners) {
        if (bytes > MAX_BYTES || table.aggregate(row) != Aggregate.DISTINCT) {
            return;
        }
        Pair pair = pairs.computeIfAbsent(nameOf(table, row), name -> {
            bytes += name.capacity() + ENTRY_BYTES;
            return new Pair(new Side(), new Side());
        });
        RowState state = table.state(row);
        Side side = ofOwners ? pair.owners : pair.other;
        side.count += state.count();
        long member = Long.signum(state.count() - state.withoutValue());
        side.members += member;
        side.alone += opposite.find(table, row) == RowTable.ABSENT ? member : 0;
        if (bytes > MAX_BYTES) {
            pairs.clear();
        }
    }

    private static ByteBuffer nameOf(RowTable table, int row) {
        RowKey key = table.key(row);
        Bytes name = new RowKey(key.meter(), key.aggregate(), key.dimensions(), null)
                .seriesOf(table.series(row).getString());
        return ByteBuffer.wrap(name.copy());
    }
}

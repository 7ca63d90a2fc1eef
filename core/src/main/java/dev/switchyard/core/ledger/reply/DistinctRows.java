package dev.switchyard.core.ledger.reply;

import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.ClusterVersion;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Both sides' distinct rows as readers see them, which is what a tolerance is about. Tables hold a row for each member. */
final class DistinctRows {
    /** Up to release 0.5 it forgot them all past this, and members were compared one by one. */
    private static final long OLDER_MAX_BYTES = 16 << 20;

    private static final int ENTRY_BYTES = 200;

    /** One side of a row. */
    static final class Side {
        long count;
        long members;
        /** Those that the other side lacks. */
        long alone;

        Side(long count, long members, long alone) {
            this.count = count;
            this.members = members;
            this.alone = alone;
        }

        Side copy() {
            return new Side(count, members, alone);
        }
    }

    record Pair(Side owners, Side other) {
        Pair() {
            this(new Side(0, 0, 0), new Side(0, 0, 0));
        }

        /** A period counts a member once for each spelling, so equal numbers of members do not make equal rows. */
        long membersApart() {
            return Math.max(owners.alone, other.alone);
        }
    }

    private final long maxBytes;
    private final OtherMembers rest;
    /** A page has all of a bucket, or a sorted part of it, so only the rows at its two ends can be among these. */
    private final Map<ByteBuffer, Pair> acrossPages = new HashMap<>();

    private Map<ByteBuffer, Pair> page = new HashMap<>();
    private long bytes;

    DistinctRows(int clusterVersion, OtherMembers rest) {
        this.rest = rest;
        maxBytes = clusterVersion < ClusterVersion.SECOND ? OLDER_MAX_BYTES : Long.MAX_VALUE;
    }

    /** Takes every page in order, before any is compared. A member that both sides have must be in the same page for both. */
    void survey(RowTable owners, RowTable other) {
        Map<ByteBuffer, Pair> before = page;
        read(owners, other, name -> {
            Pair begun = before.get(name);
            if (begun != null) {
                acrossPages.put(name, begun);
                return begun;
            }
            bytes += name.capacity() + ENTRY_BYTES;
            return rest.of(name);
        });
    }

    /** Takes the page that is compared next. */
    void turnTo(RowTable owners, RowTable other) {
        read(owners, other, rest::of);
    }

    /** Null unless it knows the row that this stored one is a part of. */
    @Nullable
    Pair around(RowTable table, int row) {
        if (page.isEmpty() || bytes > maxBytes || table.aggregate(row) != Aggregate.DISTINCT) {
            return null;
        }
        ByteBuffer name = nameOf(table, row);
        return acrossPages.getOrDefault(name, page.get(name));
    }

    private void read(RowTable owners, RowTable other, Function<ByteBuffer, Pair> soFar) {
        page = new HashMap<>();
        count(owners, other, name -> page.computeIfAbsent(name, soFar));
    }

    static void count(RowTable owners, RowTable other, Function<ByteBuffer, Pair> soFar) {
        owners.forEach(row -> add(owners, row, other, soFar, Pair::owners));
        other.forEach(row -> add(other, row, owners, soFar, Pair::other));
    }

    private static void add(
            RowTable table, int row, RowTable opposite, Function<ByteBuffer, Pair> soFar, Function<Pair, Side> sideOf) {
        if (table.aggregate(row) != Aggregate.DISTINCT) {
            return;
        }
        RowState state = table.state(row);
        Side side = sideOf.apply(soFar.apply(nameOf(table, row)));
        side.count += state.count();
        long member = Long.signum(state.count() - state.withoutValue());
        side.members += member;
        side.alone += opposite.find(table, row) == RowTable.ABSENT ? member : 0;
    }

    private static ByteBuffer nameOf(RowTable table, int row) {
        return Differences.judgedAs(table.series(row).getString(), table.key(row));
    }
}

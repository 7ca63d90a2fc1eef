package dev.switchyard.core.ledger;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayDeque;
import java.util.function.IntFunction;

/**
 * A table that puts off adding rows until it is read, or until the ledger has time. All workers flush at one tick, and
 * adding their rows as they arrive would keep every read waiting behind them.
 */
final class LazyTable {
    private static final int MAX_BACKLOG_BYTES = 64 << 20;

    /** About a millisecond's work. */
    private static final int STEP_BYTES = 128 * 1024;

    private final RowTable table = new RowTable();
    private final ArrayDeque<Share> backlog = new ArrayDeque<>();
    private long backlogBytes;

    void add(Share share) {
        backlog.add(share);
        backlogBytes += share.rows().length();
        while (backlogBytes > MAX_BACKLOG_BYTES) {
            step();
        }
    }

    /** Adds a few rows. Returns false if there were none. */
    boolean step() {
        Share next = backlog.peek();
        if (next == null) {
            return false;
        }
        Bytes rest = next.addTo(table, STEP_BYTES);
        // Only now, so that a block which throws does so for every caller.
        backlog.remove();
        backlogBytes -= next.rows().length() - rest.length();
        if (!rest.isEmpty()) {
            backlog.addFirst(new Share(rest, next.buckets()));
        }
        return true;
    }

    /** With every row so far. */
    RowTable get() {
        while (!backlog.isEmpty()) {
            step();
        }
        return table;
    }

    /** Leaves the backlog as it is. */
    long[] countsByBucket() {
        long[] counts = new long[Partitioner.BUCKETS];
        table.forEach(row -> counts[table.bucket(row)] += table.count(row));
        for (Share share : backlog) {
            for (RowReader row = new RowReader(share.own()); row.next(); ) {
                counts[row.bucket()] += row.count();
            }
        }
        return counts;
    }

    /** For after the last row. Any thread may call the result, and the first call adds the backlog. */
    IntFunction<Bytes> blocks() {
        return bucket -> indexed().block(bucket);
    }

    private synchronized RowTable indexed() {
        get().index();
        return table;
    }

    void write(Encoder out) {
        out.putBytes(get().encode());
    }

    /** Takes what {@link #write} wrote, and adds it only later, so that a restarted ledger catches up first. */
    LazyTable read(Decoder in) {
        add(Share.all(in.getBytes()));
        return this;
    }

    long backlogBytes() {
        return backlogBytes;
    }

    long memoryBytes() {
        return table.memoryBytes() + backlogBytes;
    }
}

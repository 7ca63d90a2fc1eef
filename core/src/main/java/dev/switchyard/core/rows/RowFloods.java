package dev.switchyard.core.rows;

import dev.switchyard.protocol.Partitioner;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds a tenant whose events make more rows between two flushes than the ledger can take without delaying all windows.
 * Only a worker knows in time, since a job decides what rows an event makes. Any thread may call it. See
 * journal/ordinary-mistakes.md.
 */
public final class RowFloods {
    public static final long LIMIT_BYTES = 128 << 20;
    public static final String LIMIT =
            "the limit of " + (LIMIT_BYTES >> 20) + " MiB of different rows between two flushes";

    private static final int MOST_TENANTS = 4096;

    private final long limitBytes;
    private final Consumer<String> onFlood;
    private final long[] bytesByBucket = new long[Partitioner.BUCKETS];
    private final Map<String, long[]> bytesByTenant = new HashMap<>();
    private long bytes;

    /** @param onFlood hears a tenant when it passes the limit, and again for each quarter more */
    public RowFloods(long limitBytes, Consumer<String> onFlood) {
        this.limitBytes = limitBytes;
        this.onFlood = onFlood;
    }

    /** Counts a table's rows from a {@link RowTable#mark} on. It looks at buckets only past many rows, and at names only in a heavy bucket. */
    public synchronized void count(RowTable table, int mark) {
        bytes += table.mark() - mark;
        if (bytes > limitBytes / 8) {
            table.forEachSince(mark, row -> countRow(table, row));
        }
    }

    private void countRow(RowTable table, int row) {
        int bucket = table.bucket(row);
        bytesByBucket[bucket] += table.memoryBytes(row);
        if (bytesByBucket[bucket] <= limitBytes / 16) {
            return;
        }
        if (bytesByTenant.size() > MOST_TENANTS) {
            bytesByTenant.values().removeIf(own -> own[0] < limitBytes / MOST_TENANTS);
        }
        String tenant = table.series(row).getString();
        long[] own = bytesByTenant.computeIfAbsent(tenant, first -> new long[1]);
        own[0] += table.memoryBytes(row);
        if (own[0] > limitBytes) {
            own[0] -= limitBytes / 4;
            onFlood.accept(tenant);
        }
    }

    /** At each flush. */
    public synchronized void reset() {
        bytes = 0;
        Arrays.fill(bytesByBucket, 0);
        bytesByTenant.clear();
    }
}

package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.collections.Hashing;

/**
 * How many bytes of late events each tenant has on a node. It is a count-min sketch, so its size is fixed, and it errs only upward.
 * One thread counts, and any may read.
 */
final class TenantBytes {
    private static final int ROWS = 2;
    private static final int COLUMN_BITS = 12;

    private final AtomicLongArray counts = new AtomicLongArray(ROWS << COLUMN_BITS);
    private final Map<KeptList, Long> countedThrough = new HashMap<>();

    /** False once a replica has gone, whose bytes it cannot take back. */
    boolean countsOnly(Set<KeptList> lists) {
        return lists.containsAll(countedThrough.keySet());
    }

    /** Returns how far it has counted. */
    long catchUp(KeptList list) throws IOException {
        long through = list.readFrom(countedThrough.getOrDefault(list, 0L), records -> add(records, 1));
        countedThrough.put(list, through);
        return through;
    }

    /** @param records those that lay just before the list's present start */
    void dropped(KeptList list, Bytes records) {
        long uncounted = Math.max(0, list.files.start() - countedThrough.getOrDefault(list, 0L));
        add(new Bytes(records.array(), records.offset(), (int) Math.max(0, records.length() - uncounted)), -1);
    }

    long of(String tenant) {
        long least = Long.MAX_VALUE;
        for (int row = 0; row < ROWS; row++) {
            least = Math.min(least, counts.get(place(tenant, row)));
        }
        return least;
    }

    private void add(Bytes records, long sign) {
        for (Decoder in = new Decoder(records); in.hasMore(); ) {
            int from = in.position();
            Refusal refusal = Refusal.read(in);
            if (refusal.isAttempt()) {
                String tenant = refusal.decoded().tenant();
                for (int row = 0; row < ROWS; row++) {
                    counts.addAndGet(place(tenant, row), sign * (in.position() - from));
                }
            }
        }
    }

    private static int place(String tenant, int row) {
        int column = (Hashing.hash(tenant.hashCode()) >>> (row * COLUMN_BITS)) & ((1 << COLUMN_BITS) - 1);
        return row << COLUMN_BITS | column;
    }
}

package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

import dev.switchyard.core.block.Fingerprints;

/**
 * Looks fingerprints up in several {@link TagTable}s at once. Nearly all the cost is cache misses, so each step is a loop
 * of its own, whose loads the processor overlaps.
 */
final class Probes {
    private static final int BATCH = 256;

    interface Matches {
        void accept(int identity, int table);
    }

    private final int[] identityOf = new int[BATCH];
    private final int[] tableOf = new int[BATCH];
    private final int[] buckets = new int[BATCH];
    private final long[] addresses = new long[BATCH];
    /** The bucket's entry in the directory, under the next one's. */
    private final int[] bounds = new int[BATCH];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int touched;

    /** @param places of the identities to look up */
    void find(
            Fingerprints identities,
            int[] places,
            int count,
            TagTable[] tables,
            int firstTable,
            int endTable,
            Matches matches) {
        int pending = 0;
        for (int table = firstTable; table < endTable; table++) {
            TagTable searched = tables[table];
            for (int k = 0; k < count; k++) {
                identityOf[pending] = places[k];
                tableOf[pending] = table;
                buckets[pending] = SegmentFormat.block(identities.high(places[k]), searched.buckets());
                addresses[pending] = searched.bucketAddress(buckets[pending]);
                if (++pending == BATCH) {
                    probe(pending, identities, tables, matches);
                    pending = 0;
                }
            }
        }
        probe(pending, identities, tables, matches);
    }

    private void probe(int pending, Fingerprints identities, TagTable[] tables, Matches matches) {
        for (int k = 0; k < pending; k++) {
            bounds[k] = UNSAFE.getInt(addresses[k]);
        }
        for (int k = 0; k < pending; k++) {
            TagTable table = tables[tableOf[k]];
            addresses[k] = table.tagAddress(table.place(buckets[k], (char) bounds[k]));
        }
        int sum = 0;
        for (int k = 0; k < pending; k++) {
            sum += UNSAFE.getByte(addresses[k]) + UNSAFE.getByte(addresses[k] + TagTable.READ_BYTES - 1);
        }
        touched = sum;
        for (int k = 0; k < pending; k++) {
            long high = identities.high(identityOf[k]);
            int count = (char) ((bounds[k] >>> Character.SIZE) - bounds[k]);
            if (TagTable.mayHold(addresses[k], count, high)) {
                report(k, count, high, tables[tableOf[k]], matches);
            }
        }
    }

    private void report(int k, int count, long high, TagTable table, Matches matches) {
        int first = table.place(buckets[k], (char) bounds[k]);
        for (int place = first; place < first + count; place++) {
            if (UNSAFE.getChar(table.tagAddress(place)) == TagTable.tag(high)) {
                matches.accept(identityOf[k], tableOf[k]);
                return;
            }
        }
    }
}

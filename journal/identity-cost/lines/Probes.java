package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

import dev.switchyard.core.partition.Fingerprints;

/**
 * Looks fingerprints up in several {@link TagTable}s at once. Nearly all the cost is cache misses, so a batch first loads
 * all its lines, which the processor overlaps.
 */
final class Probes {
    private static final int BATCH = 256;

    interface Matches {
        /** @param slots a bit for each slot of the line that has the identity's tag */
        void accept(int identity, int table, int line, int slots);
    }

    private final long[] addresses = new long[BATCH];
    private final long[] highs = new long[BATCH];
    /** The table, over the identity. */
    private final long[] owners = new long[BATCH];

    private final int[] passedOn = new int[BATCH];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int touched;

    void find(Fingerprints identities, TagTable[] tables, Matches matches) {
        int pending = 0;
        for (int table = 0; table < tables.length; table++) {
            for (int from = 0; from < identities.size(); ) {
                int count = Math.min(identities.size() - from, BATCH - pending);
                start(identities, from, count, tables, table, pending);
                from += count;
                pending += count;
                if (pending == BATCH) {
                    pending = probe(pending, tables, matches);
                }
            }
        }
        while (pending > 0) {
            pending = probe(pending, tables, matches);
        }
    }

    private void start(Fingerprints identities, int from, int count, TagTable[] tables, int table, int at) {
        TagTable searched = tables[table];
        for (int i = 0; i < count; i++) {
            long high = identities.high(from + i);
            highs[at + i] = high;
            addresses[at + i] = searched.address(TagTable.home(high, searched.lines()));
            owners[at + i] = (long) table << Integer.SIZE | (from + i);
        }
    }

    /** Returns how many go on to another line, and moves them to the front of the batch. */
    private int probe(int pending, TagTable[] tables, Matches matches) {
        int sum = 0;
        for (int k = 0; k < pending; k++) {
            sum += UNSAFE.getByte(addresses[k]);
        }
        touched = sum;
        int left = 0;
        for (int k = 0; k < pending; k++) {
            if (TagTable.mayHold(addresses[k], highs[k])) {
                report(k, tables, matches);
            }
            passedOn[left] = k;
            left += TagTable.hasTrace(null, addresses[k], highs[k]);
        }
        for (int next = 0; next < left; next++) {
            int k = passedOn[next];
            TagTable table = tables[(int) (owners[k] >>> Integer.SIZE)];
            addresses[next] = table.address(TagTable.next(line(k, table), highs[k], table.lines()));
            highs[next] = highs[k];
            owners[next] = owners[k];
        }
        return left;
    }

    private void report(int k, TagTable[] tables, Matches matches) {
        int slots = TagTable.matches(null, addresses[k], highs[k]);
        if (slots != 0) {
            int table = (int) (owners[k] >>> Integer.SIZE);
            matches.accept((int) owners[k], table, line(k, tables[table]), slots);
        }
    }

    private int line(int k, TagTable table) {
        return (int) ((addresses[k] - table.address(0)) / TagTable.LINE_BYTES);
    }
}

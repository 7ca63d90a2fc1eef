package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

import dev.switchyard.core.block.Fingerprints;
import java.util.List;

/**
 * Puts fingerprints through the {@link Filter}s of many volumes, a layer at a time, so that three quarters need only the
 * first. Nearly all the cost is cache misses, so the loads have a loop of their own, in which the processor overlaps them.
 */
final class FilterProbes {
    private static final int BATCH = 1024;

    /** For each probe that is left: its place in the whole row, over its volume, over its place in {@link #patterns}. */
    private final long[] probes = new long[BATCH];

    private final long[] addresses = new long[BATCH];
    private final long[] highs = new long[BATCH];
    private final long[] patterns = new long[BATCH];
    private final int[] places = new int[BATCH];
    private List<Volume> volumes = List.of();
    /** By layer and then volume; 0 if it is not in memory. */
    private long[][] layers = new long[0][];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int touched;

    /** Call it whenever a volume or a layer has come or gone. */
    void use(List<Volume> indexed) {
        volumes = indexed;
        layers = new long[Filter.LAYERS + 1][indexed.size()];
        for (int layer = 0; layer < Filter.LAYERS; layer++) {
            for (int volume = 0; volume < indexed.size(); volume++) {
                OffHeap memory = indexed.get(volume).layer(layer);
                layers[layer][volume] = memory == null ? 0 : memory.start();
            }
        }
    }

    /** Adds a read to the search for each volume that may have an identity which is not found yet. */
    void find(Fingerprints identities, boolean[] found, FileSearch search) {
        for (int next = 0; next < identities.size() && !volumes.isEmpty(); ) {
            int count = 0;
            for (; next < identities.size() && count < BATCH; next++) {
                places[count] = next;
                highs[count] = identities.high(next);
                patterns[count] = Filter.pattern(identities.high(next), (int) identities.low(next));
                count += found[next] ? 0 : 1;
            }
            for (int volume = 0; volume < volumes.size(); ) {
                int left = 0;
                for (; volume < volumes.size() && left + count <= BATCH; volume++, left += count) {
                    aim(volume, count, left);
                }
                for (int layer = 0; left > 0; layer++) {
                    left = test(locate(left, layers[layer], identities, search));
                }
            }
        }
    }

    private void aim(int volume, int count, int first) {
        Filter filter = volumes.get(volume).index().filter();
        long placesEach = (long) filter.wordsEach() * Long.SIZE;
        for (int i = 0; i < count; i++) {
            long place = filter.slice(highs[i]) * placesEach + filter.place(highs[i]);
            probes[first + i] = place << Integer.SIZE | ((long) volume * BATCH + i);
        }
    }

    /** Those that have passed all their volume's layers go to the search. It returns how many others there are. */
    private int locate(int count, long[] starts, Fingerprints identities, FileSearch search) {
        int left = 0;
        for (int k = 0; k < count; k++) {
            long probe = probes[k];
            int volume = (int) probe / BATCH;
            if (starts[volume] == 0) {
                search.add(volumes.get(volume), identities, places[(int) probe & (BATCH - 1)]);
            } else {
                addresses[left] = starts[volume] + (probe >>> Integer.SIZE) / Long.SIZE * Filter.PAIR_BYTES;
                probes[left++] = probe;
            }
        }
        return left;
    }

    /** Keeps those that pass, and returns how many they are. */
    private int test(int count) {
        int sum = 0;
        for (int k = 0; k < count; k++) {
            sum += UNSAFE.getByte(addresses[k]) + UNSAFE.getByte(addresses[k] + Filter.PAIR_BYTES);
        }
        touched = sum;
        int left = 0;
        for (int k = 0; k < count; k++) {
            long probe = probes[k];
            long at = addresses[k];
            long pattern = patterns[(int) probe & (BATCH - 1)];
            int shift = (int) (probe >>> Integer.SIZE); // Only its low 6 bits count.
            long first = pattern << shift;
            long second = pattern >>> 1 >>> ~shift;
            int odd = Long.bitCount((UNSAFE.getLong(at) & first) ^ (UNSAFE.getLong(at + 16) & second))
                    | Long.bitCount((UNSAFE.getLong(at + 8) & first) ^ (UNSAFE.getLong(at + 24) & second));
            probes[left] = probe;
            left += ~odd & 1;
        }
        return left;
    }
}

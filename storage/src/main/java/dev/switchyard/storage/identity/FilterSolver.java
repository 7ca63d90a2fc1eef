package dev.switchyard.storage.identity;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Solves a {@link Filter}'s rows, one slice at a time, by Gaussian elimination. It cannot fail. */
final class FilterSolver {
    /** For each place, an equation whose first bit is there, or 0. */
    private final long[] equations;

    private final Filter filter;
    private final SplittableRandom random = new SplittableRandom(0);
    /** Of the equations that have no place of their own yet. */
    private int[] places = new int[0];

    private long[] patterns = new long[0];

    FilterSolver(Filter filter) {
        this.filter = filter;
        equations = new long[filter.wordsEach() * Long.SIZE];
    }

    void clear() {
        Arrays.fill(equations, 0);
    }

    /** Adds those that are in the slice. */
    void add(Decoded batch, int slice) {
        if (places.length < batch.size) {
            places = new int[2 * batch.size];
            patterns = new long[places.length];
        }
        int left = 0;
        for (int i = 0; i < batch.size; i++) {
            long high = batch.highs[i];
            if (filter.slice(high) == slice) {
                places[left] = filter.place(high);
                patterns[left++] = Filter.pattern(high, batch.lows[i]);
            }
        }
        while (left > 0) {
            left = step(equations, places, patterns, left);
        }
    }

    /**
     * Each equation takes its place if that is free. Otherwise the one that has it is subtracted, which moves it on, unless
     * nothing remains. It returns how many are left. A loop for each equation would wait for loads, and mispredict its end.
     */
    private static int step(long[] equations, int[] places, long[] patterns, int count) {
        int left = 0;
        for (int i = 0; i < count; i++) {
            int place = places[i];
            long pattern = patterns[i];
            long other = equations[place];
            long taken = -(other & 1);
            equations[place] = other | (pattern & ~taken);
            long rest = (pattern ^ other) & taken;
            int zeros = Long.numberOfTrailingZeros(rest);
            places[left] = place + zeros;
            patterns[left] = rest >>> zeros;
            left += 1 - (zeros >>> 6);
        }
        return left;
    }

    /** Fills in two more layers. Each bit depends on the one before, so four rows take hardly longer than one. */
    void solve(long[] layer, long[] nextLayer) {
        long[] all = equations;
        long noise = random.nextLong();
        long a = 0;
        long b = 0;
        long c = 0;
        long d = 0;
        for (int word = all.length / Long.SIZE - 1; word >= 0; word--) {
            for (int place = (word + 1) * Long.SIZE - 1; place >= word * Long.SIZE; place--) {
                long equation = all[place];
                if (equation == 0) {
                    // A bit that no equation binds is random, which is what makes the rows differ.
                    noise = noise * 6364136223846793005L + 1;
                    a = a << 1 | noise >>> 63;
                    b = b << 1 | (noise >>> 62 & 1);
                    c = c << 1 | (noise >>> 61 & 1);
                    d = d << 1 | (noise >>> 60 & 1);
                } else {
                    long later = equation >>> 1;
                    a = (a << 1) + (Long.bitCount(a & later) & 1);
                    b = (b << 1) + (Long.bitCount(b & later) & 1);
                    c = (c << 1) + (Long.bitCount(c & later) & 1);
                    d = (d << 1) + (Long.bitCount(d & later) & 1);
                }
            }
            layer[2 * word] = a;
            layer[2 * word + 1] = b;
            nextLayer[2 * word] = c;
            nextLayer[2 * word + 1] = d;
        }
    }
}

package dev.switchyard.load.generate;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.stream.IntStream;

/** Draws ranks with weights 1/r in constant time, by Walker's alias method. */
final class ZipfTable {
    /** For each rank, the chance of keeping it (32 bits) and the rank to take otherwise: one cache line a draw. */
    private final long[] cells;

    /** The weights are some or all of {@link #shares}, at any scale. */
    ZipfTable(double[] weights) {
        int size = weights.length;
        double mean = Arrays.stream(weights).sum() / size;
        double[] heights = Arrays.stream(weights).map(weight -> weight / mean).toArray();
        cells = new long[size];
        Deque<Integer> under = new ArrayDeque<>();
        Deque<Integer> over = new ArrayDeque<>();
        for (int rank = 0; rank < size; rank++) {
            cells[rank] = rank;
            (heights[rank] < 1 ? under : over).push(rank);
        }
        while (!under.isEmpty() && !over.isEmpty()) {
            int filled = under.pop();
            int donor = over.pop();
            cells[filled] = ((long) (heights[filled] * 0x1p32) << 32) | donor;
            heights[donor] -= 1 - heights[filled];
            (heights[donor] < 1 ? under : over).push(donor);
        }
    }

    int rank(long randomBits) {
        int rank = (int) (((randomBits >>> 32) * cells.length) >>> 32);
        long cell = cells[rank];
        // No branch, since the processor could not guess it.
        int keeps = (int) (((randomBits & 0xFFFF_FFFFL) - (cell >>> 32)) >> 63);
        return (rank & keeps) | ((int) cell & ~keeps);
    }

    /** With a positive {@code firstShare}, rank 0 has that share and the others divide the rest. */
    static double[] shares(int size, double firstShare) {
        double[] weights =
                IntStream.rangeClosed(1, size).mapToDouble(rank -> 1.0 / rank).toArray();
        if (firstShare > 0 && size > 1) {
            double rest = Arrays.stream(weights, 1, size).sum();
            Arrays.setAll(weights, rank -> rank == 0 ? firstShare : weights[rank] / rest * (1 - firstShare));
        }
        double sum = Arrays.stream(weights).sum();
        return Arrays.stream(weights).map(weight -> weight / sum).toArray();
    }
}

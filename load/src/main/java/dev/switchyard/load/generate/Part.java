package dev.switchyard.load.generate;

import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one of several generators sends, so that at equal rates they make one distribution together. Each has the
 * tenants of its range of buckets, but a tenant that would be much of one generator's load is sliced among several.
 *
 * @param senders the slices first, with shares of this generator's events
 */
record Part(List<Sender> senders, int slices) {
    /** A slice is at most one part in so many of a generator's load. */
    private static final int GRAIN = 8;

    record Sender(int rank, double share) {}

    /** The arrays have the share of all events, and the bucket, of each tenant by rank. Parts are numbered from 0. */
    static Part of(int part, int parts, double[] shares, int[] buckets) {
        double[] loads = new double[parts];
        List<Integer> large = new ArrayList<>();
        List<Integer> own = new ArrayList<>();
        for (int rank = 0; rank < shares.length; rank++) {
            int holder = ((buckets[rank] + 1) * parts - 1) / Partitioner.BUCKETS;
            if (slicesOf(shares[rank], parts) > 1) {
                large.add(rank);
            } else {
                loads[holder] += shares[rank] * parts;
                if (holder == part) {
                    own.add(rank);
                }
            }
        }
        double ownLoad = loads[part];
        List<Sender> slices = slice(large, part, shares, loads);
        // The small tenants fill what the slices leave, so that the large ones keep their exact shares.
        double room = Math.max(ownLoad / 2, 1 - (loads[part] - ownLoad));
        Stream<Sender> small = own.stream().map(rank -> new Sender(rank, shares[rank] * parts * room / ownLoad));
        return new Part(Stream.concat(slices.stream(), small).toList(), slices.size());
    }

    /** Gives each slice to the generator that has least so far, and returns those of one. */
    private static List<Sender> slice(List<Integer> large, int part, double[] shares, double[] loads) {
        List<Sender> slices = new ArrayList<>();
        for (int rank : large) {
            int count = slicesOf(shares[rank], loads.length);
            double slice = shares[rank] * loads.length / count;
            List<Integer> holders = IntStream.range(0, loads.length)
                    .boxed()
                    .sorted(Comparator.comparingDouble(holder -> loads[holder]))
                    .limit(count)
                    .toList();
            holders.forEach(holder -> loads[holder] += slice);
            if (holders.contains(part)) {
                slices.add(new Sender(rank, slice));
            }
        }
        return slices;
    }

    static int slicesOf(double share, int parts) {
        return (int) Math.min(parts, Math.ceil(share * parts * GRAIN));
    }
}

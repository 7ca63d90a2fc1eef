package dev.switchyard.storage.identity;

import java.util.List;

/**
 * How a node's memory is shared among its stores. The figures are from {@code journal/identities-for-a-day.md}.
 *
 * @param volumeEntries a store indexes its newest identities once they are so many
 * @param leaderBits of filter, for each indexed identity of a log that the node leads
 */
public record MemoryShare(long volumeEntries, double leaderBits, double followerBits) {
    public static final MemoryShare FIRST = new MemoryShare(Long.MAX_VALUE, 0, 0);

    /** A store fills in so many steps. More would need more merging, and fewer would leave more in tables. */
    public static final int VOLUMES = 24;

    /**
     * Each bit about halves the reads from the disk. A leader pays for those all day, and a follower only for the second
     * or two after it takes over.
     */
    private static final double LEADER_BONUS_BITS = 10;

    private static final double WHOLE_FILTER_BITS = 18;
    /** So that a small change in the tables does not have layers dropped and read again. */
    private static final double LEAST_RISE_BITS = 0.25;

    /** @param limit how many identities the node may come to hold */
    public MemoryShare next(long memoryBytes, long limit, List<MemoryUse> stores) {
        long entries = limit / Math.max(1, stores.size()) / VOLUMES;
        long spareBytes = memoryBytes
                - stores.stream().mapToLong(MemoryUse::unindexedBytes).sum();
        double bits = (double) Math.max(0, spareBytes) * Byte.SIZE;
        long all = stores.stream().mapToLong(MemoryUse::indexed).sum();
        long led = stores.stream()
                .filter(MemoryUse::leads)
                .mapToLong(MemoryUse::indexed)
                .sum();
        double evenly = (bits + LEADER_BONUS_BITS * (all - led)) / Math.max(1, all);
        double leader = steadied(leaderBits, Math.min(evenly, bits / Math.max(1, led)));
        double follower = steadied(followerBits, Math.min(leader, (bits - leader * led) / Math.max(1, all - led)));
        return new MemoryShare(entries, leader, follower);
    }

    private static double steadied(double before, double possible) {
        if (possible >= WHOLE_FILTER_BITS) {
            return WHOLE_FILTER_BITS;
        }
        return possible > before && possible < before + LEAST_RISE_BITS ? before : Math.max(0, possible);
    }
}

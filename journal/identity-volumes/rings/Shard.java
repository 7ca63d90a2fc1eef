package dev.switchyard.storage.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The tags of the fingerprints that start with the same few bits. Tables cannot be resized, so it adds a small one when
 * all are full, and drops one that has emptied. Each table costs a look-up one cache miss, and an insert nothing.
 */
final class Shard implements AutoCloseable {
    static final int BITS = 5;
    static final int COUNT = 1 << BITS;

    /** A follower looks nothing up. This bounds what its look-ups cost just after it is elected. */
    private static final int MAX_TABLES = 16;

    private static final long LEAST_TABLE_ENTRIES = 1024;

    private final int number;
    private final List<TagTable> tables = new ArrayList<>();
    private long nextSequence;
    /** What look-ups have spent on tables beyond the first, in about the time that it takes to rebuild one entry. */
    private long wasted;

    private Shard(int number, long firstSequence) {
        this.number = number;
        nextSequence = firstSequence;
    }

    static int of(long high) {
        return (int) (high >>> -BITS);
    }

    /**
     * Reads and checks its slices of the segments, whose sequence numbers count up from the one given, into one table.
     *
     * @param storeEntries how many the whole store is expected to hold
     */
    static Shard build(
            int number, List<Segment> segments, long firstSequence, long storeEntries, BooleanSupplier cancelled) {
        Shard shard = new Shard(number, firstSequence);
        if (segments.isEmpty()) {
            return shard;
        }
        long expected = storeEntries / COUNT;
        try {
            shard.tables.add(new TagTable(Math.max(LEAST_TABLE_ENTRIES, expected + expected / 8), firstSequence));
            Slice slice = new Slice();
            Lines batch = new Lines();
            for (int i = 0; i < segments.size() && !cancelled.getAsBoolean(); i++) {
                shard.add(segments.get(i), slice, batch);
            }
            return shard;
        } catch (RuntimeException e) {
            shard.close();
            throw e;
        }
    }

    /** Drops what is forgotten, and takes in the new segments. */
    void follow(LiveSegments live, Slice slice, Lines batch) {
        for (TagTable table : tables) {
            table.forgetBefore(live.firstSequence());
        }
        nextSequence = Math.max(nextSequence, live.firstSequence());
        while (nextSequence < live.nextSequence()) {
            add(live.get(nextSequence), slice, batch);
        }
        for (int i = tables.size() - 1; i >= 0; i--) {
            if (tables.get(i).entries() == 0) {
                tables.remove(i).close();
            }
        }
    }

    /** The oldest table with room takes it, so that the newest ones empty when the load falls. */
    private void add(Segment segment, Slice slice, Lines batch) {
        slice.read(segment, number);
        long sequence = nextSequence++;
        if (slice.size() == 0) {
            return;
        }
        int target = 0;
        while (target < tables.size() && !tables.get(target).canTake(slice, sequence)) {
            target++;
        }
        if (target == tables.size()) {
            tables.add(new TagTable(step(slice.size()), sequence));
        }
        tables.get(target).add(slice, sequence, batch);
    }

    /** One fifth to two, by the shard, so that the shards' empty space does not peak together. */
    private long step(int sliceEntries) {
        long share = entries() * (COUNT + number) / (5 * COUNT);
        // For a whole number of slices, as the room that is left over stays unused.
        long slices = Math.max(1, Math.round((double) share / sliceEntries));
        return Math.max(LEAST_TABLE_ENTRIES, slices * sliceEntries + sliceEntries / 8);
    }

    /** Squared, because a new leader's many tables also slow its acks. */
    void searched(long lookUps) {
        long extra = Math.max(0, tables.size() - 1);
        wasted += lookUps * extra * extra;
    }

    /** Whether its tables are too many, or have cost as much as a rebuild, or the oldest will run out of stamps. */
    boolean needsRebuild(LiveSegments live) {
        return tables.size() > MAX_TABLES
                || (tables.size() > 1 && wasted > live.entries() / COUNT)
                || (!tables.isEmpty() && tables.get(0).isWorn(live.firstSequence()));
    }

    /** Its room beyond what is tolerated for this many entries in the whole store. Negative if it has less. */
    long excess(long storeEntries) {
        long expected = storeEntries / COUNT;
        return tables.stream().mapToLong(TagTable::capacity).sum()
                - (expected + expected / 6 + LEAST_TABLE_ENTRIES * 5 / 4);
    }

    List<TagTable> tables() {
        return tables;
    }

    private long entries() {
        long entries = 0;
        for (TagTable table : tables) {
            entries += table.entries();
        }
        return entries;
    }

    long memoryBytes() {
        return tables.stream().mapToLong(TagTable::memoryBytes).sum();
    }

    @Override
    public void close() {
        tables.forEach(TagTable::close);
        tables.clear();
    }
}

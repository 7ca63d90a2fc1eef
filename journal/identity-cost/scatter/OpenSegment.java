package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;

/**
 * The newest identities in full. A leader's claims follow the added ones in each block, so they are in place already
 * when they are added.
 */
final class OpenSegment {
    /** It takes 15 bytes an identity, so it is kept to a small share of the store. */
    private static final int SHARE = 32;
    /** Each file must be made, synced and linked, so a small store allows it a larger share. */
    private static final long LEAST_LIMIT = 1 << 20;
    /** With more, the ends of its blocks would not stay in the cache. */
    private static final long GREATEST_LIMIT = 4 << 20;

    private final Claims claims = new Claims();
    private Blocks blocks = new Blocks(0);
    private int count;
    private EventTimes times = EventTimes.NONE;
    /** The size of recent generations. */
    private long usualEntries;

    /** With the claims. */
    Blocks blocks() {
        return blocks;
    }

    /** Without the claims. */
    int count() {
        return count;
    }

    int claimed() {
        return claims.size();
    }

    EventTimes times() {
        return times;
    }

    boolean hasRoomFor(int more) {
        return count + more <= blocks.capacity();
    }

    long memoryBytes() {
        return blocks.memoryBytes() + claims.memoryBytes();
    }

    void claim(long high, int low) {
        claims.append(high, low);
        blocks.put(high, low);
    }

    /** Whether these are the oldest claims, in their order. */
    boolean isClaimed(Fingerprints identities) {
        return claims.startWith(identities);
    }

    void dropClaims() {
        claims.forEach((high, low) -> blocks.takeOut(high));
        claims.removeOldest(claims.size());
    }

    /** They must be its oldest claims, unless it has none. */
    void add(Fingerprints identities, EventTimes theirs) {
        if (claims.size() > 0) {
            claims.removeOldest(identities.size());
        } else {
            blocks.putAll(identities);
        }
        count += identities.size();
        times = identities.size() == 0 ? times : times.and(theirs);
    }

    void generationEnded(long entries) {
        usualEntries = Math.max(entries, usualEntries * 3 / 4);
        claims.shrink();
    }

    /**
     * Gives up its entries, but not the claims, and makes room for an even share of the rest of the generation.
     *
     * @param sealedEntries how many of the open generation are then sealed
     */
    Blocks renew(long sealedEntries, long storeEntries) {
        long rest = usualEntries + usualEntries / 8 - sealedEntries;
        long expected = rest > 0 ? rest : 2 * sealedEntries;
        long limit = Math.max(LEAST_LIMIT, Math.min(GREATEST_LIMIT, storeEntries / SHARE));
        Blocks full = blocks;
        blocks = new Blocks(expected / (1 + expected / limit));
        claims.forEach((high, low) -> {
            full.takeOut(high);
            blocks.put(high, low);
        });
        count = 0;
        times = EventTimes.NONE;
        return full;
    }
}

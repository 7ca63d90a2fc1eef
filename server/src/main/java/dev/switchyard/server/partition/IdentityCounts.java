package dev.switchyard.server.partition;

import dev.switchyard.storage.identity.DiskIdentityStore;
import dev.switchyard.storage.identity.Holdings;

/**
 * A replica's identities, for other threads to read.
 *
 * @param stored in memory or only on disk
 */
public record IdentityCounts(long stored, long inMemory, long memoryBytes, Holdings holdings) {
    static final IdentityCounts NONE = new IdentityCounts(0, 0, 0, Holdings.NONE);

    static IdentityCounts of(DiskIdentityStore store) {
        return new IdentityCounts(store.size(), store.sizeInMemory(), store.memoryBytes(), store.holdings());
    }
}

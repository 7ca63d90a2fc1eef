package dev.switchyard.server.partition;

import dev.switchyard.storage.identity.DiskIdentityStore;
import dev.switchyard.storage.identity.Holdings;
import dev.switchyard.storage.identity.MemoryUse;

/**
 * A replica's identities, for other threads to read.
 *
 * @param forgottenThroughS the largest long while that is not known
 */
public record IdentityCounts(long stored, long memoryBytes, MemoryUse use, Holdings holdings, long forgottenThroughS) {
    static final IdentityCounts NONE = new IdentityCounts(0, 0, MemoryUse.NONE, Holdings.NONE, Long.MAX_VALUE);

    static IdentityCounts of(DiskIdentityStore store) {
        return new IdentityCounts(
                store.size(), store.memoryBytes(), store.memoryUse(), store.holdings(), store.forgottenThroughS());
    }
}

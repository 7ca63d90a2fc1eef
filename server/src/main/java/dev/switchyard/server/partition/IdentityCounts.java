package dev.switchyard.server.partition;

import dev.switchyard.storage.identity.DiskIdentityStore;
import dev.switchyard.storage.identity.Holdings;
import dev.switchyard.storage.identity.MemoryUse;

/** A replica's identities, for other threads to read. */
public record IdentityCounts(long stored, long memoryBytes, MemoryUse use, Holdings holdings) {
    static final IdentityCounts NONE = new IdentityCounts(0, 0, MemoryUse.NONE, Holdings.NONE);

    static IdentityCounts of(DiskIdentityStore store) {
        return new IdentityCounts(store.size(), store.memoryBytes(), store.memoryUse(), store.holdings());
    }
}

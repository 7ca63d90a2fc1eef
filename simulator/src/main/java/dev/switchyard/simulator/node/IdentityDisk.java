package dev.switchyard.simulator.node;

import dev.switchyard.core.partition.IdentityStore;
import org.jspecify.annotations.Nullable;

/** Where one replica keeps its identities, from one start to the next. */
interface IdentityDisk {
    /** A snapshot's identities, which any replica's disk in the same world can start from. */
    interface Saved {}

    /**
     * Ends the store that it gave last, and starts another.
     *
     * @param index that of the snapshot
     * @param cached whether what the last store wrote has survived
     */
    IdentityStore open(@Nullable Saved snapshot, long index, boolean cached);

    Saved save(long throughIndex);
}

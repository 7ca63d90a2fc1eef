package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import org.jspecify.annotations.Nullable;

/** The part of an {@link IdentityStore} that judging needs. */
public interface IdentityLookup {
    /** Reads that would hold up the store's thread. Any other thread may run it, once. */
    interface Search extends Runnable {}

    /**
     * Sets {@code found[i]} to whether each identity has been added and is remembered. It may find claimed ones too.
     *
     * @param finished what an earlier call for the same identities returned, once it has run; otherwise null. One
     *     that has not run finds nothing.
     * @return null if it has answered; otherwise what must run before it is asked again
     */
    @Nullable
    Search find(Fingerprints identities, boolean[] found, @Nullable Search finished);

    /**
     * Directly follows a {@link #find} that has answered. It takes the identities in order, and marks those that are claimed as found too. One that is
     * not found, and is {@code wanted}, is claimed: the leader has accepted it, and will {@link IdentityStore#add} it once
     * it is applied.
     */
    void claim(Fingerprints identities, boolean[] wanted, boolean[] found);

    /**
     * Follows {@link #claim}, for one of its identities. No replica forgets that one before its {@link #forgottenThroughS}
     * has reached this time. To say an earlier time only costs room.
     */
    default long heldThroughS(Fingerprints identities, int index) {
        return Long.MAX_VALUE;
    }

    /** Claims identities that it may hold already, after all other claims so far. Only a store that forgets needs it. */
    default void claimAgain(Fingerprints identities) {}

    /** An identity whose time is later than this, and that is not found, has never counted. Replicas differ in it. */
    long forgottenThroughS();

    /** It holds every identity that its log has accepted from this log time on. To say a later one only refuses backfills. */
    default long rememberedSinceS() {
        return Long.MAX_VALUE;
    }

    /** An event with this time or an earlier one may have counted in a lost cluster or a lost entry, of which no log has a trace. */
    default long inheritedThroughS() {
        return Long.MAX_VALUE;
    }

    /** Forgets the claims that were never added. */
    void dropClaims();
}

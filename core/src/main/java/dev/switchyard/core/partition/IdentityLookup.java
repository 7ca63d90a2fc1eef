package dev.switchyard.core.partition;

/** The part of an {@link IdentityStore} that judging needs. */
public interface IdentityLookup {
    /**
     * Takes the identities in order, and sets {@code found[i]} to whether each is remembered or claimed. One that is not
     * found, and is {@code wanted}, is claimed: the leader has accepted it, and will {@link IdentityStore#add} it once it is applied.
     */
    void findOrClaim(Fingerprints identities, boolean[] wanted, boolean[] found);

    /** An identity whose time is later than this, and that is not found, has never counted. Replicas differ in it. */
    long forgottenThroughS();

    /** Forgets the claims that were never added. */
    void dropClaims();
}

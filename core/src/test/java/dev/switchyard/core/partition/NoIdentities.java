package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import org.jspecify.annotations.Nullable;

/** Every event here is new. */
public final class NoIdentities implements IdentityStore {
    long forgottenServed;

    @Override
    public boolean covers(long index) {
        return true;
    }

    @Override
    public void add(Fingerprints identities, long earliestS, long latestS) {}

    @Override
    public @Nullable Search find(Fingerprints identities, boolean[] found, @Nullable Search finished) {
        return null;
    }

    @Override
    public void claim(Fingerprints identities, boolean[] wanted, boolean[] found) {}

    @Override
    public long forgottenThroughS() {
        return 0;
    }

    @Override
    public void dropClaims() {}

    @Override
    public void closeGeneration(long index, long keepThrough, long logTimeS) {}

    @Override
    public void forget(long served, long logTimeS) {
        forgottenServed = served;
    }

    @Override
    public void olderReleaseStoppedBy(long logTimeS) {}
}

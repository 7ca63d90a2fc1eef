package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import java.util.HashSet;
import java.util.Set;

/**
 * The identities that a log has taken since its last tick. A restore logs each event at its own tick, so only these can show that
 * it has sent one before. An earlier event with the same identity is one that the lost cluster had forgotten.
 */
final class TickIdentities {
    private record Fingerprint(long high, int low) {}

    private final Set<Fingerprint> taken = new HashSet<>();

    TickIdentities copy() {
        TickIdentities copy = new TickIdentities();
        copy.taken.addAll(taken);
        return copy;
    }

    void addAll(Fingerprints identities) {
        for (int i = 0; i < identities.size(); i++) {
            taken.add(of(identities, i));
        }
    }

    /** As {@link IdentityLookup#find} and {@link IdentityLookup#claim}, for the first so many. */
    void claim(Fingerprints identities, int count, boolean[] wanted, boolean[] found) {
        for (int i = 0; i < count; i++) {
            found[i] = wanted[i] ? !taken.add(of(identities, i)) : taken.contains(of(identities, i));
        }
    }

    void clear() {
        taken.clear();
    }

    private static Fingerprint of(Fingerprints identities, int i) {
        return new Fingerprint(identities.high(i), (int) identities.low(i));
    }
}

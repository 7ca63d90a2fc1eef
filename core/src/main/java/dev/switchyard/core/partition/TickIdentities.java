package dev.switchyard.core.partition;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.ScannedRun;
import java.util.HashSet;
import java.util.Set;

/**
 * The identities that a log has taken since its last tick. A restore logs each event at its own tick, so only these can show that
 * it has sent one before. An earlier event with the same identity is one that the lost cluster had forgotten. So is one with another time: the
 * backfills that were waiting all come at the last tick.
 */
final class TickIdentities {
    private record Fingerprint(long high, int low, long timeNanos) {}

    private final Set<Fingerprint> taken = new HashSet<>();

    TickIdentities copy() {
        TickIdentities copy = new TickIdentities();
        copy.taken.addAll(taken);
        return copy;
    }

    void addAll(BlockReader events, IdentityKey key) {
        Fingerprints identities = new Fingerprints();
        events.another().fingerprintAll(key, identities);
        for (int i = 0; events.next(); i++) {
            taken.add(of(identities, i, events.timeNanos()));
        }
    }

    /** As {@link IdentityLookup#find} and {@link IdentityLookup#claim}. */
    void claim(Fingerprints identities, ScannedRun run, boolean[] wanted, boolean[] found) {
        for (int i = 0; i < run.count(); i++) {
            Fingerprint event = of(identities, i, run.timesNanos()[i]);
            found[i] = wanted[i] ? !taken.add(event) : taken.contains(event);
        }
    }

    void clear() {
        taken.clear();
    }

    private static Fingerprint of(Fingerprints identities, int i, long timeNanos) {
        return new Fingerprint(identities.high(i), (int) identities.low(i), timeNanos);
    }
}

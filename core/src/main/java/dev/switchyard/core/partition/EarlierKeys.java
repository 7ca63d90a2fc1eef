package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.ScannedRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Has each event also looked up as the clusters that this one has moved from knew it. */
final class EarlierKeys {
    static final EarlierKeys NONE = new EarlierKeys(List::of);

    private final Supplier<List<KeySeeds>> inUse;
    private final Map<KeySeeds, IdentityKey> derived = new HashMap<>();

    EarlierKeys(Supplier<List<KeySeeds>> inUse) {
        this.inUse = inUse;
    }

    /** Appends the run's fingerprints once for each key, its own and some more, and returns those. */
    List<KeySeeds> fingerprint(ScannedRun run, List<KeySeeds> more, Fingerprints into) {
        List<KeySeeds> keys = more.isEmpty()
                ? inUse.get()
                : Stream.concat(inUse.get().stream(), more.stream()).distinct().toList();
        for (KeySeeds key : keys) {
            run.fingerprintUnder(
                    derived.computeIfAbsent(key, seeds -> new IdentityKey(seeds.high(), seeds.low())), into);
        }
        return keys;
    }

    /** An event is found if it is under any key, and is claimed only under the cluster's own. */
    static void fold(int events, int fingerprints, boolean[] found, boolean[] wanted) {
        for (int i = events; i < fingerprints; i++) {
            found[i % events] |= found[i];
            wanted[i] = false;
        }
    }
}

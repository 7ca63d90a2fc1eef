package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.util.List;

/**
 * Looks one run's identities up in volumes that have left memory, whatever their times, since a resend with a new
 * time looks like any new event. Any thread may run it, once.
 */
final class Sweep {
    private final List<Volume> oldestFirst;
    private final Decoded identities = new Decoded();

    Sweep(List<Volume> oldestFirst, Fingerprints asked) {
        this.oldestFirst = oldestFirst;
        identities.extend(asked.size());
        for (int i = 0; i < identities.size; i++) {
            identities.highs[i] = asked.high(i);
            identities.lows[i] = (int) asked.low(i);
        }
    }

    /** Marks those that it finds, and passes over those that are marked. However slow, it never stops short of what was promised. */
    void run(boolean[] found, OpenFiles files) {
        for (int place = oldestFirst.size() - 1; place >= 0; place--) {
            Volume volume = oldestFirst.get(place);
            for (int i = 0; i < identities.size; i++) {
                found[i] = found[i] || volume.contains(identities.highs[i], identities.lows[i], files);
            }
        }
    }
}

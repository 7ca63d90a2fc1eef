package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.util.Arrays;

/** Tag matches of one batch, to be confirmed against the full fingerprints. */
final class Candidates implements AutoCloseable {
    private final LiveSegments live;
    private final OpenFiles files = new OpenFiles();
    private long[] matches = new long[16];
    private int count;

    Candidates(LiveSegments live) {
        this.live = live;
    }

    void add(int identity, long sequence) {
        if (count == matches.length) {
            matches = Arrays.copyOf(matches, 2 * count);
        }
        matches[count++] = ((sequence - live.firstSequence()) << Integer.SIZE) | identity;
    }

    /** Goes segment by segment, so that a large resend opens each file once. */
    void confirm(Fingerprints identities, boolean[] found) {
        int total = count;
        count = 0;
        Arrays.sort(matches, 0, total);
        for (int m = 0; m < total; m++) {
            int i = (int) matches[m];
            Segment segment = live.get(live.firstSequence() + (matches[m] >>> Integer.SIZE));
            found[i] = found[i] || segment.contains(identities.high(i), (int) identities.low(i), files);
        }
    }

    void release(Segment forgotten) {
        files.close(forgotten);
    }

    @Override
    public void close() {
        files.close();
    }
}

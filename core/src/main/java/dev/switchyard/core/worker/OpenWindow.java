package dev.switchyard.core.worker;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Window;

/** One smallest window in a run: which buckets the run computes, and its rows since they were last committed. */
final class OpenWindow {
    final long startS;
    final BucketSet share;
    final boolean hasAll;
    final Tally tally;

    private final long startNanos;
    private final long endNanos;
    private final long[] shareWords;

    OpenWindow(Window window, BucketSet share, Tally tally) {
        this.share = share;
        this.tally = tally;
        startS = window.startS();
        startNanos = EventFormat.nanos(startS, 0);
        endNanos = EventFormat.nanos(window.endS(), 0);
        shareWords = share.words();
        hasAll = share.equals(BucketSet.ALL);
    }

    boolean holds(long timeNanos) {
        return timeNanos >= startNanos && timeNanos < endNanos;
    }

    /** 1 or 0, for counting with no branch: in a ramp it would be a coin toss. */
    int has(int bucket) {
        return (int) (shareWords[bucket >>> 6] >>> bucket) & 1;
    }
}

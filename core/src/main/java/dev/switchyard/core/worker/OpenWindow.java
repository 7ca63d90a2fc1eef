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

    /** A bit for each of up to 64 events that the window holds. */
    long holds(long[] timesNanos, int from, int until) {
        long bits = 0;
        for (int i = from; i < until; i++) {
            bits |= (holds(timesNanos[i]) ? 1L : 0L) << i;
        }
        return bits;
    }

    /** Likewise for those in its share. It takes no branch, which in a ramp would be a coin toss. */
    long shares(char[] buckets, long[] series, int from, int until) {
        long bits = 0;
        for (int i = from; i < until; i++) {
            bits |= has(buckets[(int) series[i]]) << i;
        }
        return bits;
    }

    /** 1 or 0. */
    long has(int bucket) {
        return shareWords[bucket >>> 6] >>> bucket & 1;
    }
}

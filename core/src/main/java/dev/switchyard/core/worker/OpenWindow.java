package dev.switchyard.core.worker;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Window;

/** One smallest window in a run: which buckets the run computes, and its rows since they were last committed. */
final class OpenWindow {
    final long startS;
    final Tally tally;
    private final BucketSet share;
    private final boolean hasAll;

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

    /** A bit for each of the 64 events from this one of the stretch, set if it is in the window. */
    long holds(BlockReader stretch, int from) {
        return stretch.within(from, startNanos, endNanos);
    }

    /** Likewise if it is in the share. */
    long shares(BlockReader stretch, int from) {
        return hasAll ? -1 : stretch.inBuckets(from, shareWords);
    }

    boolean shares(BlockReader event) {
        return hasAll || share.contains(event.seriesNames().buckets()[event.series()]);
    }
}

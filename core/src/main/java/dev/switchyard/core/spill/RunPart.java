package dev.switchyard.core.spill;

import dev.switchyard.core.timeline.BucketSet;

/** The rows that a run has in some buckets. Two are never equal, since a table may hold the same rows twice. */
public final class RunPart {
    public final Run run;
    public final BucketSet buckets;

    public RunPart(Run run, BucketSet buckets) {
        this.run = run;
        this.buckets = buckets;
    }

    public RunPart only(BucketSet wanted) {
        return new RunPart(run, within(wanted));
    }

    public boolean isOnHeap() {
        return run instanceof HeapRun;
    }

    Source<Page> pages(BucketSet wanted) {
        return run.pages(within(wanted));
    }

    private BucketSet within(BucketSet wanted) {
        return buckets.equals(BucketSet.ALL) ? wanted : buckets.intersection(wanted);
    }
}

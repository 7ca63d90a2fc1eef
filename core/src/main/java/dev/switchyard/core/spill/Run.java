package dev.switchyard.core.spill;

import dev.switchyard.core.timeline.BucketSet;

/** Pages in order of bucket. It never changes, so tables may share it. An unsorted page may repeat a series. */
public sealed interface Run permits HeapRun, FileRun {
    long bytes();

    /** What it takes of the heap. */
    long memoryBytes();

    Source<Page> pages(BucketSet buckets);

    /** The pages that may hold a tenant's rows. */
    Source<Page> pagesOf(int bucket, byte[] mark);

    /** Of events, by bucket. */
    void addCountsTo(long[] counts, BucketSet buckets);

    void delete();
}

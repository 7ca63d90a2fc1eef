package dev.switchyard.core.spill;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;

/** Rows that never change, each series once. Any thread may read them, as often as it likes. */
public interface Rows {
    /** In order of bucket. */
    Source<Page> pages(BucketSet buckets);

    /** One tenant's, in blocks that may be empty. */
    Source<Bytes> of(String tenant);
}

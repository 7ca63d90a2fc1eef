package dev.switchyard.core.ledger;

import dev.switchyard.core.adjustment.AdjustmentKeys;
import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.Optional;
import java.util.function.Function;

/**
 * What a guard's base made of the sealed windows in which it differed from the owner by an allowed share. A backfill gets
 * only what is left of that share. The ledger's thread writes them, and any may read.
 */
record BaseRows(SortedStore store) {
    /** Its key says that the window is here, though the base may have no row in it. */
    private static final int NO_BUCKET = -1;

    void put(Window window, Rows rows) {
        int[] pages = new int[Partitioner.BUCKETS];
        rows.pages(BucketSet.ALL)
                .forEach(page -> store.put(
                        AdjustmentKeys.baseRows(window, page.bucket(), pages[page.bucket()]++),
                        new Encoder()
                                .putBytes(page.rows())
                                .putBoolean(page.sorted())
                                .bytes()));
        store.put(markOf(window), new Encoder().putBoolean(true).bytes());
    }

    /** Empty if they were the owner's. */
    Optional<Function<BucketSet, Source<Page>>> of(Window window) {
        return store.get(markOf(window)).isEmpty()
                ? Optional.empty()
                : Optional.of(buckets ->
                        Source.<Integer>of(buckets.stream().boxed().toList()).flatMap(bucket -> pages(window, bucket)));
    }

    private Source<Page> pages(Window window, int bucket) {
        int[] next = {0};
        return () -> {
            Decoder in = new Decoder(store.get(AdjustmentKeys.baseRows(window, bucket, next[0]++)));
            return in.hasMore() ? new Page(bucket, in.getBytes(), in.getBoolean()) : null;
        };
    }

    /** Mostly there are none, and then it writes nothing. */
    void dropBefore(Window first) {
        byte[] from = markOf(new Window(first.sizeS(), 0));
        boolean[] any = {false};
        store.scan(from, markOf(first), stored -> {
            any[0] = true;
            return false;
        });
        if (any[0]) {
            store.delete(from, markOf(first));
        }
    }

    private static byte[] markOf(Window window) {
        return AdjustmentKeys.baseRows(window, NO_BUCKET, 0);
    }
}

package dev.switchyard.storage;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;

/** A stored window's rows. A reader holds nothing of the store between two batches of pages. */
record SealedRows(RocksSealedStore store, ColumnFamilyHandle family, Window window) implements Rows {
    private static final int BATCH_BYTES = 256 * 1024;

    @Override
    public Source<Page> pages(BucketSet buckets) {
        if (buckets.isEmpty()) {
            return Source.empty();
        }
        IntSummaryStatistics range = buckets.stream().summaryStatistics();
        byte[] until = SealedKeys.block(window, range.getMax() + 1);
        return new Scan(SealedKeys.block(window, range.getMin()), until, until)
                .filter(page -> buckets.contains(page.bucket()));
    }

    @Override
    public Source<Bytes> of(String tenant) {
        int bucket = Partitioner.bucket(tenant);
        Bytes whole = store.get(family, SealedKeys.block(window, bucket));
        if (!whole.isEmpty()) {
            // A release before 0.3.0 stored a bucket of any size as one page.
            Source<Bytes> pieces =
                    whole.length() > BATCH_BYTES ? Page.cut(whole, BATCH_BYTES) : Source.of(List.of(whole));
            return pieces.map(piece -> RowReader.rowsOf(tenant, piece));
        }
        byte[] mark = Page.mark(Bytes.utf8(tenant));
        return new Scan(
                        SealedKeys.sortedPage(window, bucket, mark, 0),
                        SealedKeys.sortedPage(window, bucket, mark, Integer.MAX_VALUE),
                        SealedKeys.block(window, bucket + 1))
                .map(page -> RowReader.rowsOf(tenant, page.rows()));
    }

    /** It ends before {@code until}, or with the first page that is past {@code last}. */
    private final class Scan implements Source<Page> {
        private final byte[] last;
        private final byte[] until;
        private final Queue<Page> batch = new ArrayDeque<>();
        private byte @Nullable [] from;
        private int batchBytes;

        Scan(byte[] from, byte[] last, byte[] until) {
            this.from = from;
            this.last = last;
            this.until = until;
        }

        @Override
        public @Nullable Page next() {
            byte[] start = from;
            if (batch.isEmpty() && start != null) {
                from = null;
                batchBytes = 0;
                store.visitWithKeys(family, start, until, this::take);
            }
            return batch.poll();
        }

        private boolean take(byte[] key, Bytes rows) {
            batch.add(new Page(SealedKeys.bucketOf(key), rows, SealedKeys.isSortedPage(key)));
            batchBytes += rows.length();
            if (Arrays.compareUnsigned(key, last) > 0) {
                return false;
            }
            from = batchBytes < BATCH_BYTES ? null : SealedKeys.after(key);
            return from == null;
        }
    }
}

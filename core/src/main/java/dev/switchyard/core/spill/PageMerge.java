package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowSums;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;

/** Adds up several sources of pages, a bucket at a time, in a table small enough to stay in the processor's cache. */
public final class PageMerge {
    private final List<PageCursor> cursors;
    private final RowSums sums = new RowSums();
    private final Encoder unsorted = new Encoder();

    private PageMerge(List<Source<Page>> sources) {
        cursors = sources.stream().map(PageCursor::new).toList();
    }

    /** The result has each series once. */
    public static Source<Page> of(List<Source<Page>> sources) {
        PageMerge merge = new PageMerge(sources);
        Source<Source<Page>> buckets = () -> {
            int bucket = merge.leastBucket();
            return bucket == PageCursor.END ? null : merge.pagesOf(bucket);
        };
        return buckets.flatMap(pages -> pages);
    }

    private int leastBucket() {
        int least = PageCursor.END;
        for (PageCursor cursor : cursors) {
            least = Math.min(least, cursor.bucket());
        }
        return least;
    }

    private Source<Page> pagesOf(int bucket) {
        unsorted.truncate(0);
        List<Source<Bytes>> sorted = new ArrayList<>();
        for (PageCursor cursor : cursors) {
            if (cursor.isSortedIn(bucket)) {
                sorted.add(cursor.sorted(bucket));
            } else if (cursor.bucket() == bucket) {
                unsorted.putRaw(cursor.take(bucket));
            }
        }
        if (sorted.isEmpty()) {
            return Source.of(Page.of(bucket, sums.of(unsorted.bytes())));
        }
        if (unsorted.size() > 0) {
            sorted.add(Source.<Page>of(Page.sorted(bucket, sums.of(unsorted.bytes())))
                    .map(Page::rows));
        }
        return (sorted.size() == 1 ? sorted.get(0) : interleave(sorted)).map(rows -> new Page(bucket, rows, true));
    }

    private Source<Bytes> interleave(List<Source<Bytes>> sorted) {
        SortedMerge merge = new SortedMerge(sorted);
        return () -> {
            if (!merge.hasMore()) {
                return null;
            }
            Encoder out = new Encoder(Page.BYTES + Page.BYTES / 8);
            if (!merge.copyPage(source -> out)) {
                return out.bytes();
            }
            return inOrder(sums.of(out.bytes()));
        };
    }

    /** Adding up keeps the order of plain sums, and puts others last. */
    private static Bytes inOrder(Bytes rows) {
        if (Page.isSorted(rows)) {
            return rows;
        }
        Encoder out = new Encoder(rows.length());
        Page.sorted(0, rows).forEach(page -> out.putRaw(page.rows()));
        return out.bytes();
    }
}

package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowTable;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;

/** Adds up several sources of pages, a bucket at a time, in a table small enough to stay in the processor's cache. */
public final class PageMerge {
    private final List<PageCursor> cursors;
    private final boolean addsUp;
    private final RowTable sums = new RowTable();

    private PageMerge(List<Source<Page>> sources, boolean addsUp) {
        this.addsUp = addsUp;
        cursors = sources.stream().map(PageCursor::new).toList();
    }

    /** The result has each series once. */
    public static Source<Page> of(List<Source<Page>> sources) {
        return merged(new PageMerge(sources, true));
    }

    /** Only joins a bucket's pages, as long as they fit one. */
    static Source<Page> joined(List<Source<Page>> sources) {
        return merged(new PageMerge(sources, false));
    }

    private static Source<Page> merged(PageMerge merge) {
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
        List<Bytes> unsorted = new ArrayList<>(cursors.size());
        int bytes = 0;
        List<Source<Bytes>> sorted = new ArrayList<>();
        for (PageCursor cursor : cursors) {
            if (cursor.isSortedIn(bucket)) {
                sorted.add(cursor.sorted(bucket));
            } else if (cursor.bucket() == bucket) {
                Bytes rows = cursor.take(bucket);
                unsorted.add(rows);
                bytes += rows.length();
            }
        }
        if (!addsUp && sorted.isEmpty() && bytes <= Page.BYTES) {
            Encoder out = new Encoder(bytes);
            unsorted.forEach(out::putRaw);
            return Source.of(List.of(new Page(bucket, out.bytes(), false)));
        }
        sums.clear();
        unsorted.forEach(sums::addAll);
        if (sorted.isEmpty()) {
            return Source.of(Page.of(bucket, sums.encode()));
        }
        if (sums.size() > 0) {
            sorted.add(Source.<Page>of(Page.sorted(bucket, sums.encode())).map(Page::rows));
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
            sums.clear();
            sums.addAll(out.bytes());
            return inOrder(sums.encode());
        };
    }

    /** A table keeps the order of adding, but for a row that had to grow. */
    private static Bytes inOrder(Bytes rows) {
        if (Page.isSorted(rows)) {
            return rows;
        }
        Encoder out = new Encoder(rows.length());
        Page.sorted(0, rows).forEach(page -> out.putRaw(page.rows()));
        return out.bytes();
    }
}

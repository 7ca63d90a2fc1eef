package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowSums;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.List;

/**
 * The sum of some runs, and of rows that are in none yet.
 *
 * @param loose blocks in no order
 */
public record RunSet(List<RunPart> runs, List<Bytes> loose) implements Rows {
    public static final RunSet NONE = new RunSet(List.of(), List.of());

    /** A run of this size has a few rows in each page. */
    public static final int LOOSE_BYTES = 512 * 1024;

    private static final int MOST_QUICK_BYTES = 128 * 1024;

    public static RunSet join(List<RunSet> parts) {
        return new RunSet(
                parts.stream().flatMap(part -> part.runs.stream()).toList(),
                parts.stream().flatMap(part -> part.loose.stream()).toList());
    }

    /** The rows of some buckets. */
    public RunSet only(BucketSet buckets) {
        return new RunSet(
                runs.stream().map(run -> run.only(buckets)).toList(),
                loose.stream().map(block -> rowsIn(buckets, block)).toList());
    }

    public static Bytes rowsIn(BucketSet buckets, Bytes block) {
        Encoder kept = new Encoder(block.length());
        for (RowReader row = new RowReader(block); row.next(); ) {
            if (buckets.contains(row.bucket())) {
                row.copyTo(kept);
            }
        }
        return kept.bytes();
    }

    @Override
    public Source<Page> pages(BucketSet buckets) {
        List<Source<Page>> sources = new ArrayList<>();
        runs.forEach(run -> sources.add(run.pages(buckets)));
        Encoder gathered = new Encoder();
        for (int i = 0; i < loose.size(); i++) {
            gathered.putRaw(loose.get(i));
            if (gathered.size() >= LOOSE_BYTES || (i == loose.size() - 1 && gathered.size() > 0)) {
                sources.add(new HeapRun(gathered.bytes()).pages(buckets));
                gathered.truncate(0);
            }
        }
        return PageMerge.of(sources);
    }

    @Override
    public Source<Bytes> of(String tenant) {
        int bucket = Partitioner.bucket(tenant);
        byte[] name = Bytes.utf8(tenant).copy();
        byte[] mark = Page.mark(Bytes.of(name));
        Encoder unsorted = new Encoder();
        List<Source<Page>> sources = new ArrayList<>();
        for (RunPart part : runs) {
            PageCursor pages =
                    new PageCursor(part.buckets.contains(bucket) ? part.run.pagesOf(bucket, mark) : Source.empty());
            if (pages.isSortedIn(bucket)) {
                sources.add(pages.sorted(bucket).map(rows -> new Page(bucket, RowReader.rowsOf(tenant, rows), true)));
            } else {
                RowReader.copyRowsOf(name, pages.take(bucket), unsorted);
            }
        }
        loose.forEach(block -> RowReader.copyRowsOf(name, block, unsorted));
        if (sources.isEmpty() && unsorted.size() <= Page.BYTES) {
            return Source.of(List.of(new RowSums().of(unsorted.bytes())));
        }
        sources.add(Source.of(List.of(new Page(bucket, unsorted.bytes(), false))));
        return PageMerge.of(sources).map(Page::rows);
    }

    /** Whether reading one of the bucket's tenants needs no file, and takes a fraction of a millisecond. */
    public boolean isQuickFor(int bucket) {
        long bytes = 0;
        for (RunPart part : runs) {
            if (!(part.run instanceof HeapRun run)) {
                return false;
            }
            bytes += run.bytesOf(bucket);
        }
        for (Bytes block : loose) {
            bytes += block.length();
        }
        return bytes <= MOST_QUICK_BYTES;
    }

    public long[] countsByBucket() {
        long[] counts = new long[Partitioner.BUCKETS];
        runs.forEach(part -> part.run.addCountsTo(counts, part.buckets));
        for (Bytes block : loose) {
            for (RowReader row = new RowReader(block); row.next(); ) {
                counts[row.bucket()] += row.count();
            }
        }
        return counts;
    }

    /** Added up. */
    public RunPart writeTo(RowFiles files) {
        return new RunPart(
                RunWriter.toFile(files).addAll(pages(BucketSet.ALL)).finish(countsByBucket()), BucketSet.ALL);
    }
}

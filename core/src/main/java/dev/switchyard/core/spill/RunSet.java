package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowReader;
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
public record RunSet(List<Run> runs, List<Bytes> loose) implements Rows {
    public static final RunSet NONE = new RunSet(List.of(), List.of());

    /** A run of this size has a few rows in each page, and a tenant's read searches so much in a fraction of a millisecond. */
    public static final int LOOSE_BYTES = 900 * 1024;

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
        return PageMerge.of(grouped().stream().map(run -> run.pages(buckets)).toList());
    }

    private List<Run> grouped() {
        List<Run> all = new ArrayList<>(runs);
        Encoder gathered = new Encoder();
        for (int i = 0; i < loose.size(); i++) {
            gathered.putRaw(loose.get(i));
            if (gathered.size() >= LOOSE_BYTES || (i == loose.size() - 1 && gathered.size() > 0)) {
                all.add(Grouping.byBucket(gathered.bytes()));
                gathered.truncate(0);
            }
        }
        return all;
    }

    @Override
    public Source<Bytes> of(String tenant) {
        int bucket = Partitioner.bucket(tenant);
        List<Source<Page>> sources = new ArrayList<>();
        for (Run run : runs) {
            sources.add(run.pagesOf(tenant)
                    .map(page -> new Page(bucket, RowReader.rowsOf(tenant, page.rows()), page.sorted())));
        }
        for (Bytes block : loose) {
            sources.add(Source.of(List.of(new Page(bucket, RowReader.rowsOf(tenant, block), false))));
        }
        return PageMerge.of(sources).map(Page::rows);
    }

    public long[] countsByBucket() {
        long[] counts = new long[Partitioner.BUCKETS];
        runs.forEach(run -> run.addCountsTo(counts));
        for (Bytes block : loose) {
            for (RowReader row = new RowReader(block); row.next(); ) {
                counts[row.bucket()] += row.count();
            }
        }
        return counts;
    }

    /** @param addsUp false to leave a series' rows apart where that is quicker */
    public Run writeTo(RowFiles files, boolean addsUp) {
        Source<Page> pages = addsUp
                ? pages(BucketSet.ALL)
                : PageMerge.joined(
                        grouped().stream().map(run -> run.pages(BucketSet.ALL)).toList());
        return RunWriter.toFile(files).addAll(pages).finish(countsByBucket());
    }
}

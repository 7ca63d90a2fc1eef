package dev.switchyard.core.spill;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Pages in order of bucket, on the heap or in a file. It never changes. An unsorted page may repeat a series. */
public final class Run {
    private static final int READ_BYTES = Page.BYTES;

    private final RowFiles.Stored file;
    private final RunIndex index;
    private final long indexAt;
    private final long length;
    /** The rows of other buckets have been dropped. */
    private final BucketSet kept;

    private Run(RowFiles.Stored file, RunIndex index, long indexAt, long length, BucketSet kept) {
        this.file = file;
        this.index = index;
        this.indexAt = indexAt;
        this.length = length;
        this.kept = kept;
    }

    static Run open(RowFiles.Stored file, long indexAt, long length) {
        RunIndex index = new RunIndex(checked(file.read(indexAt, (int) (length - indexAt))));
        return new Run(file, index, indexAt, length, BucketSet.ALL);
    }

    public Run only(BucketSet buckets) {
        return new Run(file, index, indexAt, length, kept.intersection(buckets));
    }

    public long bytes() {
        return length;
    }

    /** What writing it to a file would free. */
    public long heapRowBytes() {
        return file.id() == HeapFile.UNLISTED ? length : 0;
    }

    public long indexBytes() {
        return index.memoryBytes();
    }

    public Source<Page> pages(BucketSet buckets) {
        return new Reader(0, index.pages(), bucket -> kept.contains(bucket) && buckets.contains(bucket));
    }

    /** Also those whose number is no bucket's. */
    public Source<Page> everyPage() {
        return new Reader(0, index.pages(), bucket -> true);
    }

    /** The pages that may hold a tenant's rows. */
    public Source<Page> pagesOf(String tenant) {
        int bucket = Partitioner.bucket(tenant);
        byte[] mark = Page.mark(Bytes.utf8(tenant));
        return new Reader(index.firstFor(bucket, mark), index.endFor(bucket, mark), kept::contains);
    }

    public void addCountsTo(long[] counts) {
        long at = index.offset(index.pages());
        Decoder in = new Decoder(checked(file.read(at, (int) (indexAt - at))));
        for (int bucket = 0; in.hasMore(); bucket++) {
            long count = in.getVarint();
            counts[bucket] += kept.contains(bucket) ? count : 0;
        }
    }

    public void delete() {
        file.delete();
    }

    /** Names its file. If it has none, {@link #heapBytes} must be kept too. */
    public Encoder write(Encoder out) {
        return out.putVarint(indexAt)
                .putVarint(length)
                .putBytes(Bytes.of(kept.toBytes()))
                .putSigned(file.id());
    }

    /** Empty if it is in a file. */
    public Bytes heapBytes() {
        return heapRowBytes() > 0 ? file.read(0, (int) length) : Bytes.EMPTY;
    }

    public static Run read(Decoder in, RowFiles files) {
        return read(in, Bytes.EMPTY, files);
    }

    public static Run read(Decoder in, Bytes heapBytes, RowFiles files) {
        long indexAt = in.getVarint();
        long length = in.getVarint();
        BucketSet kept = BucketSet.fromBytes(in.getBytes().copy());
        long id = in.getSigned();
        return open(id == HeapFile.UNLISTED ? HeapFile.unlisted(heapBytes) : files.open(id), indexAt, length)
                .only(kept);
    }

    private static Bytes checked(Bytes section) {
        Bytes content = new Bytes(section.array(), section.offset(), section.length() - RunWriter.CHECKSUM_BYTES);
        Bytes stored = new Bytes(section.array(), content.end(), RunWriter.CHECKSUM_BYTES);
        if (new Decoder(stored).getMedium() != RunWriter.checksum(content)) {
            throw new UncheckedIOException(new IOException("a file of rows fails its checksum"));
        }
        return content;
    }

    /** Reads neighbouring pages together. */
    private final class Reader implements Source<Page> {
        private final int end;
        private final IntPredicate wanted;
        private int page;
        private Bytes buffer = Bytes.EMPTY;
        private long bufferAt;

        Reader(int first, int end, IntPredicate wanted) {
            page = first;
            this.end = end;
            this.wanted = wanted;
        }

        @Override
        public @Nullable Page next() {
            while (page < end && !wanted.test(index.bucket(page))) {
                page++;
            }
            if (page >= end) {
                return null;
            }
            long at = index.offset(page);
            if (at >= bufferAt + buffer.length()) {
                fill(at);
            }
            Bytes section = new Bytes(
                    buffer.array(), buffer.offset() + (int) (at - bufferAt), (int) (index.offset(page + 1) - at));
            return new Page(index.bucket(page), checked(section), index.isSorted(page++));
        }

        private void fill(long at) {
            int until = page + 1;
            while (until < end && index.offset(until) - at < READ_BYTES && wanted.test(index.bucket(until))) {
                until++;
            }
            bufferAt = at;
            buffer = file.read(at, (int) (index.offset(until) - at));
        }
    }
}

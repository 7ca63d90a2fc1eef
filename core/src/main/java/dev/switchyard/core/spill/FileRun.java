package dev.switchyard.core.spill;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.io.UncheckedIOException;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A run in a file, whose index is on the heap. */
public final class FileRun implements Run {
    private static final int READ_BYTES = Page.BYTES;

    private final RowFiles.Stored file;
    private final RunIndex index;
    private final long indexAt;
    private final long length;

    FileRun(RowFiles.Stored file, long indexAt, long length) {
        this.file = file;
        this.indexAt = indexAt;
        this.length = length;
        index = new RunIndex(checked(file.read(indexAt, (int) (length - indexAt))));
    }

    @Override
    public long bytes() {
        return length;
    }

    @Override
    public long memoryBytes() {
        return index.memoryBytes();
    }

    @Override
    public Source<Page> pages(BucketSet buckets) {
        return new Reader(0, index.pages(), buckets::contains);
    }

    /** Also those whose number is no bucket's. */
    public Source<Page> everyPage() {
        return new Reader(0, index.pages(), bucket -> true);
    }

    @Override
    public Source<Page> pagesOf(int bucket, byte[] mark) {
        return new Reader(index.firstFor(bucket, mark), index.endFor(bucket, mark), any -> true);
    }

    @Override
    public void addCountsTo(long[] counts, BucketSet buckets) {
        long at = index.offset(index.pages());
        Decoder in = new Decoder(checked(file.read(at, (int) (indexAt - at))));
        for (int bucket = 0; in.hasMore(); bucket++) {
            long count = in.getVarint();
            counts[bucket] += buckets.contains(bucket) ? count : 0;
        }
    }

    @Override
    public void delete() {
        file.delete();
    }

    /** Only names its file. */
    public Encoder write(Encoder out) {
        return out.putVarint(file.id()).putVarint(indexAt).putVarint(length);
    }

    public static FileRun read(Decoder in, RowFiles files) {
        return new FileRun(files.open(in.getVarint()), in.getVarint(), in.getVarint());
    }

    private static Bytes checked(Bytes section) {
        Bytes content = new Bytes(section.array(), section.offset(), section.length() - RunWriter.CHECKSUM_BYTES);
        Bytes stored = new Bytes(section.array(), content.end(), RunWriter.CHECKSUM_BYTES);
        if (new Decoder(stored).getMedium() != RunWriter.checksum(content)) {
            throw new UncheckedIOException(new DamageException("a file of rows fails its checksum"));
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

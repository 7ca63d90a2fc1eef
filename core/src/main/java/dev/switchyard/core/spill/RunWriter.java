package dev.switchyard.core.spill;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Run}: its pages, its counts by bucket, and its index. Each ends in a checksum. */
public final class RunWriter {
    static final int FORMAT = 1;
    static final int CHECKSUM_BYTES = 3;

    private static final int WRITE_BYTES = 128 * 1024;

    private final RowFiles.@Nullable Draft file;
    private final Encoder buffer;
    private final Encoder index = new Encoder();
    private long writtenBytes;
    private int pages;
    private int lastBucket;

    private RunWriter(RowFiles.@Nullable Draft file, int bufferBytes) {
        this.file = file;
        buffer = new Encoder(bufferBytes);
    }

    public static RunWriter toFile(RowFiles files) {
        return new RunWriter(files.create(), Page.BYTES);
    }

    static RunWriter toHeap(int expectedBytes) {
        return new RunWriter(null, expectedBytes);
    }

    /** In order of bucket. */
    public RunWriter add(Page page) {
        index.putVarint(page.bucket() - lastBucket)
                .putVarint((long) page.rows().length() << 1 | (page.sorted() ? 1 : 0));
        if (page.sorted()) {
            index.putRaw(Bytes.of(page.lastMark()));
        }
        lastBucket = page.bucket();
        pages++;
        append(page.rows());
        return this;
    }

    public RunWriter addAll(Source<Page> more) {
        more.forEach(this::add);
        return this;
    }

    /** @param counts of events by bucket; empty if nobody will ask */
    public Run finish(long[] counts) {
        Encoder section = new Encoder();
        for (long count : counts) {
            section.putVarint(count);
        }
        append(section.bytes());
        long indexAt = writtenBytes + buffer.size();
        append(new Encoder(index.size() + 16)
                .putByte(FORMAT)
                .putVarint(pages)
                .putRaw(index.bytes())
                .bytes());
        long length = writtenBytes + buffer.size();
        if (file == null) {
            boolean snug = buffer.size() > buffer.array().length / 8 * 7;
            Bytes all = snug ? buffer.bytes() : Bytes.of(buffer.bytes().copy());
            return Run.open(HeapFile.unlisted(all), indexAt, length);
        }
        file.append(buffer.bytes());
        return Run.open(file.finish(), indexAt, length);
    }

    private void append(Bytes section) {
        buffer.putRaw(section).putMedium(checksum(section));
        if (file != null && buffer.size() >= WRITE_BYTES) {
            file.append(buffer.bytes());
            writtenBytes += buffer.size();
            buffer.truncate(0);
        }
    }

    static int checksum(Bytes bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.array(), bytes.offset(), bytes.length());
        return (int) crc.getValue() & 0xFFFFFF;
    }
}

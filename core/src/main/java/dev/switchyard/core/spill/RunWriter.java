package dev.switchyard.core.spill;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.zip.CRC32C;

/** Writes a {@link FileRun}: its pages, its counts by bucket, and its index. Each ends in a checksum. */
public final class RunWriter {
    static final int FORMAT = 1;
    static final int CHECKSUM_BYTES = 3;

    private static final int WRITE_BYTES = 128 * 1024;

    private final RowFiles.Draft file;
    private final Encoder buffer = new Encoder(Page.BYTES);
    private final boolean marked;
    private final Encoder index = new Encoder();
    private long writtenBytes;
    private int pages;
    private int lastBucket;

    private RunWriter(RowFiles files, boolean marked) {
        file = files.create();
        this.marked = marked;
    }

    public static RunWriter toFile(RowFiles files) {
        return new RunWriter(files, true);
    }

    /** For a run in which nobody will look for a tenant. */
    static RunWriter unmarked(RowFiles files) {
        return new RunWriter(files, false);
    }

    /** In order of bucket. */
    public RunWriter add(Page page) {
        index.putVarint(page.bucket() - lastBucket)
                .putVarint((long) page.rows().length() << 1 | (page.sorted() ? 1 : 0));
        if (page.sorted()) {
            index.putRaw(Bytes.of(marked ? page.lastMark() : new byte[Page.MARK_BYTES]));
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
    public FileRun finish(long[] counts) {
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
        file.append(buffer.bytes());
        return new FileRun(file.finish(), indexAt, length);
    }

    private void append(Bytes section) {
        buffer.putRaw(section).putMedium(checksum(section));
        if (buffer.size() >= WRITE_BYTES) {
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

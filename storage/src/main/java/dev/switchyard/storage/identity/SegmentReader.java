package dev.switchyard.storage.identity;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads segments from end to end, or a slice of each, and checks what it reads. It reuses its buffers. */
final class SegmentReader {
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int BATCH = 1024;

    private final OpenFiles files = new OpenFiles();
    private final Decoded batch = new Decoded();

    /** Gives its fingerprints in the order of their blocks. The list is reused. */
    void read(Segment segment, Consumer<Decoded> taker) {
        read(segment, 0, 1, taker);
    }

    /** Gives those of one in so many equal ranges, which are a power of two and no more than its blocks. */
    void read(Segment segment, int slice, int slices, Consumer<Decoded> taker) {
        int each = segment.header().blocks() / slices;
        visit(segment, slice * each, (slice + 1) * each, taker);
    }

    void check(Segment segment) {
        visit(segment, 0, segment.header().blocks(), null);
    }

    private void visit(Segment segment, int first, int end, @Nullable Consumer<Decoded> taker) {
        batch.size = 0;
        try {
            int[] before = segment.directory(first, end, files);
            for (int block = first; block < end; ) {
                block = visitChunk(segment, before, first, block, taker);
            }
        } catch (IOException e) {
            throw new DamagedFileException(segment.file(), e);
        } finally {
            files.close();
        }
        if (taker != null) {
            taker.accept(batch);
        }
    }

    /**
     * Returns the block after the last that it read.
     *
     * @param before the directory from block {@code first} on
     */
    private int visitChunk(Segment segment, int[] before, int first, int from, @Nullable Consumer<Decoded> taker)
            throws IOException {
        Segment.Header header = segment.header();
        SegmentFormat format = header.format();
        int length = 0;
        int until = from;
        for (; until - first + 1 < before.length && length < CHUNK_BYTES; until++) {
            length += format.blockBytes(header, before[until - first + 1] - before[until - first]);
        }
        int position = format.position(header, from, before[from - first]);
        byte[] image = segment.image();
        byte[] bytes = image != null ? image : files.read(segment.file(), position, length);
        int at = image != null ? position : 0;
        for (int block = from; block < until; block++) {
            int entries = before[block - first + 1] - before[block - first];
            int next = at + format.blockBytes(header, entries);
            if (image == null) {
                Checksums.check(bytes, at, next, block);
            }
            if (taker != null) {
                format.decode(bytes, at, entries, block, header.blocks(), batch);
                if (batch.size >= BATCH) {
                    taker.accept(batch);
                    batch.size = 0;
                }
            }
            at = next;
        }
        return until;
    }
}

package dev.switchyard.storage.identity;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads segments from end to end, or a slice of each, and checks what it reads. It reuses its buffers. */
final class SegmentReader implements AutoCloseable {
    private static final int READ_BYTES = 64 << 10;
    private static final int BATCH = 512;
    private static final int LEAST_PIECE_ENTRIES = 2048;

    private final OpenFiles files = new OpenFiles();
    private final Decoded batch = new Decoded();

    /**
     * What is built from many segments takes one slice of the fingerprints at a time from each, so that it writes within
     * the cache. This says how many slices they can bear, before the reads get too short.
     */
    static int slices(List<Segment> segments, long wanted) {
        long mean = Segment.entries(segments) / Math.max(1, segments.size());
        return 1 + (int) Math.min(wanted, mean / LEAST_PIECE_ENTRIES);
    }

    /** Gives the blocks that reach into some of so many equal ranges of fingerprints. The list is reused. */
    void read(Segment segment, long from, long until, long ranges, Consumer<Decoded> taker) {
        int blocks = segment.header().blocks();
        visit(segment, (int) (blocks * from / ranges), (int) ((blocks * until + ranges - 1) / ranges), taker);
        taker.accept(batch);
    }

    void check(Segment segment) {
        visit(segment, 0, segment.header().blocks(), null);
    }

    private void visit(Segment segment, int first, int end, @Nullable Consumer<Decoded> taker) {
        batch.size = 0;
        try {
            int[] before = segment.directory(first, end, files);
            for (int block = first; block < end; ) {
                block = visitSome(segment, before, first, block, taker);
            }
        } catch (IOException e) {
            throw DamagedFileException.of(segment.file(), e);
        }
    }

    /**
     * Returns the block after the last that it read.
     *
     * @param before the directory from block {@code first} on
     */
    private int visitSome(Segment segment, int[] before, int first, int from, @Nullable Consumer<Decoded> taker)
            throws IOException {
        Segment.Header header = segment.header();
        SegmentFormat format = header.format();
        int length = 0;
        int until = from;
        for (; until - first + 1 < before.length && length < READ_BYTES; until++) {
            length += format.blockBytes(header, before[until - first + 1] - before[until - first]);
        }
        byte[] bytes = files.read(segment.file(), format.position(header, from, before[from - first]), length);
        for (int block = from, at = 0; block < until; block++) {
            int entries = before[block - first + 1] - before[block - first];
            int next = at + format.blockBytes(header, entries);
            Checksums.check(bytes, at, next, block);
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

    @Override
    public void close() {
        files.close();
    }
}

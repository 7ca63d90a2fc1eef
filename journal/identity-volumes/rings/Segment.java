package dev.switchyard.storage.identity;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A generation, or part of a large one: fingerprints that never change. It is read from memory until it is on disk. */
final class Segment {
    static final String FILE_PREFIX = "ids-";

    private static final int CHUNK_BYTES = 256 << 10;

    /** What {@code closeGeneration} was given. */
    record End(long index, long keepThrough) {}

    /**
     * @param run names the run that wrote it. Another run may have cut the same generation in other places.
     * @param afterIndex its generation holds every identity in the log after this index, up to its end
     * @param offset how many of the generation's identities are in earlier segments
     * @param end null unless this is the generation's last segment
     */
    record Header(
            long run,
            long afterIndex,
            long offset,
            int count,
            @Nullable End end) {
        String fileName() {
            return FILE_PREFIX + (afterIndex + 1) + "-" + offset;
        }
    }

    interface Blocks {
        void accept(byte[] bytes, int from, int entries);
    }

    private final Path file;
    private final Header header;
    private final int[] positions;
    private volatile byte @Nullable [] image;
    private volatile boolean forgotten;

    Segment(Path file, Header header, int[] positions, byte @Nullable [] image) {
        this.file = file;
        this.header = header;
        this.positions = positions;
        this.image = image;
    }

    Path file() {
        return file;
    }

    Header header() {
        return header;
    }

    int count() {
        return header.count();
    }

    long directoryBytes() {
        return (long) positions.length * Integer.BYTES;
    }

    /** The same file under another folder. */
    Segment linkInto(Path folder) throws IOException {
        return new Segment(Files.createLink(folder.resolve(header.fileName()), file), header, positions, null);
    }

    /** No fsync: the log can rebuild a torn file. Files are synced later, for a bookmark or a snapshot. */
    void write() throws IOException {
        byte[] unwritten = image;
        if (unwritten != null && !forgotten) {
            try (OutputStream out = new FileOutputStream(file.toFile())) {
                for (int at = 0; at < unwritten.length; at += CHUNK_BYTES) {
                    out.write(unwritten, at, Math.min(CHUNK_BYTES, unwritten.length - at));
                }
            }
            image = null;
        }
    }

    boolean isWritten() {
        return image == null;
    }

    void markForgotten() {
        forgotten = true;
    }

    boolean contains(long high, int low, OpenFiles files) {
        int block = SegmentFormat.block(high, positions.length - 1);
        byte[] unwritten = image;
        if (unwritten != null) {
            return contains(unwritten, positions[block], entries(block), high, low);
        }
        try {
            int length = positions[block + 1] - positions[block];
            byte[] bytes = files.read(this, positions[block], length);
            SegmentFormat.check(bytes, 0, length, block);
            return contains(bytes, 0, entries(block), high, low);
        } catch (IOException e) {
            throw new DamagedFileException(file, e);
        }
    }

    private static boolean contains(byte[] bytes, int from, int entries, long high, int low) {
        for (int i = 0; i < entries; i++) {
            int at = from + i * SegmentFormat.ENTRY_BYTES;
            if (SegmentFormat.high(bytes, at) == high && SegmentFormat.low(bytes, at) == low) {
                return true;
            }
        }
        return false;
    }

    /** Reads the whole file back, and throws if it is damaged. Returns the buffer or a larger one. */
    byte[] verify(byte[] buffer) {
        return forEachBlock(0, -1, buffer, (bytes, from, entries) -> {});
    }

    /**
     * Gives the checked blocks for a range of fingerprints, in hash order, on any thread. It may stop early if the
     * segment is forgotten meanwhile.
     *
     * @return the buffer or a larger one, for the next call
     */
    byte[] forEachBlock(long firstHigh, long lastHigh, byte[] buffer, Blocks blocks) {
        int first = SegmentFormat.block(firstHigh, positions.length - 1);
        int end = SegmentFormat.block(lastHigh, positions.length - 1) + 1;
        byte[] unwritten = image;
        if (unwritten != null) {
            for (int block = first; block < end; block++) {
                blocks.accept(unwritten, positions[block], entries(block));
            }
            return buffer;
        }
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            return readBlocks(input, first, end, buffer, blocks);
        } catch (IOException e) {
            if (!forgotten) {
                throw new DamagedFileException(file, e);
            }
            return buffer;
        }
    }

    private byte[] readBlocks(RandomAccessFile input, int first, int end, byte[] buffer, Blocks blocks)
            throws IOException {
        input.seek(positions[first]);
        byte[] bytes = buffer;
        int block = first;
        while (block < end) {
            int start = positions[block];
            int until = block + 1;
            while (until < end && positions[until + 1] - start <= CHUNK_BYTES) {
                until++;
            }
            int length = positions[until] - start;
            bytes = bytes.length < length ? new byte[length + length / 8] : bytes;
            input.readFully(bytes, 0, length);
            for (; block < until; block++) {
                SegmentFormat.check(bytes, positions[block] - start, positions[block + 1] - start, block);
                blocks.accept(bytes, positions[block] - start, entries(block));
            }
        }
        return bytes;
    }

    private int entries(int block) {
        return (positions[block + 1] - positions[block] - SegmentFormat.CHECKSUM_BYTES) / SegmentFormat.ENTRY_BYTES;
    }
}

package dev.switchyard.storage.identity;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * A segment's file, little-endian. The top bits of a fingerprint choose its block, so one small read finds it.
 *
 * <pre>
 * header     format:4 count:4 run:8 afterIndex:8 offset:8 endIndex:8 (-1 if the generation goes on) keepThrough:8
 * directory  for each block, and one more: the number of entries before it:4
 *            CRC32C of header and directory:4
 * blocks     96-bit fingerprints, then their CRC32C:4, exclusive-or the block's number plus 1
 * </pre>
 */
final class SegmentFormat {
    static final int ENTRY_BYTES = 12;
    static final int CHECKSUM_BYTES = Integer.BYTES;

    private static final int FORMAT = 1;
    private static final int HEADER_BYTES = 48;
    private static final int MIN_BLOCK_ENTRIES = 64;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private SegmentFormat() {}

    static long high(byte[] bytes, int at) {
        return (long) LONG.get(bytes, at);
    }

    static int low(byte[] bytes, int at) {
        return (int) INT.get(bytes, at + Long.BYTES);
    }

    static int block(long high, int blocks) {
        return (int) (((high >>> Integer.SIZE) * blocks) >>> Integer.SIZE);
    }

    private static int blocks(int count) {
        return Math.max(1, Integer.highestOneBit(count / MIN_BLOCK_ENTRIES));
    }

    private static int preambleBytes(int blocks) {
        return HEADER_BYTES + (blocks + 1) * Integer.BYTES + CHECKSUM_BYTES;
    }

    /** Where each block starts in the file, and then the file's length. */
    private static int[] positions(int[] entriesBefore) {
        int[] positions = new int[entriesBefore.length];
        int preamble = preambleBytes(positions.length - 1);
        Arrays.setAll(positions, block -> preamble + entriesBefore[block] * ENTRY_BYTES + block * CHECKSUM_BYTES);
        return positions;
    }

    /** A counting sort straight into the file's bytes. */
    static Segment encode(Path folder, Segment.Header header, long[] highs, int[] lows) {
        int blocks = blocks(header.count());
        int[] entriesBefore = countEntries(highs, header.count(), blocks);
        int[] positions = positions(entriesBefore);
        byte[] image = new byte[positions[blocks]];
        scatter(highs, lows, header.count(), positions.clone(), image);
        for (int block = 0; block < blocks; block++) {
            int end = positions[block + 1] - CHECKSUM_BYTES;
            INT.set(image, end, checksum(image, positions[block], end) ^ (block + 1));
        }
        putPreamble(image, header, entriesBefore);
        return new Segment(folder.resolve(header.fileName()), header, positions, image);
    }

    private static int[] countEntries(long[] highs, int count, int blocks) {
        int[] entriesBefore = new int[blocks + 1];
        for (int i = 0; i < count; i++) {
            entriesBefore[block(highs[i], blocks) + 1]++;
        }
        for (int block = 0; block < blocks; block++) {
            entriesBefore[block + 1] += entriesBefore[block];
        }
        return entriesBefore;
    }

    private static void scatter(long[] highs, int[] lows, int count, int[] next, byte[] image) {
        for (int i = 0; i < count; i++) {
            int block = block(highs[i], next.length - 1);
            int at = next[block];
            next[block] = at + ENTRY_BYTES;
            LONG.set(image, at, highs[i]);
            INT.set(image, at + Long.BYTES, lows[i]);
        }
    }

    private static void putPreamble(byte[] image, Segment.Header header, int[] entriesBefore) {
        Segment.End end = Objects.requireNonNullElse(header.end(), new Segment.End(-1, 0));
        ByteBuffer out = ByteBuffer.wrap(image).order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(FORMAT)
                .putInt(header.count())
                .putLong(header.run())
                .putLong(header.afterIndex())
                .putLong(header.offset());
        out.putLong(end.index()).putLong(end.keepThrough());
        for (int entries : entriesBefore) {
            out.putInt(entries);
        }
        out.putInt(checksum(image, 0, out.position()));
    }

    /** Reads and checks all but the blocks. */
    static Segment open(Path file) {
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            ByteBuffer in = readPreamble(input);
            int count = in.getInt();
            long run = in.getLong();
            long afterIndex = in.getLong();
            long offset = in.getLong();
            Segment.End end = new Segment.End(in.getLong(), in.getLong());
            Segment.Header header = new Segment.Header(run, afterIndex, offset, count, end.index() < 0 ? null : end);
            int[] entriesBefore = new int[blocks(count) + 1];
            in.asIntBuffer().get(entriesBefore);
            int[] positions = positions(entriesBefore);
            if (input.length() != positions[positions.length - 1] || !file.endsWith(header.fileName())) {
                throw new IOException("its length or name does not match its header");
            }
            return new Segment(file, header, positions, null);
        } catch (IOException e) {
            throw new DamagedFileException(file, e);
        }
    }

    private static ByteBuffer readPreamble(RandomAccessFile input) throws IOException {
        byte[] start = new byte[2 * Integer.BYTES];
        input.readFully(start);
        int format = (int) INT.get(start, 0);
        if (format != FORMAT) {
            throw new IOException("it has format " + format + "; this release reads format " + FORMAT);
        }
        int count = Math.min(OpenSegment.MAX_ENTRIES, Math.max(0, (int) INT.get(start, Integer.BYTES)));
        byte[] preamble = Arrays.copyOf(start, preambleBytes(blocks(count)));
        input.readFully(preamble, start.length, preamble.length - start.length);
        check(preamble, 0, preamble.length, -1);
        return ByteBuffer.wrap(preamble).order(ByteOrder.LITTLE_ENDIAN).position(Integer.BYTES);
    }

    /** Checks bytes that end in their checksum. The block's number in it keeps a run of zeros from passing. */
    static void check(byte[] bytes, int from, int until, int block) throws IOException {
        int end = until - CHECKSUM_BYTES;
        if ((checksum(bytes, from, end) ^ (block + 1)) != (int) INT.get(bytes, end)) {
            throw new IOException("a checksum does not match");
        }
    }

    static int checksum(byte[] bytes, int from, int until) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, until - from);
        return (int) crc.getValue();
    }
}

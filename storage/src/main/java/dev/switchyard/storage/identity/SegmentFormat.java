package dev.switchyard.storage.identity;

import dev.switchyard.protocol.DamageException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/**
 * A segment's file, little-endian. The top bits of a 96-bit fingerprint choose its block, so one small read finds it.
 *
 * <pre>
 * header     format:4 count:4 run:8 afterIndex:8 offset:8 endIndex:8 (-1 if the generation goes on) keepThrough:8
 *            closedAtS:8 earliestS:8 latestS:8 blocks:4 checksum:4
 * directory  for each block, and one more: the number of entries before it:4
 * blocks     fingerprints without their top byte:11, then a checksum:4
 * </pre>
 */
enum SegmentFormat {
    /** Of releases before 0.3. Its header ends at {@code keepThrough}, and its checksum follows the directory. */
    UNDATED(1, 48, Checksums.BYTES, 12),
    CURRENT(2, 80, 0, 11);

    /** Blocks come in multiples of this, so that each tells a fingerprint's top byte. */
    static final int MIN_BLOCKS = 256;

    static final int ENTRY_BYTES = 11;
    /** An entry is the low word, and here the {@link #upper} one. The two share a byte. */
    static final int UPPER_AT = 3;

    private static final int END_INDEX_AT = 32;
    private static final int MAX_BLOCKS = 1 << 16;
    private static final int UNDATED_BLOCK_ENTRIES = 64;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private final int number;
    private final int headerBytes;
    private final int afterDirectoryBytes;
    private final int entryBytes;

    SegmentFormat(int number, int headerBytes, int afterDirectoryBytes, int entryBytes) {
        this.number = number;
        this.headerBytes = headerBytes;
        this.afterDirectoryBytes = afterDirectoryBytes;
        this.entryBytes = entryBytes;
    }

    static int block(long high, int blocks) {
        return (int) (((high >>> Integer.SIZE) * blocks) >>> Integer.SIZE);
    }

    static long upper(long high, int low) {
        return high << Byte.SIZE | low >>> -Byte.SIZE;
    }

    boolean contains(byte[] bytes, int from, int entries, long high, int low) {
        int wideAt = this == CURRENT ? UPPER_AT : 0;
        int lowAt = this == CURRENT ? 0 : Long.BYTES;
        long wide = this == CURRENT ? upper(high, low) : high;
        for (int at = from, end = from + entries * entryBytes; at < end; at += entryBytes) {
            if ((long) LONG.get(bytes, at + wideAt) == wide && (int) INT.get(bytes, at + lowAt) == low) {
                return true;
            }
        }
        return false;
    }

    /** Appends a block's fingerprints. */
    void decode(byte[] bytes, int from, int entries, int block, int blocks, Decoded into) {
        int first = into.extend(entries);
        long[] highs = into.highs;
        int[] lows = into.lows;
        if (this == CURRENT) {
            long top = (long) (block / (blocks / MIN_BLOCKS)) << -Byte.SIZE;
            for (int i = 0; i < entries; i++) {
                highs[first + i] = top | (long) LONG.get(bytes, from + i * ENTRY_BYTES + UPPER_AT) >>> Byte.SIZE;
                lows[first + i] = (int) INT.get(bytes, from + i * ENTRY_BYTES);
            }
        } else {
            for (int i = 0; i < entries; i++) {
                highs[first + i] = (long) LONG.get(bytes, from + i * entryBytes);
                lows[first + i] = (int) INT.get(bytes, from + i * entryBytes + Long.BYTES);
            }
        }
    }

    /** Where a block starts in the file. After the last block, that is the file's length. */
    int position(Segment.Header header, int block, int entriesBefore) {
        int preamble = headerBytes + (header.blocks() + 1) * Integer.BYTES + afterDirectoryBytes;
        return preamble + entriesBefore * entryBytes + block * Checksums.BYTES;
    }

    /** The directory has no checksum of its own: damage there makes a block fail this test, or its checksum. */
    int blockBytes(Segment.Header header, int entries) throws IOException {
        if (entries < 0 || entries > header.count()) {
            throw new DamageException("its directory is damaged");
        }
        return entries * entryBytes + Checksums.BYTES;
    }

    int[] readDirectory(OpenFiles files, Path file, int first, int end) throws IOException {
        int[] entriesBefore = new int[end - first + 1];
        long position = headerBytes + (long) first * Integer.BYTES;
        byte[] bytes = files.read(file, position, entriesBefore.length * Integer.BYTES);
        Arrays.setAll(entriesBefore, i -> (int) INT.get(bytes, i * Integer.BYTES));
        return entriesBefore;
    }

    String fileName(Segment.Key key) {
        String name = Segment.FILE_PREFIX + (key.afterIndex() + 1) + "-" + key.offset();
        return this == CURRENT ? name + "-" + Long.toHexString(key.run()) : name;
    }

    /** The header and the directory. */
    static byte[] preamble(Segment.Header header, int[] entriesBefore) {
        Segment.End end = Objects.requireNonNullElse(header.end(), new Segment.End(-1, 0, 0));
        Segment.Key key = header.key();
        byte[] bytes = new byte[CURRENT.position(header, 0, 0)];
        ByteBuffer out = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(CURRENT.number).putInt(header.count());
        out.putLong(key.run()).putLong(key.afterIndex()).putLong(key.offset());
        out.putLong(end.index()).putLong(end.keepThrough()).putLong(end.closedAtS());
        out.putLong(header.times().earliestS())
                .putLong(header.times().latestS())
                .putInt(header.blocks());
        Checksums.seal(bytes, 0, CURRENT.headerBytes, Checksums.UNNUMBERED);
        out.position(CURRENT.headerBytes).asIntBuffer().put(entriesBefore);
        return bytes;
    }

    /** Copies a generation's last segment, with another index for its end. Its blocks keep their checksums. */
    static Segment copyEndingAt(Segment last, long endIndex, Path folder) throws IOException {
        SegmentFormat format = last.header().format();
        int checked = format == CURRENT ? format.headerBytes : format.position(last.header(), 0, 0);
        Path copy = Files.createFile(folder.resolve(last.file().getFileName()));
        try (InputStream in = Files.newInputStream(last.file());
                FileOutputStream out = new FileOutputStream(copy.toFile())) {
            byte[] header = Arrays.copyOf(in.readNBytes(checked), checked);
            Checksums.check(header, 0, checked, Checksums.UNNUMBERED);
            LONG.set(header, END_INDEX_AT, endIndex);
            Checksums.seal(header, 0, checked, Checksums.UNNUMBERED);
            out.write(header);
            in.transferTo(out);
            out.getFD().sync();
        }
        return open(copy);
    }

    /** Reads and checks the header. */
    static Segment open(Path file) {
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            Segment.Header header = readHeader(input);
            SegmentFormat format = header.format();
            if (input.length() != format.position(header, header.blocks(), header.count())
                    || !file.endsWith(format.fileName(header.key()))) {
                throw new DamageException("its length or name does not match its header");
            }
            return new Segment(file, header);
        } catch (IOException e) {
            throw DamagedFileException.of(file, e);
        }
    }

    private static Segment.Header readHeader(RandomAccessFile input) throws IOException {
        byte[] start = new byte[2 * Integer.BYTES];
        input.readFully(start);
        SegmentFormat format = numbered((int) INT.get(start, 0));
        int count = (int) INT.get(start, Integer.BYTES);
        int undatedBlocks = Math.min(MAX_BLOCKS, Integer.highestOneBit(Math.max(1, count / UNDATED_BLOCK_ENTRIES)));
        int rest = format == CURRENT ? 0 : (undatedBlocks + 1) * Integer.BYTES + Checksums.BYTES;
        byte[] checked = Arrays.copyOf(start, format.headerBytes + rest);
        input.readFully(checked, start.length, checked.length - start.length);
        Checksums.check(checked, 0, checked.length, Checksums.UNNUMBERED);

        ByteBuffer in = ByteBuffer.wrap(checked).order(ByteOrder.LITTLE_ENDIAN).position(start.length);
        Segment.Key key = new Segment.Key(in.getLong(), in.getLong(), in.getLong());
        Segment.End end = new Segment.End(in.getLong(), in.getLong(), format == CURRENT ? in.getLong() : 0);
        EventTimes times = format == CURRENT ? new EventTimes(in.getLong(), in.getLong()) : EventTimes.ANY;
        int blocks = format == CURRENT ? in.getInt() : undatedBlocks;
        return new Segment.Header(format, key, count, blocks, times, end.index() < 0 ? null : end);
    }

    private static SegmentFormat numbered(int number) throws IOException {
        for (SegmentFormat format : values()) {
            if (format.number == number) {
                return format;
            }
        }
        throw new DamageException("it has format " + number + "; this release reads up to format " + CURRENT.number);
    }
}

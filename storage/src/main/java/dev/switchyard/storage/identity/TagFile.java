package dev.switchyard.storage.identity;

import static dev.switchyard.storage.identity.TagTable.LINE_BYTES;
import static dev.switchyard.storage.identity.TagTable.SLOTS;
import static org.agrona.UnsafeAccess.ARRAY_BYTE_BASE_OFFSET;
import static org.agrona.UnsafeAccess.UNSAFE;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A full {@link TagTable} on disk, little-endian. A start loads its lines as they are, and a look-up can read single ones.
 *
 * <pre>
 * header   format:4 lines:4 stamps:4, for each possible stamp its segment's run:8 afterIndex:8 offset:8, checksum:4
 * records  line:64 stamps:28 checksum:4
 * </pre>
 *
 * @param segments by stamp
 */
record TagFile(Path path, int lines, List<Segment.Key> segments) {
    static final String FILE_PREFIX = "tags-";

    private static final int FORMAT = 2;
    private static final int HEADER_BYTES = 3 * Integer.BYTES + TagTable.STAMPS * 3 * Long.BYTES + Checksums.BYTES;
    private static final int RECORD_BYTES = LINE_BYTES + SLOTS + Checksums.BYTES;
    private static final int CHUNK_RECORDS = 2048;
    /** One sync of a large file would hold up the logs' syncs behind it. */
    private static final int CHUNKS_PER_SYNC = 40;

    long bytes() {
        return position(lines);
    }

    private static long position(int line) {
        return HEADER_BYTES + (long) line * RECORD_BYTES;
    }

    /** Its last record is written after the others are synced, so a file that {@link #open}s is not torn. */
    void write(TagTable table, FileOutputStream out) throws IOException {
        out.write(header());
        byte[] chunk = new byte[CHUNK_RECORDS * RECORD_BYTES];
        for (int line = 0, chunks = 1; line < lines - 1; line += CHUNK_RECORDS, chunks++) {
            writeRecords(table, line, Math.min(CHUNK_RECORDS, lines - 1 - line), chunk, out);
            if (chunks % CHUNKS_PER_SYNC == 0) {
                out.getChannel().force(false);
            }
        }
        out.getChannel().force(false);
        writeRecords(table, lines - 1, 1, chunk, out);
        out.getChannel().force(false);
    }

    private static void writeRecords(TagTable table, int first, int count, byte[] chunk, FileOutputStream out)
            throws IOException {
        for (int i = 0; i < count; i++) {
            int at = i * RECORD_BYTES;
            long target = (long) ARRAY_BYTE_BASE_OFFSET + at;
            UNSAFE.copyMemory(null, table.address(first + i), chunk, target, LINE_BYTES);
            UNSAFE.copyMemory(null, table.sideAddress(first + i), chunk, target + LINE_BYTES, TagTable.SIDE_BYTES);
            Checksums.seal(chunk, at, at + RECORD_BYTES, first + i);
        }
        out.write(chunk, 0, count * RECORD_BYTES);
    }

    private byte[] header() {
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(FORMAT).putInt(lines).putInt(segments.size());
        segments.forEach(key -> out.putLong(key.run()).putLong(key.afterIndex()).putLong(key.offset()));
        Checksums.seal(out.array(), 0, HEADER_BYTES, Checksums.UNNUMBERED);
        return out.array();
    }

    /** Reads and checks the header. */
    static TagFile open(Path path) {
        try (RandomAccessFile input = new RandomAccessFile(path.toFile(), "r")) {
            byte[] header = new byte[HEADER_BYTES];
            input.readFully(header);
            Checksums.check(header, 0, HEADER_BYTES, Checksums.UNNUMBERED);
            ByteBuffer in = ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN);
            int format = in.getInt();
            int lines = in.getInt();
            if (format != FORMAT || input.length() != position(lines)) {
                throw new IOException("it is not a whole file of format " + FORMAT);
            }
            List<Segment.Key> segments = new ArrayList<>();
            for (int stamps = in.getInt(); stamps > 0; stamps--) {
                segments.add(new Segment.Key(in.getLong(), in.getLong(), in.getLong()));
            }
            return new TagFile(path, lines, segments);
        } catch (IOException e) {
            throw new DamagedFileException(path, e);
        }
    }

    /** Without the stamps. */
    TagTable load() {
        TagTable table = TagTable.toLoad(lines);
        try (RandomAccessFile input = new RandomAccessFile(path.toFile(), "r")) {
            input.seek(HEADER_BYTES);
            byte[] chunk = new byte[CHUNK_RECORDS * RECORD_BYTES];
            for (int line = 0; line < lines; line++) {
                int at = line % CHUNK_RECORDS * RECORD_BYTES;
                if (at == 0) {
                    input.readFully(chunk, 0, Math.min(CHUNK_RECORDS, lines - line) * RECORD_BYTES);
                }
                Checksums.check(chunk, at, at + RECORD_BYTES, line);
                UNSAFE.copyMemory(chunk, ARRAY_BYTE_BASE_OFFSET + at, null, table.address(line), LINE_BYTES);
            }
            return table;
        } catch (IOException e) {
            table.close();
            throw new DamagedFileException(path, e);
        }
    }

    /** Whether the test holds for the stamp of any tag that matches. The test may read other files. */
    boolean anyMatch(long high, OpenFiles files, IntPredicate test) {
        byte[] stamps = new byte[SLOTS];
        for (int line = TagTable.home(high, lines); ; line = TagTable.next(line, high, lines)) {
            byte[] record = read(line, files);
            int slots = TagTable.matches(record, ARRAY_BYTE_BASE_OFFSET, high);
            boolean last = TagTable.hasTrace(record, ARRAY_BYTE_BASE_OFFSET, high) == 0;
            System.arraycopy(record, LINE_BYTES, stamps, 0, SLOTS);
            for (; slots != 0; slots &= slots - 1) {
                if (test.test(Byte.toUnsignedInt(stamps[Integer.numberOfTrailingZeros(slots)]))) {
                    return true;
                }
            }
            if (last) {
                return false;
            }
        }
    }

    private byte[] read(int line, OpenFiles files) {
        try {
            byte[] record = files.read(path, position(line), RECORD_BYTES);
            Checksums.check(record, 0, RECORD_BYTES, line);
            return record;
        } catch (IOException e) {
            throw new DamagedFileException(path, e);
        }
    }
}

package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.ARRAY_BYTE_BASE_OFFSET;
import static org.agrona.UnsafeAccess.UNSAFE;

import dev.switchyard.protocol.DamageException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;

/**
 * The {@link TagTable} of several segments on disk, little-endian. A start loads it as it is, and a look-up can read
 * single pages. Each tag has a stamp, which names its segment. Only a match needs it, so it stays on disk.
 *
 * <pre>
 * header  format:4 entries:4 buckets:4 stamps:4, for each stamp its segment's run:8 afterIndex:8 offset:8,
 *         for each group of buckets its base:4, checksum:4
 * pages   bytes:1024 checksum:4. They hold the directory and the tags, and from a new page on, the stamps.
 * </pre>
 */
final class TagFile {
    static final String FILE_PREFIX = "tags-";
    static final int STAMPS = 256;
    private static final int FORMAT = 3;
    private static final int COUNTS_BYTES = 4 * Integer.BYTES;
    private static final int PAGE_BYTES = 1024;
    private static final int RECORD_BYTES = PAGE_BYTES + Checksums.BYTES;
    private static final int PAGES_AT_ONCE = 128;
    /** One sync of a large file would hold up the logs' syncs behind it. */
    private static final int PAGES_PER_SYNC = 64 * PAGES_AT_ONCE;

    private final Path path;
    private final int entries;
    private final int buckets;
    private final int[] bases;
    private final List<Segment.Key> segments;

    /** @param segments by stamp */
    private TagFile(Path path, int entries, int buckets, int[] bases, List<Segment.Key> segments) {
        this.path = path;
        this.entries = entries;
        this.buckets = buckets;
        this.bases = bases;
        this.segments = segments;
    }

    Path path() {
        return path;
    }

    List<Segment.Key> segments() {
        return segments;
    }

    TagFile at(Path link) {
        return new TagFile(link, entries, buckets, bases, segments);
    }

    long bytes() {
        return position(tablePages() + pages(entries));
    }

    private static int pages(long bytes) {
        return (int) ((bytes + PAGE_BYTES - 1) / PAGE_BYTES);
    }

    private long tableBytes() {
        return TagTable.tagOffset(buckets, entries);
    }

    private int tablePages() {
        return pages(tableBytes());
    }

    private static int headerBytes(int buckets, int stamps) {
        return COUNTS_BYTES + stamps * 3 * Long.BYTES + TagTable.groups(buckets) * Integer.BYTES + Checksums.BYTES;
    }

    private long position(int page) {
        return headerBytes(buckets, segments.size()) + (long) page * RECORD_BYTES;
    }

    /** Writes and syncs one in the writer's folder. */
    static TagFile write(TagTable table, OffHeap stamps, List<Segment> segments, SegmentWriter writer)
            throws IOException {
        List<Segment.Key> keys = segments.stream().map(Segment::key).toList();
        String name = FILE_PREFIX + (keys.get(0).afterIndex() + 1) + "-"
                + Long.toHexString(ThreadLocalRandom.current().nextLong());
        TagFile file =
                new TagFile(writer.folder().resolve(name), table.entries(), table.buckets(), table.bases(), keys);
        try (FileChannel out = writer.create(file.path)) {
            file.write(table, stamps, out);
        } catch (IOException e) {
            Files.deleteIfExists(file.path);
            throw e;
        }
        return file;
    }

    /** Its header is written after the rest is synced, so a file that {@link #open}s is not torn. */
    private void write(TagTable table, OffHeap stamps, FileChannel out) throws IOException {
        writePages(table.bucketAddress(0), tableBytes(), 0, out);
        writePages(stamps.start(), entries, tablePages(), out);
        out.force(false);
        ByteBuffer header = ByteBuffer.allocate((int) position(0)).order(ByteOrder.LITTLE_ENDIAN);
        header.putInt(FORMAT).putInt(entries).putInt(buckets).putInt(segments.size());
        segments.forEach(
                key -> header.putLong(key.run()).putLong(key.afterIndex()).putLong(key.offset()));
        header.asIntBuffer().put(bases);
        Checksums.seal(header.array(), 0, header.capacity(), Checksums.UNNUMBERED);
        OpenFiles.write(out, 0, header.array(), header.capacity());
        out.force(false);
    }

    private void writePages(long address, long bytes, int firstPage, FileChannel out) throws IOException {
        byte[] records = new byte[PAGES_AT_ONCE * RECORD_BYTES];
        for (int from = 0; from < pages(bytes); from += PAGES_AT_ONCE) {
            int count = Math.min(PAGES_AT_ONCE, pages(bytes) - from);
            for (int i = 0, at = 0; i < count; i++, at += RECORD_BYTES) {
                long offset = (long) (from + i) * PAGE_BYTES;
                long length = Math.min(PAGE_BYTES, bytes - offset);
                UNSAFE.copyMemory(null, address + offset, records, (long) ARRAY_BYTE_BASE_OFFSET + at, length);
                Checksums.seal(records, at, at + RECORD_BYTES, firstPage + from + i);
            }
            OpenFiles.write(out, position(firstPage + from), records, count * RECORD_BYTES);
            if ((from + count) % PAGES_PER_SYNC == 0) {
                out.force(false);
            }
        }
    }

    /** Reads and checks the header. */
    static TagFile open(Path path) {
        try (RandomAccessFile input = new RandomAccessFile(path.toFile(), "r")) {
            int format = Integer.reverseBytes(input.readInt());
            int entries = Integer.reverseBytes(input.readInt());
            int buckets = Integer.reverseBytes(input.readInt());
            int stamps = Integer.reverseBytes(input.readInt());
            if (format != FORMAT || buckets < 0 || stamps < 0 || stamps > STAMPS) {
                throw new DamageException("it is not a file of format " + FORMAT);
            }
            byte[] header = new byte[headerBytes(buckets, stamps)];
            input.seek(0);
            input.readFully(header);
            Checksums.check(header, 0, header.length, Checksums.UNNUMBERED);
            ByteBuffer in =
                    ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN).position(COUNTS_BYTES);
            TagFile file = new TagFile(path, entries, buckets, new int[TagTable.groups(buckets)], new ArrayList<>());
            while (file.segments.size() < stamps) {
                file.segments.add(new Segment.Key(in.getLong(), in.getLong(), in.getLong()));
            }
            in.asIntBuffer().get(file.bases);
            if (input.length() != file.bytes()) {
                throw new DamageException("its length does not match its header");
            }
            return file;
        } catch (IOException e) {
            throw DamagedFileException.of(path, e);
        }
    }

    /** Reads every page, and throws if one is damaged. */
    void verify() {
        long bytes = (long) (tablePages() + pages(entries)) * PAGE_BYTES;
        try (OpenFiles files = new OpenFiles()) {
            for (long offset = 0; offset < bytes; offset += PAGES_AT_ONCE * PAGE_BYTES) {
                read(offset, (int) Math.min(PAGES_AT_ONCE * PAGE_BYTES, bytes - offset), files);
            }
        }
    }

    /** Without the stamps. */
    TagTable load() {
        TagTable table = new TagTable(entries, buckets);
        System.arraycopy(bases, 0, table.bases(), 0, bases.length);
        try (OpenFiles files = new OpenFiles()) {
            for (long offset = 0; offset < tableBytes(); offset += PAGES_AT_ONCE * PAGE_BYTES) {
                int length = (int) Math.min(PAGES_AT_ONCE * PAGE_BYTES, tableBytes() - offset);
                byte[] bytes = read(offset, length, files).array();
                UNSAFE.copyMemory(bytes, ARRAY_BYTE_BASE_OFFSET, null, table.bucketAddress(0) + offset, length);
            }
            return table;
        } catch (RuntimeException e) {
            table.close();
            throw e;
        }
    }

    /** Whether the test holds for the place of any tag that matches. The test may read other files. */
    boolean anyMatch(long high, OpenFiles files, IntPredicate test) {
        int bucket = SegmentFormat.block(high, buckets);
        ByteBuffer bounds = read((long) bucket * Character.BYTES, 2 * Character.BYTES, files);
        char lowBits = bounds.getChar();
        char[] tags = new char[(char) (bounds.getChar() - lowBits)];
        int first = TagTable.place(bases, bucket, lowBits);
        read(TagTable.tagOffset(buckets, first), tags.length * Character.BYTES, files)
                .asCharBuffer()
                .get(tags);
        for (int i = 0; i < tags.length; i++) {
            if (tags[i] == TagTable.tag(high) && test.test(first + i)) {
                return true;
            }
        }
        return false;
    }

    int stamp(int place, OpenFiles files) {
        return Byte.toUnsignedInt(
                read((long) tablePages() * PAGE_BYTES + place, 1, files).get());
    }

    /** Some of the pages' bytes, checked. They hold until the next read. */
    private ByteBuffer read(long offset, int length, OpenFiles files) {
        int first = (int) (offset / PAGE_BYTES);
        int count = pages(offset + length) - first;
        try {
            byte[] records = files.read(path, position(first), count * RECORD_BYTES);
            for (int i = 0; i < count; i++) {
                Checksums.check(records, i * RECORD_BYTES, (i + 1) * RECORD_BYTES, first + i);
                System.arraycopy(records, i * RECORD_BYTES, records, i * PAGE_BYTES, PAGE_BYTES);
            }
            return ByteBuffer.wrap(records, (int) (offset % PAGE_BYTES), length).order(ByteOrder.LITTLE_ENDIAN);
        } catch (IOException e) {
            throw DamagedFileException.of(path, e);
        }
    }
}

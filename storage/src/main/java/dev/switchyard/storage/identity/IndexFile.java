package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.ARRAY_BYTE_BASE_OFFSET;
import static org.agrona.UnsafeAccess.UNSAFE;

import dev.switchyard.protocol.DamageException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The index of a run of segments, little-endian: their {@link Filter}, and pages that tell with one read which segment
 * may have a fingerprint. It can always be made again from the segments.
 *
 * <pre>
 * header  format:4 entries:4 slices:4 wordsEach:4 pagesEach:4 stamps:4,
 *         for each stamp its segment's run:8 afterIndex:8 offset:8, checksum:4
 * layers  for each layer, for each slice: its words, checksum:4
 * pages   from a multiple of 4096 on, each of 4096: count:2, a tag over a stamp:3 each, checksum:4 at the end
 * </pre>
 *
 * @param pagesEach in each slice of the filter
 * @param segments by stamp
 */
record IndexFile(Path path, int entries, Filter filter, int pagesEach, List<Segment.Key> segments) {
    static final String FILE_PREFIX = "index-";
    /** The indexes of releases 0.3 and 0.4, which are never read. */
    static final String OLD_PREFIX = "tags-";

    static final int STAMPS = 1024;
    static final int PAGE_BYTES = 4096;
    static final int ENTRY_BYTES = 3;
    /** A page that is full may lack some, so it stands for every segment. */
    static final int FULL_PAGE = (PAGE_BYTES - Character.BYTES - Checksums.BYTES) / ENTRY_BYTES;

    private static final int FORMAT = 4;
    private static final int COUNTS_BYTES = 6 * Integer.BYTES;
    private static final int PAGES_AT_ONCE = 64;

    IndexFile at(Path link) {
        return new IndexFile(link, entries, filter, pagesEach, segments);
    }

    int pages() {
        return filter.slices() * pagesEach;
    }

    int stampBits() {
        return Integer.SIZE - Integer.numberOfLeadingZeros(segments.size() - 1);
    }

    private static int headerBytes(int stamps) {
        return COUNTS_BYTES + stamps * 3 * Long.BYTES + Checksums.BYTES;
    }

    /** Numbers one slice of one layer. */
    int piece(int layer, int slice) {
        return layer * filter.slices() + slice;
    }

    int pieceBytes() {
        return filter.sliceBytes() + Checksums.BYTES;
    }

    long piecePosition(int piece) {
        return headerBytes(segments.size()) + (long) piece * pieceBytes();
    }

    long pagePosition(int page) {
        return ((piecePosition(piece(Filter.LAYERS, 0)) - 1) / PAGE_BYTES + 1 + page) * PAGE_BYTES;
    }

    byte[] header() {
        ByteBuffer out = ByteBuffer.allocate(headerBytes(segments.size())).order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(FORMAT).putInt(entries).putInt(filter.slices()).putInt(filter.wordsEach());
        out.putInt(pagesEach).putInt(segments.size());
        segments.forEach(key -> out.putLong(key.run()).putLong(key.afterIndex()).putLong(key.offset()));
        Checksums.seal(out.array(), 0, out.capacity(), Checksums.UNNUMBERED);
        return out.array();
    }

    /** Reads and checks the header. */
    static IndexFile open(Path path) {
        try (RandomAccessFile input = new RandomAccessFile(path.toFile(), "r")) {
            int format = Integer.reverseBytes(input.readInt());
            input.seek(COUNTS_BYTES - Integer.BYTES);
            int stamps = Integer.reverseBytes(input.readInt());
            if (format != FORMAT || stamps < 1 || stamps > STAMPS) {
                throw new DamageException("it is not a file of format " + FORMAT);
            }
            byte[] header = new byte[headerBytes(stamps)];
            input.seek(0);
            input.readFully(header);
            Checksums.check(header, 0, header.length, Checksums.UNNUMBERED);
            ByteBuffer in =
                    ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN).position(Integer.BYTES);
            IndexFile file = new IndexFile(
                    path, in.getInt(), new Filter(in.getInt(), in.getInt()), in.getInt(), new ArrayList<>());
            in.position(COUNTS_BYTES);
            while (file.segments.size() < stamps) {
                file.segments.add(new Segment.Key(in.getLong(), in.getLong(), in.getLong()));
            }
            if (input.length() != file.pagePosition(file.pages())) {
                throw new DamageException("its length does not match its header");
            }
            return file;
        } catch (IOException e) {
            throw DamagedFileException.of(path, e);
        }
    }

    /** Reads all of it, and throws if it is damaged. */
    void verify() {
        try (OpenFiles files = new OpenFiles()) {
            for (int piece = 0; piece < piece(Filter.LAYERS, 0); piece++) {
                read(piecePosition(piece), piece, 1, pieceBytes(), files);
            }
            for (int page = 0; page < pages(); page += PAGES_AT_ONCE) {
                read(pagePosition(page), page, Math.min(PAGES_AT_ONCE, pages() - page), PAGE_BYTES, files);
            }
        }
    }

    /** The caller must free it. */
    OffHeap readLayer(int layer) {
        OffHeap memory = OffHeap.unset(filter.layerBytes());
        try (OpenFiles files = new OpenFiles()) {
            for (int slice = 0; slice < filter.slices(); slice++) {
                int piece = piece(layer, slice);
                byte[] bytes = read(piecePosition(piece), piece, 1, pieceBytes(), files);
                long address = memory.start() + (long) slice * filter.sliceBytes();
                UNSAFE.copyMemory(bytes, ARRAY_BYTE_BASE_OFFSET, null, address, filter.sliceBytes());
            }
            return memory;
        } catch (RuntimeException e) {
            memory.free();
            throw e;
        }
    }

    /** Those of the segments that may have the fingerprint. */
    IntStream stamps(long high, OpenFiles files) {
        int page = SegmentFormat.block(high, pages());
        ByteBuffer in = ByteBuffer.wrap(read(pagePosition(page), page, 1, PAGE_BYTES, files))
                .order(ByteOrder.LITTLE_ENDIAN);
        int count = in.getChar(0);
        if (count == FULL_PAGE) {
            return IntStream.range(0, segments.size());
        }
        IntStream.Builder stamps = IntStream.builder();
        int tag = (int) high << stampBits();
        for (int i = 0, end = segments.size(); i < count; i++) {
            int stamp = (in.getInt(Character.BYTES + i * ENTRY_BYTES) ^ tag) & 0xff_ffff;
            if (stamp < end) {
                stamps.add(stamp);
            }
        }
        return stamps.build();
    }

    /** Some records of one length, checked. They hold until the next read. */
    private byte[] read(long position, int firstNumber, int count, int bytesEach, OpenFiles files) {
        try {
            byte[] bytes = files.read(path, position, count * bytesEach);
            for (int i = 0; i < count; i++) {
                Checksums.check(bytes, i * bytesEach, (i + 1) * bytesEach, firstNumber + i);
            }
            return bytes;
        } catch (IOException e) {
            throw DamagedFileException.of(path, e);
        }
    }
}

package dev.switchyard.storage.identity;

import static dev.switchyard.storage.identity.IndexFile.PAGE_BYTES;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Makes an {@link IndexFile} in one pass over its segments, with only a slice of it in memory at a time. */
final class IndexWriter {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** Then two pages in a million are full. */
    private static final int MEAN_PAGE_ENTRIES = 1200;
    /** A small slice fits the cache, and a large one takes longer reads from each segment. */
    private static final int SLICE_ENTRIES_PER_SEGMENT = 2048;

    private static final int LEAST_SLICE_ENTRIES = 1 << 16;
    private static final int MOST_SLICE_ENTRIES = 1 << 20;
    /** A node's stores index at about the same time, and must leave the logs the last of the disk. */
    private static final int ROOM_FOR_FILES = 4;

    private final IndexFile file;
    private final FilterSolver solver;
    private final byte[] pages;
    private final int[] counts;
    private final long[][] layers;
    private final ByteBuffer piece;

    private IndexWriter(IndexFile file) {
        this.file = file;
        solver = new FilterSolver(file.filter());
        pages = new byte[file.pagesEach() * PAGE_BYTES];
        counts = new int[file.pagesEach()];
        layers = new long[2][file.filter().sliceBytes() / Long.BYTES];
        piece = ByteBuffer.allocate(file.pieceBytes()).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Reads and checks the segments, and writes and syncs their index in the writer's folder. */
    static IndexFile write(List<Segment> segments, SegmentWriter writer) throws IOException {
        int entries = Math.toIntExact(Segment.entries(segments));
        int sliceEntries = Math.max(LEAST_SLICE_ENTRIES, segments.size() * SLICE_ENTRIES_PER_SEGMENT);
        int slices = 1 + entries / Math.min(MOST_SLICE_ENTRIES, sliceEntries);
        String name = IndexFile.FILE_PREFIX + (segments.get(0).key().afterIndex() + 1) + "-"
                + Long.toHexString(ThreadLocalRandom.current().nextLong());
        IndexFile file = new IndexFile(
                writer.folder().resolve(name),
                entries,
                Filter.of(entries, slices),
                1 + entries / slices / MEAN_PAGE_ENTRIES,
                segments.stream().map(Segment::key).toList());
        if (writer.folder().toFile().getUsableSpace() < ROOM_FOR_FILES * file.pagePosition(file.pages())) {
            throw new IOException("too little disk is free");
        }
        try (FileChannel out = writer.create(file.path());
                SegmentReader reader = new SegmentReader()) {
            new IndexWriter(file).write(segments, reader, writer, out);
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(file.path());
            throw e;
        }
        return file;
    }

    /** The header is written after the rest is synced, so a file that opens is not torn. */
    private void write(List<Segment> segments, SegmentReader reader, SegmentWriter writer, FileChannel out)
            throws IOException {
        int slices = file.filter().slices();
        EarlySyncs syncs = new EarlySyncs(out);
        for (int slice = 0; slice < slices; slice++) {
            writer.requireOpen(); // A closed store keeps its memory until this ends.
            gather(slice, segments, reader);
            writePages(slice, syncs);
            writeLayers(slice, syncs);
        }
        out.force(false);
        byte[] header = file.header();
        OpenFiles.write(out, 0, header, header.length);
        out.force(false);
    }

    private void gather(int slice, List<Segment> segments, SegmentReader reader) {
        solver.clear();
        Arrays.fill(counts, 0);
        for (int i = 0; i < segments.size(); i++) {
            int stamp = i;
            reader.read(segments.get(i), slice, slice + 1, file.filter().slices(), batch -> {
                addToPages(batch, slice, stamp);
                solver.add(batch, slice);
            });
        }
    }

    /** The blocks at either end of a slice reach into its neighbours. */
    private void addToPages(Decoded batch, int slice, int stamp) {
        long[] highs = batch.highs;
        int all = file.pages();
        int stampBits = file.stampBits();
        for (int i = 0; i < batch.size; i++) {
            int page = SegmentFormat.block(highs[i], all) - slice * counts.length;
            if (page >= 0 && page < counts.length && counts[page] < IndexFile.FULL_PAGE) {
                int at = page * PAGE_BYTES + Character.BYTES + counts[page]++ * IndexFile.ENTRY_BYTES;
                INT.set(pages, at, (int) highs[i] << stampBits | stamp);
            }
        }
    }

    private void writePages(int slice, EarlySyncs out) throws IOException {
        int first = slice * counts.length;
        ByteBuffer view = ByteBuffer.wrap(pages).order(ByteOrder.LITTLE_ENDIAN);
        for (int page = 0; page < counts.length; page++) {
            view.putChar(page * PAGE_BYTES, (char) counts[page]);
            Checksums.seal(pages, page * PAGE_BYTES, (page + 1) * PAGE_BYTES, first + page);
        }
        out.write(file.pagePosition(first), pages, pages.length);
    }

    private void writeLayers(int slice, EarlySyncs out) throws IOException {
        for (int layer = 0; layer < Filter.LAYERS; layer++) {
            if (layer % 2 == 0) {
                solver.solve(layers[0], layers[1]);
            }
            int number = file.piece(layer, slice);
            piece.asLongBuffer().put(layers[layer % 2]);
            Checksums.seal(piece.array(), 0, piece.capacity(), number);
            out.write(file.piecePosition(number), piece.array(), piece.capacity());
        }
    }
}

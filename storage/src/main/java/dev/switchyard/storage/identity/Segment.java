package dev.switchyard.storage.identity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A file of fingerprints that never change: a generation, part of a large one, or several small ones. Any thread may read it. */
final class Segment {
    static final String FILE_PREFIX = "ids-";

    /** What {@code closeGeneration} was given. An older release stored no {@code closedAtS}. */
    record End(long index, long keepThrough, long closedAtS) {}

    /**
     * @param run names the run that wrote it. Another run may have cut the same generation in other places.
     * @param afterIndex its generation holds every identity in the log after this index, up to its end
     * @param offset how many of the generation's identities are in earlier segments
     */
    record Key(long run, long afterIndex, long offset) {}

    /** @param end null unless this is the generation's last segment */
    record Header(
            SegmentFormat format,
            Key key,
            int count,
            int blocks,
            EventTimes times,
            @Nullable End end) {}

    private final Path file;
    private final Header header;
    private volatile boolean written = true;
    private volatile int @Nullable [] directory;
    private volatile boolean retired;
    private volatile boolean checked;
    private volatile boolean synced;

    // The store's thread alone uses these.
    private EventTimes times;
    private @Nullable End generationEnd;
    private long serial;

    Segment(Path file, Header header) {
        this.file = file;
        this.header = header;
        times = header.times();
        generationEnd = header.end();
    }

    /** One that is not yet on disk. */
    static Segment of(Path folder, Key key, int count, EventTimes times, @Nullable End end) {
        Header header = new Header(SegmentFormat.CURRENT, key, count, SegmentSort.blocksFor(count), times, end);
        Segment segment = new Segment(folder.resolve(SegmentFormat.CURRENT.fileName(key)), header);
        segment.written = false;
        return segment;
    }

    static long entries(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::count).sum();
    }

    Path file() {
        return file;
    }

    Header header() {
        return header;
    }

    Key key() {
        return header.key();
    }

    int count() {
        return header.count();
    }

    EventTimes times() {
        return times;
    }

    /** Null while its generation is open. */
    @Nullable
    End generationEnd() {
        return generationEnd;
    }

    void closeGeneration(End end) {
        generationEnd = end;
    }

    /** Whether its generation has closed, and need not be remembered at this count of served seconds. */
    boolean isExpiredAt(long served) {
        return generationEnd != null && generationEnd.keepThrough() < served;
    }

    /** Bounds the times that an older release did not store. */
    void date(long upgradedAtS, long maxFutureS) {
        if (header.format() == SegmentFormat.UNDATED) {
            End end = Objects.requireNonNull(generationEnd);
            generationEnd = new End(end.index(), end.keepThrough(), upgradedAtS);
            times = new EventTimes(Long.MIN_VALUE, upgradedAtS + maxFutureS);
        }
    }

    /** Rises with each segment that this run seals. Those of earlier runs have 0. */
    long serial() {
        return serial;
    }

    void number(long next) {
        serial = next;
    }

    long memoryBytes() {
        int[] held = directory;
        return held == null ? 0 : (long) held.length * Integer.BYTES;
    }

    /** A look-up then takes two reads instead of one. */
    void dropDirectory() {
        directory = null;
    }

    /** The same file under another folder. */
    Segment linkInto(Path folder) throws IOException {
        return new Segment(Files.createLink(folder.resolve(file.getFileName()), file), header);
    }

    void written(int[] entriesBefore) {
        directory = entriesBefore;
        written = true;
    }

    boolean isSynced() {
        return synced;
    }

    void markSynced() {
        synced = true;
    }

    /** No {@link #verify} will read it. */
    void trust() {
        checked = true;
    }

    /** It is forgotten or merged, so its file may vanish. */
    void retire() {
        retired = true;
    }

    boolean isRetired() {
        return retired;
    }

    boolean contains(long high, int low, OpenFiles files) {
        SegmentFormat format = header.format();
        int block = SegmentFormat.block(high, header.blocks());
        try {
            int[] before = directory(block, block + 1, files);
            int entries = before[1] - before[0];
            int position = format.position(header, block, before[0]);
            int length = format.blockBytes(header, entries);
            byte[] bytes = files.read(file, position, length);
            Checksums.check(bytes, 0, length, block);
            return format.contains(bytes, 0, entries, high, low);
        } catch (IOException e) {
            throw DamagedFileException.of(file, e);
        }
    }

    /** Reads the whole file back, unless that has been done, and throws if it is damaged. */
    void verify() {
        if (written && !checked && !retired) {
            try (SegmentReader reader = new SegmentReader()) {
                reader.check(this);
                checked = true;
            } catch (DamagedFileException e) {
                if (!retired) {
                    throw e;
                }
            }
        }
    }

    /** How many entries come before each block from the first to the end, both included. */
    int[] directory(int first, int end, OpenFiles files) throws IOException {
        int[] held = directory;
        return held != null
                ? Arrays.copyOfRange(held, first, end + 1)
                : header.format().readDirectory(files, file, first, end);
    }
}

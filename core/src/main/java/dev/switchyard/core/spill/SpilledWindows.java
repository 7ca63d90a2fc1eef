package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of many windows of one size, added up in a file, from which any of their buckets can be read. Its memory does not grow
 * with its rows. Any thread may read it.
 */
public final class SpilledWindows implements AutoCloseable {
    /** Each is one window's rows in one range of buckets, and takes eight bytes of the index. */
    private static final int MOST_GROUPS = 1 << 16;

    private static final int MOST_RANGES = 256;
    private static final int WRITE_BYTES = 1 << 20;

    private final Layout layout;
    private final RowFiles.Stored file;
    /** By group, with the file's length last. */
    private final long[] offsets;
    /** Where each write has ended, which is between two rows. */
    private final NavigableSet<Long> cuts;

    /** A range's windows follow each other, so that some buckets' rows take few reads. */
    private record Layout(long firstS, long sizeS, int windows, int ranges) {
        static Layout of(Window span, long sizeS) {
            int windows = (int) (span.sizeS() / sizeS);
            int ranges = Integer.highestOneBit(Math.max(1, Math.min(MOST_RANGES, MOST_GROUPS / windows)));
            return new Layout(span.startS(), sizeS, windows, ranges);
        }

        int rangeOf(int bucket) {
            return bucket * ranges / Partitioner.BUCKETS;
        }

        int group(int range, long timeS) {
            return range * windows + (int) ((timeS - firstS) / sizeS);
        }
    }

    /** Takes rows in any order, on one thread at a time. Close it, whether or not it has finished. */
    public static final class Writer implements AutoCloseable {
        private final Layout layout;
        private final RowFiles files;
        private final RowSorter sorter;
        private final RowGroups ranges;

        /** @param span some whole windows of that size */
        public Writer(Window span, long sizeS, RowFiles files) {
            this.files = files;
            layout = Layout.of(span, sizeS);
            sorter = new RowSorter(files);
            ranges = new RowGroups(layout.ranges);
        }

        /** Adds a block to the window that holds this time. */
        public void add(long timeS, Bytes rows) {
            ranges.split(
                    rows,
                    row -> layout.rangeOf(row.bucket()),
                    (some, range) -> sorter.add(layout.group(range, timeS), some));
        }

        public SpilledWindows finish() {
            long[] offsets = new long[layout.ranges * layout.windows + 1];
            RowFiles.Draft draft = files.create();
            Encoder waiting = new Encoder();
            NavigableSet<Long> cuts = new TreeSet<>(Set.of(0L));
            Runnable write = () -> {
                draft.append(waiting.bytes());
                cuts.add(cuts.last() + waiting.size());
                waiting.truncate(0);
            };
            sorter.pages().forEach(page -> {
                offsets[page.bucket() + 1] += page.rows().length();
                if (waiting.putRaw(page.rows()).size() >= WRITE_BYTES) {
                    write.run();
                }
            });
            write.run();
            for (int group = 1; group < offsets.length; group++) {
                offsets[group] += offsets[group - 1];
            }
            return new SpilledWindows(layout, draft.finish(), offsets, cuts);
        }

        @Override
        public void close() {
            sorter.close();
        }
    }

    private SpilledWindows(Layout layout, RowFiles.Stored file, long[] offsets, NavigableSet<Long> cuts) {
        this.cuts = cuts;
        this.layout = layout;
        this.file = file;
        this.offsets = offsets;
    }

    public long bytes() {
        return offsets[offsets.length - 1];
    }

    /** As {@link WindowTables#encode} has them, though a window may come more than once. Null if they take more than so many bytes. */
    public @Nullable Bytes read(Window span, BucketSet buckets, RowShare share, long mostBytes) {
        int[] wanted = new int[layout.ranges];
        buckets.stream().forEach(bucket -> wanted[layout.rangeOf(bucket)]++);
        Encoder blocks = new Encoder();
        int count = 0;
        for (int range = 0; range < layout.ranges; range++) {
            boolean isWhole = wanted[range] * layout.ranges == Partitioner.BUCKETS;
            int group = layout.group(range, span.startS());
            long end = offsets[wanted[range] == 0 ? group : layout.group(range, span.endS())];
            for (long at = offsets[group]; at < end; ) {
                long until = Math.min(end, Objects.requireNonNull(cuts.higher(at)));
                for (Decoder in = new Decoder(file.read(at, (int) (until - at))); in.hasMore(); count++) {
                    while (offsets[group + 1] <= at) {
                        group++;
                    }
                    int length = (int) (Math.min(until, offsets[group + 1]) - at);
                    Bytes rows = new Bytes(in.array(), in.skip(length), length);
                    blocks.putSigned(layout.firstS + group % layout.windows * layout.sizeS);
                    blocks.putBytes(share.of(
                            isWhole ? rows : RowReader.rowsWhere(row -> buckets.contains(row.bucket()), rows)));
                    at += length;
                }
                if (blocks.size() > mostBytes) {
                    return null;
                }
            }
        }
        return new Encoder(blocks.size() + Long.BYTES)
                .putVarint(count)
                .putRaw(blocks.bytes())
                .bytes();
    }

    @Override
    public void close() {
        file.delete();
    }
}

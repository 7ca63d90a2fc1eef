package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the table of segments that are on disk, with a counting sort of one slice of its buckets at a time. */
final class TableSort {
    private static final int SLICE_ENTRIES = 1 << 15;
    private static final int STAMP_AT = Character.SIZE;

    private final TagTable table;
    private final @Nullable OffHeap stamps;
    /** The slice's entries: the bucket within it, over the stamp and the tag. */
    private long[] gathered = new long[0];

    private int size;

    private TableSort(TagTable table, @Nullable OffHeap stamps) {
        this.stamps = stamps;
        this.table = table;
    }

    /**
     * Reads and checks the segments.
     *
     * @param stamps gets, for each tag, the place of its segment in the list
     */
    static TagTable of(List<Segment> segments, @Nullable OffHeap stamps) {
        int entries = Math.toIntExact(Segment.entries(segments));
        TagTable table = new TagTable(entries, 1 + entries / TagTable.BUCKET_ENTRIES);
        try (SegmentReader reader = new SegmentReader()) {
            new TableSort(table, stamps).fill(segments, reader);
            return table;
        } catch (RuntimeException e) {
            table.close();
            throw e;
        }
    }

    private void fill(List<Segment> segments, SegmentReader reader) {
        int buckets = table.buckets();
        int[] next = new int[1 + buckets / SegmentReader.slices(segments, table.entries() / SLICE_ENTRIES)];
        int place = 0;
        for (int first = 0; first < buckets; first += next.length) {
            int from = first;
            int length = Math.min(next.length, buckets - first);
            size = 0;
            for (int i = 0; i < segments.size(); i++) {
                int stamp = i;
                reader.read(segments.get(i), from, from + length, buckets, batch -> gather(batch, from, length, stamp));
            }
            place = sort(first, length, next, place);
        }
        if (place != table.entries()) {
            throw new IllegalStateException("a table has " + place + " of " + table.entries() + " identities");
        }
    }

    /** The blocks at either end of a slice reach into its neighbours. */
    private void gather(Decoded batch, int first, int length, int stamp) {
        gathered = gathered.length < size + batch.size ? Arrays.copyOf(gathered, 2 * (size + batch.size)) : gathered;
        long[] highs = batch.highs;
        long[] into = gathered;
        int buckets = table.buckets();
        int filled = size;
        for (int i = 0, count = batch.size; i < count; i++) {
            int bucket = SegmentFormat.block(highs[i], buckets) - first;
            if (bucket >= 0 && bucket < length) {
                into[filled++] = (long) bucket << Integer.SIZE | stamp << STAMP_AT | TagTable.tag(highs[i]);
            }
        }
        size = filled;
    }

    private int sort(int first, int length, int[] next, int place) {
        long[] entries = gathered;
        Arrays.fill(next, 0);
        for (int i = 0; i < size; i++) {
            next[(int) (entries[i] >>> Integer.SIZE)]++;
        }
        int end = table.layOut(first, next, length, place);
        long tags = table.tagAddress(0);
        long firstStamp = stamps == null ? 0 : stamps.start();
        for (int i = 0, count = size; i < count; i++) {
            long entry = entries[i];
            long at = next[(int) (entry >>> Integer.SIZE)]++;
            UNSAFE.putChar(tags + at * Character.BYTES, (char) entry);
            if (firstStamp != 0) {
                UNSAFE.putByte(firstStamp + at, (byte) (entry >>> STAMP_AT));
            }
        }
        return end;
    }
}

package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

import java.util.Arrays;

/** Builds the table of a segment that is on disk, with a counting sort of one slice of its buckets at a time. */
final class TableSort {
    private static final int SLICE_BUCKETS = 1 << 12;

    private TableSort() {}

    /** Reads and checks the segment. */
    static TagTable of(Segment segment) {
        TagTable table = new TagTable(segment.count(), 1 + segment.count() / TagTable.BUCKET_ENTRIES);
        try (SegmentReader reader = new SegmentReader()) {
            Decoded slice = new Decoded();
            int[] next = new int[Math.min(SLICE_BUCKETS, table.buckets())];
            int place = 0;
            for (int first = 0; first < table.buckets(); first += next.length) {
                int length = Math.min(next.length, table.buckets() - first);
                slice.size = 0;
                reader.read(segment, first, first + length, table.buckets(), slice::append);
                count(slice, table.buckets(), first, next);
                place = table.layOut(first, next, length, place);
                scatter(slice, table, first, next);
            }
            if (place != table.entries()) {
                throw new IllegalStateException("a table has " + place + " of " + table.entries() + " identities");
            }
            return table;
        } catch (RuntimeException e) {
            table.close();
            throw e;
        }
    }

    /** The blocks at either end of a slice reach into its neighbours. */
    private static void count(Decoded slice, int buckets, int first, int[] counts) {
        Arrays.fill(counts, 0);
        for (int i = 0; i < slice.size; i++) {
            int bucket = SegmentFormat.block(slice.highs[i], buckets) - first;
            if (bucket >= 0 && bucket < counts.length) {
                counts[bucket]++;
            }
        }
    }

    private static void scatter(Decoded slice, TagTable table, int first, int[] places) {
        long[] highs = slice.highs;
        for (int i = 0, count = slice.size, buckets = table.buckets(); i < count; i++) {
            int bucket = SegmentFormat.block(highs[i], buckets) - first;
            if (bucket >= 0 && bucket < places.length) {
                UNSAFE.putChar(table.tagAddress(places[bucket]++), TagTable.tag(highs[i]));
            }
        }
    }
}

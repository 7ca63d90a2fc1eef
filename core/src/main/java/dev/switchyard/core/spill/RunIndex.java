package dev.switchyard.core.spill;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Where a run's pages are. It stays on the heap, at 12 bytes a page and 32 more for a sorted one. */
final class RunIndex {
    private static final int[] NONE = {};

    private final int[] buckets;
    /** One more than there are pages. */
    private final long[] offsets;
    /** The numbers of the sorted pages, and their last marks side by side. */
    private int[] sorted = NONE;

    private byte[] marks = Bytes.EMPTY.array();
    private int sortedPages;

    RunIndex(Bytes section) {
        Decoder in = new Decoder(section).expectFormat(RunWriter.FORMAT, "a run of rows");
        buckets = new int[in.getInt()];
        offsets = new long[buckets.length + 1];
        int bucket = 0;
        for (int page = 0; page < buckets.length; page++) {
            bucket += in.getInt();
            buckets[page] = bucket;
            long lengthAndSorted = in.getVarint();
            offsets[page + 1] = offsets[page] + (lengthAndSorted >>> 1) + RunWriter.CHECKSUM_BYTES;
            if ((lengthAndSorted & 1) != 0) {
                addMark(page, in);
            }
        }
    }

    private void addMark(int page, Decoder in) {
        if (sortedPages == sorted.length) {
            sorted = Arrays.copyOf(sorted, 1 + sortedPages * 3 / 2);
            marks = Arrays.copyOf(marks, sorted.length * Page.MARK_BYTES);
        }
        System.arraycopy(in.array(), in.skip(Page.MARK_BYTES), marks, sortedPages * Page.MARK_BYTES, Page.MARK_BYTES);
        sorted[sortedPages++] = page;
    }

    int pages() {
        return buckets.length;
    }

    int bucket(int page) {
        return buckets[page];
    }

    long offset(int page) {
        return offsets[page];
    }

    boolean isSorted(int page) {
        return markOf(page) >= 0;
    }

    /** The first page that may hold a tenant with this mark. */
    int firstFor(int bucket, byte[] mark) {
        return first(page -> compare(page, bucket, mark) >= 0);
    }

    /** The page after the last that may hold it. */
    int endFor(int bucket, byte[] mark) {
        int above = first(page -> compare(page, bucket, mark) > 0);
        return above < pages() && buckets[above] == bucket ? above + 1 : above;
    }

    private int compare(int page, int bucket, byte[] mark) {
        if (buckets[page] != bucket) {
            return Integer.compare(buckets[page], bucket);
        }
        int at = markOf(page) * Page.MARK_BYTES;
        return at < 0 ? 0 : Arrays.compareUnsigned(marks, at, at + Page.MARK_BYTES, mark, 0, Page.MARK_BYTES);
    }

    private int markOf(int page) {
        return Arrays.binarySearch(sorted, 0, sortedPages, page);
    }

    private int first(IntPredicate reached) {
        int low = 0;
        for (int high = pages(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (reached.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    long memoryBytes() {
        return 256 + 12L * pages() + 4L * sorted.length + marks.length;
    }
}

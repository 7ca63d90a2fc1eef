package dev.switchyard.core.spill;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.function.BiConsumer;

/** Walks two sets of rows side by side. */
public final class Alignment {
    private Alignment() {}

    /** Gives small blocks of both, such that a series is in only one call. Neither source may repeat a series. */
    public static void forEach(Source<Page> left, Source<Page> right, BiConsumer<Bytes, Bytes> receiver) {
        PageCursor one = new PageCursor(left);
        PageCursor other = new PageCursor(right);
        while (one.bucket() != PageCursor.END || other.bucket() != PageCursor.END) {
            int bucket = Math.min(one.bucket(), other.bucket());
            if (!one.isSortedIn(bucket) && !other.isSortedIn(bucket)) {
                receiver.accept(one.take(bucket), other.take(bucket));
                continue;
            }
            SortedMerge merge = new SortedMerge(List.of(one.sorted(bucket), other.sorted(bucket)));
            while (merge.hasMore()) {
                List<Encoder> sides = List.of(new Encoder(Page.BYTES), new Encoder(Page.BYTES));
                merge.copyPage(sides::get);
                receiver.accept(sides.get(0).bytes(), sides.get(1).bytes());
            }
        }
    }
}

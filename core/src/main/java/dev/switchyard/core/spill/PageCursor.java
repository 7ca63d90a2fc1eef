package dev.switchyard.core.spill;

import dev.switchyard.protocol.Bytes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Looks one page ahead in a source. */
public final class PageCursor {
    static final int END = Integer.MAX_VALUE;

    private final Source<Page> pages;
    private @Nullable Page head;

    public PageCursor(Source<Page> pages) {
        this.pages = pages;
        head = pages.next();
    }

    int bucket() {
        return head == null ? END : head.bucket();
    }

    boolean isSortedIn(int bucket) {
        return head != null && head.bucket() == bucket && head.sorted();
    }

    /** The next page's rows if they are of this bucket, and else none. */
    Bytes take(int bucket) {
        if (bucket() != bucket) {
            return Bytes.EMPTY;
        }
        Bytes rows = Objects.requireNonNull(head).rows();
        head = pages.next();
        return rows;
    }

    /** The rest of this bucket, in order. Its pages must not repeat a series. */
    public Source<Bytes> sorted(int bucket) {
        return isSortedIn(bucket)
                ? () -> bucket() == bucket ? take(bucket) : null
                : Source.<Page>of(Page.sorted(bucket, take(bucket))).map(Page::rows);
    }
}

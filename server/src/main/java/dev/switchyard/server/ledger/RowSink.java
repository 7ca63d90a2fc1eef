package dev.switchyard.server.ledger;

import dev.switchyard.protocol.Bytes;

/** Takes the rows of a read as they arrive, in no order. Calls come one at a time, on any thread. */
public interface RowSink {
    /** What one call to the ledger brings. */
    int PAGE_BYTES = 1 << 20;

    /** A read of more windows takes milliseconds, however few its rows are, so it waits apart from the quick ones. */
    int MOST_PROMPT_WINDOWS = 64;

    /** The read has more rows than its sink takes. */
    final class TooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;

        public TooLarge() {
            super("it has too many rows", null, false, false);
        }
    }

    /** @param window counts from the read's first */
    void add(int window, Bytes block);

    /** Past this, the read fails with {@link TooLarge}. */
    long limitBytes();

    /** Whether it wants only the sum of the windows. Rows then come under the number of any of them. */
    default boolean addsWindowsUp() {
        return false;
    }

    default boolean takesManyPages() {
        return limitBytes() > PAGE_BYTES;
    }
}

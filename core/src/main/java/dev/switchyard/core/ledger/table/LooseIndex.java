package dev.switchyard.core.ledger.table;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.Arrays;

/** Finds a bucket's rows in a block that only grows. It takes in new rows when it is asked, so an unread table pays nothing. */
final class LooseIndex {
    /** Buckets share them, so that the index of a small block is small. */
    private static final int CHAINS = 512;

    // A row's entry.
    private static final int START = 0;
    private static final int LENGTH = 1;
    private static final int EARLIER = 2;
    private static final int WORDS = 3;

    /** Where each chain's newest entry is. None is at 0. */
    private final int[] newest = new int[CHAINS];

    private int[] entries = new int[WORDS];
    private int end = WORDS;
    private int indexedBytes;

    /** The bucket's rows among a few of other buckets, in no order. The block starts its array. */
    Bytes rowsNear(int bucket, Bytes block) {
        catchUp(block);
        Encoder found = new Encoder();
        for (int entry = newest[bucket % CHAINS]; entry != 0; entry = entries[entry + EARLIER]) {
            found.putRaw(block.array(), entries[entry + START], entries[entry + LENGTH]);
        }
        return found.bytes();
    }

    private void catchUp(Bytes block) {
        RowReader row = new RowReader(new Bytes(block.array(), indexedBytes, block.length() - indexedBytes));
        for (; row.next(); indexedBytes = row.end(), end += WORDS) {
            int chain = row.bucket() % CHAINS;
            entries = end < entries.length ? entries : Arrays.copyOf(entries, 2 * end);
            entries[end + START] = indexedBytes;
            entries[end + LENGTH] = row.end() - indexedBytes;
            entries[end + EARLIER] = newest[chain];
            newest[chain] = end;
        }
    }

    long memoryBytes() {
        return (long) Integer.BYTES * (CHAINS + entries.length);
    }
}

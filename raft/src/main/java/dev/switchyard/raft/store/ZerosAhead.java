package dev.switchyard.raft.store;

import static dev.switchyard.raft.store.DirectFiles.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.BooleanSupplier;

/**
 * Fills a log's open file with zeros ahead of small entries. A sync of a file that has grown must also store its length and
 * its new blocks' places, which costs more than a small entry does. For large ones, writing everything twice would cost more
 * still. See journal/one-loop-for-an-entry.md.
 */
final class ZerosAhead {
    private static final int MOST_BYTES = 256 << 10;
    private static final int SMALL_SYNC_BYTES = 12 << 10;
    private static final int SYNCS_IN_MEAN = 8;
    private static final ByteBuffer ZEROS = DirectFiles.aligned(MOST_BYTES);

    private final BooleanSupplier allowed;
    private long meanSyncBytes;
    private long lastEnd;
    private long filledTo;

    ZerosAhead(BooleanSupplier allowed) {
        this.allowed = allowed;
    }

    void beginFile() {
        lastEnd = 0;
        filledTo = 0;
    }

    /** Call it before each sync, once the entries are written, and with them the rest of the block in which they end. */
    void fill(FileChannel file, long end) throws IOException {
        meanSyncBytes += (end - lastEnd - meanSyncBytes) / SYNCS_IN_MEAN;
        lastEnd = end;
        if (end > filledTo && meanSyncBytes < SMALL_SYNC_BYTES && allowed.getAsBoolean()) {
            long from = end + Math.floorMod(-end, BLOCK_BYTES);
            // In proportion, since a node may have hundreds of logs that hardly grow.
            int bytes = (int) Math.min(MOST_BYTES, end / 4 / BLOCK_BYTES * BLOCK_BYTES);
            DirectFiles.write(file, from, ZEROS.slice(0, bytes));
            filledTo = from + bytes;
        }
    }
}

package dev.switchyard.storage.identity;

import java.io.IOException;
import java.nio.channels.FileChannel;

/** Syncs a large file bit by bit as it is written. One sync of all of it would hold up the logs' syncs, and so acks. */
final class EarlySyncs {
    private static final int BYTES_PER_SYNC = 2 << 20;

    private final FileChannel file;
    private long unsyncedBytes;

    EarlySyncs(FileChannel file) {
        this.file = file;
    }

    void write(long position, byte[] bytes, int length) throws IOException {
        OpenFiles.write(file, position, bytes, length);
        unsyncedBytes += length;
        if (unsyncedBytes >= BYTES_PER_SYNC) {
            file.force(false);
            unsyncedBytes = 0;
        }
    }
}

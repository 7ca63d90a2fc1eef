package dev.switchyard.raft.store;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/**
 * Opens log files past the page cache, where the file system allows it. Few entries are ever read back, and finding and
 * clearing pages for them would cost more than all else that is done with them.
 */
final class DirectFiles {
    /** Each read and write must start on a block, in the file and in memory, and have whole blocks. */
    static final int BLOCK_BYTES = 4096;

    private DirectFiles() {}

    /** At least that many bytes, all zero. */
    static ByteBuffer aligned(int bytes) {
        return ByteBuffer.allocateDirect(bytes + 2 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    }

    /** @param blocks from the buffer's start */
    static void write(FileChannel file, long position, ByteBuffer blocks) throws IOException {
        while (blocks.hasRemaining()) {
            file.write(blocks, position + blocks.position());
        }
    }

    static FileChannel open(Path path, OpenOption mode) throws IOException {
        try {
            if (BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
                return FileChannel.open(path, mode, ExtendedOpenOption.DIRECT);
            }
        } catch (IOException | UnsupportedOperationException notDirect) {
            // If the file system has any other trouble, the next call meets it too.
        }
        return FileChannel.open(path, mode);
    }
}

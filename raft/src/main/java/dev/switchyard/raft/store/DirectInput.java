package dev.switchyard.raft.store;

import static dev.switchyard.raft.store.DirectFiles.BLOCK_BYTES;

import dev.switchyard.protocol.DamageException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A stream over one of the {@link DirectFiles}. Nothing reads ahead for it, so it reads more at a time as it goes on. */
final class DirectInput extends InputStream {
    private static final int FIRST_READ_BYTES = 16 << 10;
    private static final int MOST_READ_BYTES = 1 << 20;

    private final FileChannel file;
    private final ByteBuf memory;
    private final ByteBuffer window;
    private long windowStart;
    private long position;
    private int readBytes = FIRST_READ_BYTES;

    DirectInput(Path path) throws IOException {
        file = DirectFiles.open(path, StandardOpenOption.READ);
        memory = PooledByteBufAllocator.DEFAULT.directBuffer(MOST_READ_BYTES + BLOCK_BYTES);
        window =
                memory.nioBuffer(0, memory.capacity()).alignedSlice(BLOCK_BYTES).limit(0);
    }

    long position() {
        return position;
    }

    long size() throws IOException {
        return file.size();
    }

    void seek(long to) {
        position = to;
        if (to > windowStart + window.limit() + FIRST_READ_BYTES) {
            readBytes = FIRST_READ_BYTES;
        }
    }

    @Override
    public int read() throws IOException {
        return fill(1) ? window.get((int) (position++ - windowStart)) & 0xFF : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (!fill(length)) {
            return -1;
        }
        int at = (int) (position - windowStart);
        int count = Math.min(length, window.limit() - at);
        window.get(at, into, offset, count);
        position += count;
        return count;
    }

    /** Whether the window now has the byte at the position. */
    private boolean fill(int wanted) throws IOException {
        if (position < windowStart || position >= windowStart + window.limit()) {
            windowStart = position - position % BLOCK_BYTES;
            int bytes = Math.min(MOST_READ_BYTES, readBytes + wanted - wanted % BLOCK_BYTES);
            readWindow(bytes);
            window.flip();
            readBytes = Math.min(MOST_READ_BYTES, 2 * bytes);
        }
        return position < windowStart + window.limit();
    }

    /** A block that cannot be read counts as zeros, so that it costs only the entries whose checksums cover it. */
    private void readWindow(int bytes) throws IOException {
        try {
            file.read(window.clear().limit(bytes), windowStart);
        } catch (IOException e) {
            DamageException.require(e);
            if (bytes > BLOCK_BYTES) {
                readWindow(BLOCK_BYTES);
            } else {
                window.clear().put(new byte[BLOCK_BYTES]);
            }
        }
    }

    @Override
    public void close() throws IOException {
        memory.release();
        file.close();
    }
}

package dev.switchyard.connectors.file;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes read, for another thread to show. */
final class CountingStream extends InputStream {
    private final InputStream in;
    private final AtomicLong count = new AtomicLong();

    CountingStream(InputStream in) {
        this.in = in;
    }

    long count() {
        return count.get();
    }

    @Override
    public int read() throws IOException {
        int value = in.read();
        count.addAndGet(value < 0 ? 0 : 1);
        return value;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int read = in.read(buffer, offset, length);
        count.addAndGet(Math.max(read, 0));
        return read;
    }

    @Override
    public int available() {
        try {
            return in.available();
        } catch (IOException namedPipeCannotSay) {
            return 0;
        }
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}

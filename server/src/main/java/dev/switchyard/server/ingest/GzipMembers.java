package dev.switchyard.server.ingest;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Inflates every member of a gzip stream, and fails on anything else between or after them but blanks and padding.
 * The JDK's stream ends there without a word, which would drop events and report success.
 */
public final class GzipMembers extends InputStream {
    private static final int FIRST_MAGIC_BYTE = 0x1f;

    private final InputStream source;
    private @Nullable InputStream member;
    private long inflatedBytes;
    private long checkedBytes;

    /** @param source must support marks, with which a member gives back what it read past its end */
    public GzipMembers(InputStream source) throws IOException {
        this.source = source;
        member = open();
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        while (member != null) {
            int read = member.read(into, offset, length);
            if (read >= 0) {
                inflatedBytes += read;
                return read;
            }
            checkedBytes = inflatedBytes;
            close();
            member = hasAnother() ? open() : null;
        }
        return -1;
    }

    /** How many of the bytes read so far a checksum has vouched for. One comes only at the end of each member. */
    public long checkedBytes() {
        return checkedBytes;
    }

    /** Leaves the source open. */
    @Override
    public void close() throws IOException {
        if (member != null) {
            member.close();
            member = null;
        }
    }

    private InputStream open() throws IOException {
        return new GzipCompressorInputStream(new FilterInputStream(source) {
            @Override
            public void close() {}
        });
    }

    private boolean hasAnother() throws IOException {
        int next;
        do {
            source.mark(1);
            next = source.read();
        } while (next == 0 || next == '\n' || next == '\r' || next == ' ' || next == '\t');
        if (next < 0) {
            return false;
        }
        if (next != FIRST_MAGIC_BYTE) {
            throw new ZipException("something that is not gzip follows the compressed data");
        }
        source.reset();
        return true;
    }
}

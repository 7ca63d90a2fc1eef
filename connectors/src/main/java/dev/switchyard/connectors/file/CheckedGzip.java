package dev.switchyard.connectors.file;

import dev.switchyard.server.ingest.GzipMembers;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Gives only the text that gzip's checksums vouch for, and then fails if there was more. Damage often inflates to valid
 * events with other ids and amounts, and a checksum comes only at the end, so the input is read through once before.
 */
final class CheckedGzip extends InputStream {
    private final InputStream source;
    private @Nullable InputStream text;
    private @Nullable IOException damage;
    private long bytesLeft;

    /** Leaves {@code first} open. */
    private CheckedGzip(InputStream first, InputStream second) {
        source = second;
        try (GzipMembers members = new GzipMembers(new BufferedInputStream(first))) {
            try {
                members.transferTo(OutputStream.nullOutputStream());
            } finally {
                bytesLeft = members.checkedBytes();
            }
        } catch (IOException e) {
            damage = e;
        }
    }

    /** @param file what the source reads. Without one, the source is copied to a temporary file. */
    static InputStream open(InputStream source, @Nullable Path file) throws IOException {
        if (file != null) {
            try (InputStream first = Files.newInputStream(file)) {
                return new CheckedGzip(first, source);
            }
        }
        FileChannel copy = TemporaryFile.open(".gz");
        try {
            source.transferTo(Channels.newOutputStream(copy));
            InputStream in = Channels.newInputStream(copy.position(0));
            InputStream checked = new CheckedGzip(in, in);
            copy.position(0);
            return checked;
        } catch (IOException e) {
            copy.close();
            throw e;
        }
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (bytesLeft <= 0 && damage != null) {
            throw damage;
        }
        if (text == null) {
            text = new GzipMembers(new BufferedInputStream(source));
        }
        int read = text.read(into, offset, damage == null ? length : (int) Math.min(length, bytesLeft));
        bytesLeft -= Math.max(read, 0);
        return read;
    }

    @Override
    public void close() throws IOException {
        try (source) {
            if (text != null) {
                text.close();
            }
        }
    }
}

package dev.switchyard.connectors.file;

import dev.switchyard.cli.Failure;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Bytes that are written, and then read back once. Only more than a chunk of them needs a temporary file. */
final class Spool extends OutputStream {
    private final ByteArrayOutputStream newest = new ByteArrayOutputStream();
    private final Function<IOException, Failure> noRoom;
    private @Nullable FileChannel older;

    /** @param noRoom what to throw if the file fails, which must not pass for a failure of the input */
    Spool(Function<IOException, Failure> noRoom) {
        this.noRoom = noRoom;
    }

    @Override
    public void write(int b) {
        newest.write(b);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        newest.write(bytes, offset, length);
        if (newest.size() > EventFile.CHUNK_BYTES) {
            try {
                older = older == null ? TemporaryFile.open(".part") : older;
                newest.writeTo(Channels.newOutputStream(older));
                newest.reset();
            } catch (IOException e) {
                throw noRoom.apply(e);
            }
        }
    }

    InputStream read() throws IOException {
        InputStream rest = new ByteArrayInputStream(newest.toByteArray());
        return older == null
                ? rest
                : new BufferedInputStream(
                        new SequenceInputStream(Channels.newInputStream(older.position(0)), rest),
                        EventFile.CHUNK_BYTES);
    }

    @Override
    public void close() throws IOException {
        if (older != null) {
            older.close();
        }
    }
}

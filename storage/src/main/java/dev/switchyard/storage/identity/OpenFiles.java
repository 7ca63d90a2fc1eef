package dev.switchyard.storage.identity;

import dev.switchyard.protocol.DamageException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The few files that one thread read last. A node has too many to keep them all open or mapped. */
final class OpenFiles implements AutoCloseable {
    private static final int MAX_OPEN = 32;

    private final Map<Path, FileChannel> channels = new LinkedHashMap<>(16, 0.75f, true);
    private byte[] bytes = new byte[0];

    /** The result starts with the bytes asked for, and holds until the next call. */
    byte[] read(Path file, long position, int length) throws IOException {
        if (position < 0) {
            throw new DamageException("its directory is damaged");
        }
        if (bytes.length < length) {
            bytes = new byte[length + length / 2];
        }
        FileChannel channel = channel(file);
        ByteBuffer into = ByteBuffer.wrap(bytes, 0, length);
        while (into.hasRemaining()) {
            if (channel.read(into, position + into.position()) < 0) {
                throw new EOFException("it is cut short");
            }
        }
        return bytes;
    }

    static void write(FileChannel file, long position, byte[] bytes, int length) throws IOException {
        for (ByteBuffer rest = ByteBuffer.wrap(bytes, 0, length); rest.hasRemaining(); ) {
            file.write(rest, position + rest.position());
        }
    }

    private FileChannel channel(Path file) throws IOException {
        FileChannel channel = channels.get(file);
        if (channel == null) {
            if (channels.size() == MAX_OPEN) {
                close(channels.keySet().iterator().next());
            }
            channel = FileChannel.open(file);
            channels.put(file, channel);
        }
        return channel;
    }

    void close(Path file) {
        FileChannel channel = channels.remove(file);
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        List.copyOf(channels.keySet()).forEach(this::close);
    }
}

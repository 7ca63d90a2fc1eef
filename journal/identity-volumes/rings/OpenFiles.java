package dev.switchyard.storage.identity;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The few segment files that were read last. A node has too many to keep them all open or mapped. */
final class OpenFiles implements AutoCloseable {
    private static final int MAX_OPEN = 32;

    private final Map<Segment, FileChannel> channels = new LinkedHashMap<>(16, 0.75f, true);
    private byte[] bytes = new byte[0];

    /** The result starts with the bytes asked for, and holds until the next call. */
    byte[] read(Segment segment, int position, int length) throws IOException {
        if (bytes.length < length) {
            bytes = new byte[length];
        }
        FileChannel channel = channel(segment);
        ByteBuffer into = ByteBuffer.wrap(bytes, 0, length);
        while (into.hasRemaining()) {
            if (channel.read(into, (long) position + into.position()) < 0) {
                throw new EOFException("it is cut short");
            }
        }
        return bytes;
    }

    private FileChannel channel(Segment segment) throws IOException {
        FileChannel channel = channels.get(segment);
        if (channel == null) {
            if (channels.size() == MAX_OPEN) {
                close(channels.keySet().iterator().next());
            }
            channel = FileChannel.open(segment.file());
            channels.put(segment, channel);
        }
        return channel;
    }

    void close(Segment segment) {
        FileChannel channel = channels.remove(segment);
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

package dev.switchyard.raft.gate;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A few bytes in a mapped file. Writing takes no system call, and a write that a kill has torn reads as none. */
public final class BootRecord {
    private static final Logger LOG = LoggerFactory.getLogger(BootRecord.class);
    private static final int BYTES = 4096;
    private static final int HEAD_BYTES = 2 * Integer.BYTES;

    private final ByteBuffer page;
    private final boolean isNew;

    /** Without a file that it can use, it lasts only as long as this object. */
    public BootRecord(@Nullable Path file) {
        isNew = file == null || Files.notExists(file);
        ByteBuffer mapped = null;
        try {
            mapped = file == null ? null : map(file);
        } catch (IOException e) {
            LOG.warn("Cannot use {}, so a restart will wait for all peers: {}", file, e.toString());
        }
        page = mapped != null ? mapped : ByteBuffer.allocate(BYTES);
    }

    private static ByteBuffer map(Path file) throws IOException {
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            if (channel.size() < BYTES) {
                // On a full file system this fails now. A hole would kill the process at the first store.
                channel.write(ByteBuffer.allocate(BYTES), 0);
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
        }
    }

    @Nullable
    public Decoder read() {
        int length = page.getInt(0);
        if (length <= 0 || length > BYTES - HEAD_BYTES) {
            return null;
        }
        byte[] content = new byte[length];
        page.get(HEAD_BYTES, content);
        return page.getInt(Integer.BYTES) == checksum(Bytes.of(content)) ? new Decoder(Bytes.of(content)) : null;
    }

    /** Whether no earlier run can have used it, even one that kept no record. */
    boolean isNew() {
        return isNew;
    }

    public void write(Bytes content) {
        if (content.length() > BYTES - HEAD_BYTES) {
            clear();
            return;
        }
        page.put(HEAD_BYTES, content.array(), content.offset(), content.length());
        page.putInt(0, content.length()).putInt(Integer.BYTES, checksum(content));
    }

    public void clear() {
        page.putInt(0, 0);
    }

    private static int checksum(Bytes content) {
        CRC32C crc = new CRC32C();
        crc.update(content.array(), content.offset(), content.length());
        return (int) crc.getValue();
    }
}

package dev.switchyard.raft.store;

import dev.switchyard.protocol.DamageException;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * An entry that a replica has known to be committed, in a file that no repair touches. It shows when all the logs of a
 * group have lost something. An old mark is still true, so a raise is not synced.
 */
public final class CommitMark {
    private static final int FORMAT = 1;
    private static final int BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;

    private final Path file;
    private volatile Position committed = Position.START;

    public CommitMark(Path file) {
        this.file = file;
    }

    public Position committed() {
        return committed;
    }

    /** A file that is missing or damaged says nothing. */
    public synchronized void load() throws IOException {
        try {
            byte[] stored = Files.readAllBytes(file);
            if (stored.length == BYTES) {
                ByteBuffer in = ByteBuffer.wrap(stored).position(1);
                Position read = new Position(in.getLong(), in.getLong());
                committed = Arrays.equals(stored, encode(read)) ? read : Position.START;
            }
        } catch (IOException e) {
            DamageException.require(e);
        }
        if (committed.equals(Position.START)) {
            clear(); // It could not be written over in place.
        }
    }

    public synchronized void raise(Position to) throws IOException {
        if (to.compareTo(committed) > 0) {
            // In place: that needs no new room, and ext4 flushes a file that is truncated or renamed over.
            Files.write(file, encode(to), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            committed = to;
        }
    }

    /** For a replica that is being made, whose mark is all that tells it from a founding one. So this is synced. */
    public synchronized void begin(Position at) throws IOException {
        if (!at.equals(Position.START)) {
            raise(at);
            Disk.sync(file);
        }
    }

    public synchronized void clear() throws IOException {
        committed = Position.START;
        Files.deleteIfExists(file);
    }

    private static byte[] encode(Position position) {
        ByteBuffer out = ByteBuffer.allocate(BYTES)
                .put((byte) FORMAT)
                .putLong(position.term())
                .putLong(position.index());
        CRC32C crc = new CRC32C();
        crc.update(out.array(), 0, out.position());
        return out.putInt((int) crc.getValue()).array();
    }
}

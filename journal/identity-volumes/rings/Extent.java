package dev.switchyard.storage.identity;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A small checked file that says what a folder's segments stand for.
 *
 * @param forgottenThrough the identities up to this log index are forgotten, and a replay must not add them again
 * @param segments how many a snapshot has. A cache, which may lose files, promises none.
 */
record Extent(long forgottenThrough, long segments) {
    static final String FILE_NAME = "identities";

    private static final int FORMAT = 1;
    private static final int BYTES = Integer.BYTES + 2 * Long.BYTES + SegmentFormat.CHECKSUM_BYTES;

    static Extent read(Path folder) {
        Path file = folder.resolve(FILE_NAME);
        try {
            ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
            if (in.remaining() != BYTES || in.getInt() != FORMAT) {
                throw new IOException("it is not in format " + FORMAT);
            }
            SegmentFormat.check(in.array(), 0, BYTES, -1);
            return new Extent(in.getLong(), in.getLong());
        } catch (IOException e) {
            throw new DamagedFileException(file, e);
        }
    }

    /** In place: it needs no new space on a full disk, and ext4 flushes a file that is truncated or renamed over. */
    void write(Path folder) throws IOException {
        ByteBuffer out = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(FORMAT).putLong(forgottenThrough).putLong(segments);
        out.putInt(SegmentFormat.checksum(out.array(), 0, out.position()));
        Files.write(folder.resolve(FILE_NAME), out.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
}

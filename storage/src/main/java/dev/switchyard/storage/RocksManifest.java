package dev.switchyard.storage;

import dev.switchyard.protocol.DamageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Checks the file in which RocksDB lists its tables. RocksDB itself takes a record that runs past the end for a torn write,
 * and opens without the tables that follow. A checkpoint's copy holds only whole records, so here that is damage.
 *
 * <p>The file is in RocksDB's log format: blocks of records, each a masked checksum, a length, a type and a body.
 */
final class RocksManifest {
    static final String PREFIX = "MANIFEST-";

    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = Integer.BYTES + Short.BYTES + 1;
    private static final int MASK_DELTA = 0xa282ead8;

    private RocksManifest() {}

    static void check(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            for (byte[] block = in.readNBytes(BLOCK_BYTES); block.length > 0; block = in.readNBytes(BLOCK_BYTES)) {
                if (!isSound(ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN))) {
                    throw new DamageException(file + " fails a checksum");
                }
            }
        }
    }

    private static boolean isSound(ByteBuffer block) {
        while (block.remaining() >= HEADER_BYTES) {
            int masked = block.getInt();
            int summedBytes = 1 + Short.toUnsignedInt(block.getShort());
            if (summedBytes > block.remaining()) {
                return false;
            }
            CRC32C sum = new CRC32C();
            sum.update(block.slice(block.position(), summedBytes));
            if (Integer.rotateRight((int) sum.getValue(), 15) + MASK_DELTA != masked) {
                return false;
            }
            block.position(block.position() + summedBytes);
        }
        return !block.hasRemaining() || block.limit() == BLOCK_BYTES; // Only a full block is padded.
    }
}

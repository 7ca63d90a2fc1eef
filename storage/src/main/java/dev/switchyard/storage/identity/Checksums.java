package dev.switchyard.storage.identity;

import dev.switchyard.protocol.DamageException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Runs of bytes that end in their CRC32C. A run's number is mixed in, so that neither zeros nor another run pass. */
final class Checksums {
    static final int BYTES = Integer.BYTES;
    static final int UNNUMBERED = -1;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Checksums() {}

    static void seal(byte[] bytes, int from, int until, int number) {
        INT.set(bytes, until - BYTES, of(bytes, from, until, number));
    }

    static void check(byte[] bytes, int from, int until, int number) throws IOException {
        if (of(bytes, from, until, number) != (int) INT.get(bytes, until - BYTES)) {
            throw new DamageException("a checksum does not match");
        }
    }

    private static int of(byte[] bytes, int from, int until, int number) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, until - BYTES - from);
        return (int) crc.getValue() ^ (number + 1);
    }
}

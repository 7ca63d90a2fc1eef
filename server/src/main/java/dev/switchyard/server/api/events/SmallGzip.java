package dev.switchyard.server.api.events;

import dev.switchyard.protocol.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/** Inflates the usual gzip body, one small member with a plain header, into memory that it uses again. For one thread. */
final class SmallGzip {
    /** The magic number, the deflate method, and no flags. */
    private static final int PLAIN_START = 0x00088b1f;

    private static final int HEADER_BYTES = 10;
    private static final int TRAILER_BYTES = 8;

    private final Inflater inflater = new Inflater(true);
    private final CRC32 checksum = new CRC32();
    private byte[] text = new byte[0];

    /** Returns what is valid until the next call, or null for any other body, be it sound or not. */
    @Nullable
    Bytes inflate(Bytes sent) {
        int deflatedBytes = sent.length() - HEADER_BYTES - TRAILER_BYTES;
        ByteBuffer fields = ByteBuffer.wrap(sent.array()).order(ByteOrder.LITTLE_ENDIAN);
        if (deflatedBytes <= 0 || fields.getInt(sent.offset()) != PLAIN_START) {
            return null;
        }
        int length = fields.getInt(sent.end() - Integer.BYTES);
        if (length < 0 || length > DecodeRoom.SMALL_BYTES) {
            return null;
        }
        if (text.length <= length) {
            text = new byte[Math.max(length + 1, 2 * text.length)];
        }
        inflater.reset();
        inflater.setInput(sent.array(), sent.offset() + HEADER_BYTES, deflatedBytes);
        try {
            if (inflater.inflate(text, 0, length + 1) != length
                    || !inflater.finished()
                    || inflater.getRemaining() > 0) {
                return null;
            }
        } catch (DataFormatException e) {
            return null;
        }
        checksum.reset();
        checksum.update(text, 0, length);
        return (int) checksum.getValue() == fields.getInt(sent.end() - TRAILER_BYTES)
                ? new Bytes(text, 0, length)
                : null;
    }
}

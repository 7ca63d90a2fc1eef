package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One message: a four-byte body length, a tag byte, a four-byte call id and the body. A request's tag is its method.
 * The first request is a hello, whose id is the wire version and whose body is a {@link Hello}. Its answer is the
 * server's release.
 *
 * @param body null if it was over the receiver's limit, and was dropped
 */
record Frame(int tag, int id, @Nullable Bytes body) {
    static final int HEADER_BYTES = 9;
    static final int MAX_BODY_BYTES = 256 * 1024 * 1024;
    static final int MAX_HELLO_BYTES = 4096;
    /** "SWY" and the version of frames and hellos. All other messages follow the cluster version, so this need not rise again. */
    static final int WIRE_VERSION = 0x53575903;

    static final int HELLO = 0;
    static final int REPLY = 1;
    /** Its body is the kind's name and a message. */
    static final int FAILURE = 2;
    /** Sent by a server that has had nothing else to say, so that its client can tell a dead connection. */
    static final int ALIVE = 3;

    static long lengthOf(Bytes... parts) {
        long length = 0;
        for (Bytes part : parts) {
            length += part.length();
        }
        return length;
    }

    static ByteBuf encode(ByteBufAllocator allocator, int tag, int id, Bytes... parts) {
        int length = Math.toIntExact(lengthOf(parts));
        ByteBuf buffer = allocator.ioBuffer(HEADER_BYTES + length);
        buffer.writeInt(length).writeByte(tag).writeInt(id);
        for (Bytes part : parts) {
            buffer.writeBytes(part.array(), part.offset(), part.length());
        }
        return buffer;
    }

    /** Returns the buffer, ready to be read. */
    static ByteBuffer encode(ByteBuffer empty, int tag, int id, Bytes... parts) {
        empty.putInt(Math.toIntExact(lengthOf(parts))).put((byte) tag).putInt(id);
        for (Bytes part : parts) {
            empty.put(part.array(), part.offset(), part.length());
        }
        return empty.flip();
    }

    static Bytes encodeFailure(RpcException failure) {
        return new Encoder()
                .putString(failure.kind().name())
                .putString(String.valueOf(failure.getMessage()))
                .bytes();
    }

    static RpcException decodeFailure(Bytes body) {
        Decoder decoder = new Decoder(body);
        return new RpcException(RpcException.Kind.valueOf(decoder.getString()), decoder.getString());
    }
}

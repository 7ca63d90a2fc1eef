package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Cuts a stream into frames, copying each body once, straight into the array that its receiver keeps. */
abstract class FrameReader extends ChannelInboundHandlerAdapter {
    private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
    private byte @Nullable [] body;
    private int missing;

    /** Whether to keep the body that follows this header. It may close the channel. */
    abstract boolean admits(ChannelHandlerContext context, int tag, int id, int length);

    /** At least that long. */
    byte[] arrayFor(int tag, int length) {
        return new byte[length];
    }

    abstract void onFrame(ChannelHandlerContext context, Frame frame);

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            while (input.isReadable() && context.channel().isOpen()) {
                if (!header.hasRemaining() || readHeader(context, input)) {
                    readBody(context, input);
                }
            }
        } finally {
            input.release();
        }
    }

    private boolean readHeader(ChannelHandlerContext context, ByteBuf input) {
        int count = Math.min(header.remaining(), input.readableBytes());
        input.readBytes(header.array(), header.position(), count);
        header.position(header.position() + count);
        if (header.hasRemaining()) {
            return false;
        }
        missing = length();
        if (missing < 0) {
            throw new MalformedException("a frame has a negative length");
        }
        body = admits(context, tag(), id(), missing) ? arrayFor(tag(), missing) : null;
        return context.channel().isOpen();
    }

    private void readBody(ChannelHandlerContext context, ByteBuf input) {
        int count = Math.min(missing, input.readableBytes());
        if (body == null) {
            input.skipBytes(count);
        } else {
            input.readBytes(body, length() - missing, count);
        }
        missing -= count;
        if (missing == 0) {
            Frame frame = new Frame(tag(), id(), body == null ? null : new Bytes(body, 0, length()));
            body = null;
            header.clear();
            onFrame(context, frame);
        }
    }

    private int length() {
        return header.getInt(0);
    }

    private int tag() {
        return header.get(4) & 0xFF;
    }

    private int id() {
        return header.getInt(5);
    }
}

package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's frames. Waking its loop costs more than a frame does, so on a quiet connection the thread that
 * has a frame writes it. Bursts, large frames and TLS are left to the loop. See journal/entry-cost.md.
 */
final class FrameWriter {
    /** A socket's buffer may not take more at once, and a caller with this much has other work waiting. */
    private static final int MOST_BYTES_AT_ONCE = 512 << 10;

    /** Frames that follow each other this closely, like the heartbeats of many groups, had better share packets. */
    private static final long BURST_GAP_NS = TimeUnit.MICROSECONDS.toNanos(100);

    private static final StagingBuffers STAGING = new StagingBuffers(MOST_BYTES_AT_ONCE);

    private final Channel channel;
    private final @Nullable SharedSocket socket;
    private final ReentrantLock turn = new ReentrantLock();

    /** Frames that the loop has, and the socket does not have whole. */
    private final AtomicInteger unfinished = new AtomicInteger();

    /** The end of a frame that the socket had no room for. It must go before any other. */
    private @Nullable ByteBuf remainder;

    private long wroteNs = System.nanoTime();

    FrameWriter(Channel channel) {
        this.channel = channel;
        socket = channel instanceof SharedSocket shared && channel.pipeline().get(SslHandler.class) == null
                ? shared
                : null;
    }

    /**
     * Any thread may call it. If it returns false it has done nothing, and the frame is for {@link #write}.
     *
     * @param id asked once the frame is sure to leave, and before it does
     */
    boolean tryWriteHere(int tag, IntSupplier id, Bytes... parts) {
        if (socket == null || Frame.HEADER_BYTES + Frame.lengthOf(parts) > MOST_BYTES_AT_ONCE || !turn.tryLock()) {
            return false;
        }
        try {
            boolean quiet = remainder == null && unfinished.get() == 0 && System.nanoTime() - wroteNs > BURST_GAP_NS;
            ByteBuffer staged = quiet ? STAGING.take() : null;
            if (staged == null) {
                return false;
            }
            try {
                offer(socket, Frame.encode(staged, tag, id.getAsInt(), parts));
            } finally {
                STAGING.give(staged);
            }
            return true;
        } finally {
            turn.unlock();
        }
    }

    private void offer(SharedSocket to, ByteBuffer frame) {
        try {
            to.offer(frame);
            if (frame.hasRemaining()) {
                remainder = Unpooled.copiedBuffer(frame);
                channel.eventLoop().execute(() -> queue(Unpooled.EMPTY_BUFFER));
            }
            wroteNs = System.nanoTime();
        } catch (IOException | RejectedExecutionException broken) {
            channel.close();
        }
    }

    /** Call it on the connection's loop. */
    ChannelFuture write(int tag, int id, Bytes... parts) {
        return queue(Frame.encode(channel.alloc(), tag, id, parts));
    }

    private ChannelFuture queue(ByteBuf frame) {
        ByteBuf earlier;
        turn.lock();
        try {
            unfinished.incrementAndGet();
            earlier = remainder;
            remainder = null;
        } finally {
            turn.unlock();
        }
        return channel.writeAndFlush(earlier == null ? frame : Unpooled.wrappedBuffer(earlier, frame))
                .addListener(written -> unfinished.decrementAndGet());
    }
}

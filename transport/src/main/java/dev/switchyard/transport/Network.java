package dev.switchyard.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The threads that a process's sockets share. They drive NIO channels. */
public final class Network implements AutoCloseable {
    private static final ThreadLocal<EventLoop> CONNECTING_LOOP = new ThreadLocal<>();

    private final EventLoopGroup loops;

    public Network(int threads) {
        this(threads, "network");
    }

    /** One loop for so many of the machine's cores, and at most four. */
    public static Network withOneLoopFor(int cores, String name) {
        return new Network(Math.min(4, (Runtime.getRuntime().availableProcessors() + cores - 1) / cores), name);
    }

    public Network(int threads, String name) {
        loops = new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    /** See {@link Rpc#callOnThisLoop}. */
    public Network withOwnConnections() {
        loops.forEach(loop -> loop.execute(() -> CONNECTING_LOOP.set((EventLoop) loop)));
        return this;
    }

    /** This thread's loop, if it is one of those. */
    public static @Nullable EventLoop connectingLoop() {
        return CONNECTING_LOOP.get();
    }

    public EventLoopGroup loops() {
        return loops;
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
}

package dev.switchyard.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** The threads that a process's sockets share. They drive NIO channels. */
public final class Network implements AutoCloseable {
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

    public EventLoopGroup loops() {
        return loops;
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
}

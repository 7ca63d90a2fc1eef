package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A listening port. Methods may be registered before or after {@link #listen}. */
public final class RpcServer implements RpcRegistry, AutoCloseable {
    /** A connection with this much unsent is not read until its client has taken some. */
    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(4 << 20, 8 << 20);

    /** How many requests of the largest size may be partly received, on all connections together. */
    static final int ARRIVING_REQUESTS = 16;
    /** A client that stops within a request loses its connection after this long, and the request its room. */
    private static final int STALL_S = 30;

    private final ByteBudget arriving;
    private final EventLoopGroup loops;
    private final Predicate<String> tokens;
    private final int maxRequestBytes;
    private final @Nullable SslContext tls;
    private final Map<Integer, RpcHandler> handlers = new ConcurrentHashMap<>();
    private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);

    private volatile Supplier<OptionalInt> activeVersion = OptionalInt::empty;

    /** @param tokens asked for every request, on a network thread, so that a revoked token stops at once. If it cannot tell, it throws the {@link RpcException} that the caller gets. */
    public RpcServer(EventLoopGroup loops, Predicate<String> tokens, int maxRequestBytes, @Nullable SslContext tls) {
        this.loops = loops;
        this.tokens = tokens;
        this.maxRequestBytes = maxRequestBytes;
        this.tls = tls;
        arriving = new ByteBudget((long) ARRIVING_REQUESTS * maxRequestBytes);
    }

    @Override
    public void register(int method, RpcHandler handler) {
        if (method <= Frame.HELLO || method > 255 || handlers.putIfAbsent(method, handler) != null) {
            throw new IllegalArgumentException("method " + method + " is taken or out of range");
        }
    }

    /** Serves a call of this process's own, on the caller's thread. The handler may keep the body. */
    public CompletableFuture<Bytes> callHere(int method, Bytes body) {
        RpcHandler handler = handlers.get(method);
        return handler == null
                ? CompletableFuture.failedFuture(
                        new RpcException(RpcException.Kind.UNREACHABLE, "method " + method + " is not served yet"))
                : CompletableFuture.completedFuture(body).thenCompose(handler::handle);
    }

    /** From now on, refuses every call from a release that does not support the cluster's version, if that is known. */
    public void requireVersion(Supplier<OptionalInt> active) {
        activeVersion = active;
    }

    /** Binds, and returns the port. */
    public int listen(String host, int port) throws IOException {
        return listen(host, port, ConnectionLimit.none());
    }

    public int listen(String host, int port, ConnectionLimit limit) throws IOException {
        var bound = new ServerBootstrap()
                .group(loops)
                .channelFactory((ChannelFactory<ServerChannel>) limit::newPort)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(512, 2048, 1 << 20))
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        accept(channel);
                    }
                })
                .bind(host, port)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + host + ":" + port + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        channels.add(bound.channel());
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    private void accept(SocketChannel channel) {
        channels.add(channel);
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(new FlushConsolidationHandler(64, true))
                .addLast(new IdleStateHandler(STALL_S, 1, 0))
                .addLast(new ServerConnection(
                        handlers,
                        tokens,
                        () -> activeVersion.get(),
                        maxRequestBytes,
                        arriving,
                        new FrameWriter(channel)));
    }

    @Override
    public void close() {
        channels.close().awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
}

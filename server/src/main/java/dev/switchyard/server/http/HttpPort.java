package dev.switchyard.server.http;

import dev.switchyard.server.metrics.NodeMetrics;
import dev.switchyard.transport.ConnectionLimit;
import dev.switchyard.transport.Network;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The listening socket and its connections. Each begins on threads of its own, and moves to the {@link SenderLoops}
 * once it begins to send events. So thousands of busy senders cannot keep an operator or a reader waiting.
 */
public final class HttpPort implements AutoCloseable {
    private static final int READ_BYTES = 256 * 1024;
    /** Room for a tenant of 1,024 bytes with each one escaped, and for binary mode's attributes. */
    private static final int MAX_LINE_BYTES = 8 * 1024;

    private static final int MAX_HEADER_BYTES = 32 * 1024;
    /** Many, so that a rush waits in a {@link HandshakeQueue} and not in the kernel, which serves the oldest first. */
    private static final int ACCEPTS_PER_TURN = 1024;

    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final Network front = Network.withOneLoopFor(4, "http").withOwnConnections();
    private final AtomicInteger accepted = new AtomicInteger();
    private final Map<EventLoop, HandshakeQueue> lobbies = new ConcurrentHashMap<>();
    private final ServerBootstrap bootstrap;

    public HttpPort(
            SenderLoops senders,
            @Nullable SslContext tls,
            RouteTable router,
            HttpLimits limits,
            ReadLimiter replies,
            NodeMetrics metrics) {
        HttpDecoderConfig decoding = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(READ_BYTES);
        Consumer<SocketChannel> begin = channel -> {
            if (tls != null) {
                channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            }
            channel.pipeline()
                    .addLast(new HttpRequestDecoder(decoding), new HttpResponseEncoder())
                    .addLast(new HttpConnection(router, limits, replies, metrics, senders, accepted.incrementAndGet()));
            channel.config().setAutoRead(true);
        };
        bootstrap = new ServerBootstrap()
                .group(front.loops())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_PER_TURN))
                .childOption(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(512, 4096, READ_BYTES))
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (channels.size() > limits.connections()) {
                            channel.close();
                            return;
                        }
                        channels.add(channel);
                        lobbies.computeIfAbsent(channel.eventLoop(), HandshakeQueue::on)
                                .enter(() -> begin.accept(channel), channel::close);
                    }
                });
        long periodNs = limits.stall().toNanos() / 4;
        front.loops().scheduleWithFixedDelay(this::closeOverdue, periodNs, periodNs, TimeUnit.NANOSECONDS);
        metrics.gauge("switchyard_http_connections", "Open HTTP connections.", () -> Math.max(0, channels.size() - 1));
    }

    private void closeOverdue() {
        long nowNs = System.nanoTime();
        // Closing through the group would also close each connection that is added later.
        for (Channel channel : channels) {
            HttpConnection connection = channel.pipeline().get(HttpConnection.class);
            if (connection != null && connection.isOverdue(nowNs)) {
                channel.close();
            }
        }
    }

    public int listen(String host, int port, ConnectionLimit shared) {
        Channel listener = bootstrap
                .channelFactory((ChannelFactory<ServerChannel>) shared::newPort)
                .bind(host, port)
                .syncUninterruptibly()
                .channel();
        channels.add(listener);
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
        front.close();
    }
}

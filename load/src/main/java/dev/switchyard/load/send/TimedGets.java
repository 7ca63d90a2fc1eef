package dev.switchyard.load.send;

import dev.switchyard.client.api.Endpoints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.Network;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Small reads, any number at once, timed on a loop that does nothing else. The JDK's client would pass each through
 * four threads, and take longer than a node does. Any thread may call it.
 */
public final class TimedGets implements AutoCloseable {
    private final Network network = new Network(1, "load-gets");
    private final EventLoop loop = network.loops().next();
    private final Map<Integer, Deque<Connection>> idleByNode = new HashMap<>();
    private final HttpDialer dialer;
    private final Duration timeout;

    public record Reply(int status, Bytes body, long tookNs) {}

    public TimedGets(Endpoints endpoints, Duration timeout) {
        this.timeout = timeout;
        dialer = new HttpDialer(endpoints);
    }

    public CompletableFuture<Reply> get(int node, String path) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        long startNs = System.nanoTime();
        try {
            loop.execute(() ->
                    (idle(node).isEmpty() ? new Connection(node) : idle(node).pop()).send(path, startNs, reply));
        } catch (RejectedExecutionException closed) {
            reply.completeExceptionally(closed);
        }
        return reply;
    }

    private Deque<Connection> idle(int node) {
        return idleByNode.computeIfAbsent(node, unused -> new ArrayDeque<>());
    }

    @Override
    public void close() {
        network.close();
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final int node;
        private final ChannelFuture connected;
        private CompletableFuture<Reply> awaited = new CompletableFuture<>();
        private long startNs;

        Connection(int node) {
            this.node = node;
            connected = dialer.connect(node, loop, this);
        }

        void send(String path, long sinceNs, CompletableFuture<Reply> reply) {
            awaited = reply;
            startNs = sinceNs;
            Future<?> timer = loop.schedule(
                    () -> fail(new IOException("no reply in " + timeout)), timeout.toMillis(), TimeUnit.MILLISECONDS);
            reply.whenComplete((done, failure) -> timer.cancel(false));
            connected.addListener(done -> {
                if (done.isSuccess()) {
                    connected
                            .channel()
                            .writeAndFlush(dialer.request(node, HttpMethod.GET, path, Unpooled.EMPTY_BUFFER));
                } else {
                    fail(done.cause());
                }
            });
        }

        private void fail(Throwable cause) {
            idle(node).remove(this);
            awaited.completeExceptionally(cause);
            connected.channel().close();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse reply) {
            long tookNs = System.nanoTime() - startNs;
            if (awaited.complete(
                    new Reply(reply.status().code(), Bytes.of(ByteBufUtil.getBytes(reply.content())), tookNs))) {
                idle(node).push(this);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            fail(new IOException("the node closed the connection"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(cause);
        }
    }
}

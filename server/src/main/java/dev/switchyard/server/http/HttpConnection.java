package dev.switchyard.server.http;

import dev.switchyard.server.metrics.NodeMetrics;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Serves one connection's requests one at a time, so pipelined requests take effect and are answered in order. It stops
 * reading while one waits, which leaves the rest in the socket.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    /** Beyond the longest audit. Routes have their own timeouts; this is for one that never answers. */
    private static final Duration ANSWER_TIME = Duration.ofHours(1);
    /** A sender that ignores Retry-After gets its next refusal no sooner, or reading its bodies would take the whole loop. */
    private static final long LEAST_AWAY_NS = TimeUnit.SECONDS.toNanos(1);
    /** A request's target may be a whole URL, as RFC 9112 allows and some proxies leave it. */
    private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?#]*+/?");

    private final RouteTable router;
    private final HttpLimits limits;
    private final ReadLimiter replies;
    private final NodeMetrics metrics;
    private final SenderLoops senders;
    private final int number;
    private final Deque<Object> waiting = new ArrayDeque<>(2);

    private @Nullable Exchange arriving;
    private boolean answering;
    private boolean justMoved;
    private long welcomeNs = System.nanoTime();
    /** Null until it sends events. */
    private @Nullable SenderLoop home;
    /** The port reads it from another thread. */
    private volatile long deadlineNs;

    HttpConnection(
            RouteTable router,
            HttpLimits limits,
            ReadLimiter replies,
            NodeMetrics metrics,
            SenderLoops senders,
            int number) {
        this.senders = senders;
        this.number = number;
        this.router = router;
        this.limits = limits;
        this.replies = replies;
        this.metrics = metrics;
        allow(limits.idle());
    }

    /** Whether it has been idle or stalled for too long. */
    boolean isOverdue(long nowNs) {
        return nowNs - deadlineNs > 0;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (home != null) {
            home.work();
        }
        if (answering) {
            waiting.add(message);
            context.channel().config().setAutoRead(false);
        } else {
            take(context, message);
        }
    }

    /** A sender that shuts its side still wants its replies, so the end of its input waits in line behind its requests. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            channelRead(context, event);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (arriving != null) {
            arriving.release();
        }
        waiting.forEach(ReferenceCountUtil::release);
        waiting.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        boolean clientsFault = cause instanceof IOException || cause instanceof DecoderException;
        LOG.atLevel(clientsFault ? Level.DEBUG : Level.ERROR)
                .setCause(cause)
                .log("Closing the HTTP connection of {}", context.channel().remoteAddress());
        context.close();
    }

    private void take(ChannelHandlerContext context, Object message) {
        if (message instanceof ChannelInputShutdownEvent) {
            context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            return;
        }
        if (message instanceof HttpRequest head && !head.uri().startsWith("/")) {
            head.setUri(SCHEME_AND_HOST.matcher(head.uri()).replaceFirst("/"));
        }
        if (message instanceof HttpRequest head && head.uri().startsWith(Route.EVENTS_PATH) && !justMoved) {
            SenderLoop wanted = senders.home(number);
            if (wanted != home) {
                waiting.addFirst(message);
                move(context, wanted);
                return;
            }
        }
        justMoved = false;
        try {
            allow(limits.stall());
            if (message instanceof HttpRequest head) {
                arriving = new Exchange(head, router);
                if (!arriving.isHopeless() && HttpUtil.is100ContinueExpected(head)) {
                    context.writeAndFlush(
                            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
                }
            } else if (arriving != null && message instanceof HttpContent part) {
                if (part.decoderResult().isFailure()) {
                    arriving.failToParse(part.decoderResult().cause());
                }
                arriving.append(part.content());
            }
            if (arriving != null
                    && (arriving.isHopeless() || arriving.isShed() || message instanceof LastHttpContent)) {
                answer(context, arriving);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void answer(ChannelHandlerContext context, Exchange exchange) {
        arriving = null;
        answering = true;
        allow(ANSWER_TIME);
        countUnanswered(1);
        EventExecutor loop = context.executor();
        CompletableFuture<Response> answer = exchange.answer(loop);
        // One that is ready waits for a task too, or pipelined requests would nest without end.
        Executor when = answer.isDone() ? loop : task -> runOn(loop, task);
        answer.thenAcceptAsync(response -> reply(context, exchange, response), when);
    }

    private static void runOn(EventExecutor loop, Runnable task) {
        if (loop.inEventLoop()) {
            task.run();
        } else {
            loop.execute(task);
        }
    }

    private void countUnanswered(int change) {
        if (home != null) {
            home.countUnanswered(change);
        }
    }

    private void reply(ChannelHandlerContext context, Exchange exchange, Response response) {
        countUnanswered(-1);
        exchange.release();
        long awayNs = exchange.sendsEvents() && response.status() == 429 ? welcomeNs - System.nanoTime() : 0;
        if (awayNs > 0) {
            context.executor().schedule(() -> write(context, exchange, response), awayNs, TimeUnit.NANOSECONDS);
        } else {
            write(context, exchange, response);
        }
    }

    private void write(ChannelHandlerContext context, Exchange exchange, Response response) {
        if (response.status() == 429) {
            welcomeNs = System.nanoTime() + LEAST_AWAY_NS;
        }
        // Closing over an unread body could lose the reply.
        boolean dismissed = response.status() == 429
                && exchange.sendsEvents()
                && !exchange.isShed()
                && waiting.isEmpty()
                && home != null
                && home.dismissesOneMore();
        boolean keepAlive = !dismissed && !exchange.isHopeless() && HttpUtil.isKeepAlive(exchange.head());
        ReplyWriter writer = new ReplyWriter(context, exchange, response, replies, () -> allow(limits.stall()));
        metrics.countRequest(exchange.routePath(), writer.status());
        if (exchange.sendsEvents() && writer.status() == 200) {
            metrics.observeAck(System.nanoTime() - exchange.beganNs);
        }
        writer.write(keepAlive, () -> next(context));
    }

    /** Before the body is read, so that a rush of new senders costs the first threads little more than handshakes. */
    private void move(ChannelHandlerContext context, SenderLoop to) {
        boolean isNew = home == null;
        home = to;
        justMoved = true;
        answering = true;
        context.channel().config().setAutoRead(false);
        context.deregister()
                .addListener(left -> to.loop.register(context.channel()).addListener(joined -> {
                    if (joined.isSuccess() && isNew) {
                        to.newcomers.enter(() -> next(context), context::close);
                    } else if (joined.isSuccess()) {
                        next(context);
                    } else {
                        channelInactive(context);
                    }
                }));
    }

    private void next(ChannelHandlerContext context) {
        answering = false;
        allow(limits.idle());
        while (!answering && !waiting.isEmpty()) {
            take(context, waiting.remove());
        }
        if (waiting.isEmpty()) {
            context.channel().config().setAutoRead(true);
        }
    }

    private void allow(Duration time) {
        deadlineNs = System.nanoTime() + time.toNanos();
    }
}

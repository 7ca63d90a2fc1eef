package dev.switchyard.load.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.NodeChoice;
import dev.switchyard.load.generate.Batch;
import dev.switchyard.protocol.Verdict;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sees one batch at a time through to its verdicts, moving to the next node when one fails. It lives on one loop. */
final class HttpConnection {
    private static final long TIMEOUT_MS = 6000;
    private static final long RETRY_MS = 100;
    private static final byte GZIP_MAGIC = 0x1F;
    private static final ThreadLocal<ResultReader> RESULTS = ThreadLocal.withInitial(ResultReader::new);

    private final Shared shared;
    private final EventLoop loop;
    /** Where it sends, unless that node is silent. */
    private volatile int home;

    private final int turn;
    private int node;
    private NodeChoice.@Nullable Attempt asked;
    private @Nullable ChannelFuture connection;
    private @Nullable Delivery delivery;
    /** Set while an attempt awaits its reply. */
    private @Nullable Future<?> timeout;

    record Shared(
            HttpDialer dialer,
            SilentNodes silence,
            NodeChoice choice,
            Function<Batch, ByteBuf> bodies,
            Consumer<HttpConnection> onIdle,
            Consumer<String> problems) {}

    private record Delivery(Batch batch, Runnable done) {}

    HttpConnection(Shared shared, EventLoop loop, int number) {
        this.shared = shared;
        this.loop = loop;
        turn = number % shared.dialer().nodes();
        home = turn;
        node = home;
    }

    int home() {
        return home;
    }

    /** Call it only while it is idle. */
    void moveTo(int newHome) {
        home = newHome;
    }

    /** Has it share in an even spread over the nodes again. Call it only while it is idle. */
    void moveBack() {
        home = turn;
    }

    /** Runs the task on its loop. */
    Future<?> after(long delayNs, Runnable task) {
        return loop.schedule(task, delayNs, TimeUnit.NANOSECONDS);
    }

    void post(Batch batch, ByteBuf body, Runnable done) {
        loop.execute(() -> {
            delivery = new Delivery(batch, done);
            attempt(batch, body);
            batch.sentNs = System.nanoTime();
        });
    }

    void giveUp() {
        loop.submit(() -> {
                    disconnect();
                    endAttempt();
                    markDoubts();
                    finish();
                })
                .awaitUninterruptibly();
    }

    /** Sends elsewhere what waits for that node. */
    void leave(int silent) {
        loop.execute(() -> {
            if (node == silent) {
                disconnect();
                retryInDoubt(0);
            }
        });
    }

    private void attempt(Batch batch, ByteBuf body) {
        int answering = shared.silence().firstAnswering(home);
        if (answering != node) {
            disconnect();
            node = answering;
        }
        shared.silence().asked(node);
        asked = shared.choice().begin(node, System.nanoTime());
        FullHttpRequest request = shared.dialer().request(node, HttpMethod.POST, "/v1/events", body);
        String type = batch.size == 1 ? "application/cloudevents+json" : "application/cloudevents-batch+json";
        request.headers().set(HttpHeaderNames.CONTENT_TYPE, type);
        if (body.getByte(0) == GZIP_MAGIC) {
            request.headers().set(HttpHeaderNames.CONTENT_ENCODING, "gzip");
        }
        ChannelFuture used = connection != null ? connection : shared.dialer().connect(node, loop, new Replies());
        connection = used;
        timeout = loop.schedule(() -> failed(used.channel()), TIMEOUT_MS, TimeUnit.MILLISECONDS);
        used.addListener(connected -> {
            if (connected.isSuccess()) {
                used.channel().writeAndFlush(request);
            } else {
                request.release();
                failed(used.channel());
            }
        });
    }

    private void replied(FullHttpResponse reply, Batch batch) throws IOException {
        shared.silence().heard(node);
        int status = reply.status().code();
        boolean hasResults = RESULTS.get().read(reply.content(), batch);
        batch.timing = AckTiming.parse(String.join(",", reply.headers().getAll(AckTiming.HEADER)));
        if (asked != null && status != 429 && status < 500) {
            shared.choice().answered(asked, batch.timing, System.nanoTime());
            asked = null;
        }
        endAttempt();
        if (!hasResults && status != 429 && status < 500) {
            shared.problems()
                    .accept("a post got status " + status + ": "
                            + reply.content().toString(UTF_8));
            finish();
        } else if (!markDoubts()) {
            finish();
        } else if (status == 429) {
            retryAfter(reply.headers().getInt(HttpHeaderNames.RETRY_AFTER, 1) * 1000L);
        } else {
            moveOn();
            retryAfter(RETRY_MS);
        }
    }

    private void failed(Channel channel) {
        if (isCurrent(channel)) {
            moveOn();
            retryInDoubt(RETRY_MS);
        }
    }

    private void retryInDoubt(long delayMs) {
        if (endAttempt()) {
            markDoubts();
            retryAfter(delayMs);
        }
    }

    private boolean isCurrent(Channel channel) {
        return connection != null && connection.channel().equals(channel);
    }

    private void moveOn() {
        disconnect();
        home = (node + 1) % shared.dialer().nodes();
    }

    private void disconnect() {
        ChannelFuture old = connection;
        connection = null;
        if (old != null) {
            old.channel().close();
        }
    }

    /** Returns whether one was under way. */
    private boolean endAttempt() {
        if (asked != null) {
            shared.choice().failed(asked, System.nanoTime());
            asked = null;
        }
        Future<?> old = timeout;
        timeout = null;
        if (old != null) {
            old.cancel(false);
        }
        return old != null;
    }

    /** Returns whether any event still lacks a verdict. */
    private boolean markDoubts() {
        boolean any = false;
        for (int event = 0; delivery != null && event < delivery.batch().size; event++) {
            if (delivery.batch().verdict(event) == Verdict.UNKNOWN) {
                delivery.batch().inDoubt[event] = true;
                any = true;
            }
        }
        return any;
    }

    private void retryAfter(long delayMs) {
        Runnable retry = () -> {
            if (delivery != null) {
                attempt(delivery.batch(), shared.bodies().apply(delivery.batch()));
            }
        };
        loop.schedule(retry, delayMs, TimeUnit.MILLISECONDS);
    }

    private void finish() {
        Delivery finished = delivery;
        delivery = null;
        if (finished != null) {
            finished.batch().ackedNs = System.nanoTime();
            finished.done().run();
            shared.onIdle().accept(this);
        }
    }

    private final class Replies extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse reply) throws IOException {
            if (isCurrent(context.channel()) && delivery != null && timeout != null) {
                replied(reply, delivery.batch());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            failed(context.channel());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failed(context.channel());
        }
    }
}

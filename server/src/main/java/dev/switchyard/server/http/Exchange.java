package dev.switchyard.server.http;

import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.transport.Futures;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request, from its head to its route's answer. Once refused it discards the rest of its body, since most clients
 * read no reply until they have sent it all.
 */
final class Exchange {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
    private static final long MAX_DISCARDED_BYTES = 128L * 1024 * 1024;

    final long beganNs = System.nanoTime();
    private final HttpRequest head;
    private final RouteTable router;
    private RouteTable.@Nullable Match match;
    private @Nullable Problem refusal;
    private byte[] body = Bytes.EMPTY.array();
    private boolean lent;
    private long received;
    private int heldBytes;
    private boolean hopeless;

    Exchange(HttpRequest head, RouteTable router) {
        this.head = head;
        this.router = router;
        if (head.decoderResult().isFailure()) {
            failToParse(head.decoderResult().cause());
            return;
        }
        long declared = HttpUtil.getContentLength(head, 0L);
        try {
            match = router.match(head);
            reserve(match, declared);
        } catch (Problem problem) {
            refuse(problem);
            hopeless = declared > MAX_DISCARDED_BYTES || head.headers().contains(HttpHeaderNames.EXPECT);
        }
    }

    HttpRequest head() {
        return head;
    }

    /** Whether to answer without waiting for the rest of the body, and then close. */
    boolean isHopeless() {
        return hopeless;
    }

    /** Whether to answer before the rest of the body, which is then discarded. */
    boolean isShed() {
        return refusal != null && refusal.status() == 429;
    }

    boolean sendsEvents() {
        return routePath().equals(Route.EVENTS_PATH);
    }

    /** The name of its token. */
    String reader() {
        return match == null ? "" : match.grant().name();
    }

    /** For metrics. */
    String routePath() {
        return match == null ? "none" : match.route().path();
    }

    void append(ByteBuf content) {
        int length = content.readableBytes();
        if (refusal == null && match != null) {
            try {
                reserve(match, received + length);
                content.readBytes(body, (int) received, length);
            } catch (Problem problem) {
                refuse(problem);
            }
        }
        received += length;
        hopeless |= refusal != null && received > MAX_DISCARDED_BYTES;
    }

    void failToParse(Throwable cause) {
        int status = cause instanceof TooLongHttpLineException
                ? 414
                : cause instanceof TooLongHttpHeaderException ? 431 : 400;
        refuse(new Problem(status, "this is not a valid HTTP/1.1 request: " + cause.getMessage()));
        hopeless = true;
    }

    /** Always completes normally. */
    CompletableFuture<Response> answer(Executor network) {
        try {
            if (refusal != null || match == null) {
                throw Objects.requireNonNull(refusal);
            }
            Bytes whole = new Bytes(body, 0, (int) received);
            Route route = match.route();
            // The token may have been revoked while the body was on its way.
            Request request = new Request(
                    router.authorize(route, head),
                    match.parameters(),
                    head.headers(),
                    whole,
                    network,
                    () -> isAllowed(route),
                    beganNs);
            CompletableFuture<Response> answer = route.handler().handle(request);
            return (route.method().equals("GET") ? answer.thenApply(read -> whileAllowed(route, read)) : answer)
                    .exceptionally(Exchange::explain);
        } catch (Problem problem) {
            return CompletableFuture.completedFuture(problem.response());
        } catch (RuntimeException bug) {
            LOG.error("{} {} failed", head.method(), routePath(), bug);
            return CompletableFuture.completedFuture(new Problem(500, "the node's log has the cause").response());
        } finally {
            dropBody(); // As soon as the route has read it, and not only once it has answered.
            holdOnly((int) Math.min(received, heldBytes));
        }
    }

    private boolean isAllowed(Route route) {
        try {
            router.authorize(route, head);
            return true;
        } catch (Problem revoked) {
            return false;
        }
    }

    /** A read may have waited, and a long reply is made only as fast as it is taken. */
    private Response whileAllowed(Route route, Response read) {
        Streamed rest = read.rest();
        try {
            router.authorize(route, head);
        } catch (Problem revoked) {
            read.written().run();
            if (rest != null) {
                rest.release().run();
            }
            throw revoked;
        }
        if (rest == null) {
            return read;
        }
        Source<Bytes> parts = () -> {
            router.authorize(route, head);
            return rest.parts().next();
        };
        return new Response(
                read.status(),
                read.contentType(),
                read.body(),
                read.headers(),
                new Streamed(parts, rest.threads(), rest.release()),
                read.written());
    }

    private void dropBody() {
        if (lent) {
            SpareArrays.give(body);
        }
        lent = false;
        body = Bytes.EMPTY.array();
    }

    private void holdOnly(int bytes) {
        if (match != null) {
            match.route().bodies().bytes().give(heldBytes - bytes);
        }
        heldBytes = bytes;
    }

    void release() {
        holdOnly(0);
        dropBody();
    }

    private static Response explain(Throwable failure) {
        Throwable cause = Futures.cause(failure);
        if (cause instanceof Problem problem) {
            return problem.response();
        }
        if (cause instanceof RowSink.TooLarge) {
            return new Problem(
                            413,
                            "the window has more rows than this call can hold in memory; use a node with a larger heap")
                    .response();
        }
        String why = cause instanceof TimeoutException
                ? "no answer in time"
                : Objects.toString(cause.getMessage(), cause.toString());
        return new Problem(503, "the cluster cannot be sure of the answer: " + why).response();
    }

    private void reserve(RouteTable.Match matched, long needed) {
        int max = matched.route().maxBodyBytes();
        if (needed > max) {
            throw new Problem(413, max == 0 ? "this call takes no body" : "the body is over " + (max >> 20) + " MiB");
        }
        if (needed > heldBytes) {
            int capacity = (int) Math.min(max, Math.max(needed, 2L * heldBytes));
            boolean lends = sendsEvents() && capacity <= Route.LENT_BODY_BYTES;
            capacity = lends ? SpareArrays.lengthFor(capacity) : capacity;
            matched.route().bodies().takeOrRefuse(capacity - heldBytes);
            heldBytes = capacity;
            byte[] larger = lends ? SpareArrays.take(capacity) : new byte[capacity];
            System.arraycopy(body, 0, larger, 0, (int) received);
            dropBody();
            body = larger;
            lent = lends;
        }
    }

    private void refuse(Problem problem) {
        refusal = problem;
        release();
    }
}

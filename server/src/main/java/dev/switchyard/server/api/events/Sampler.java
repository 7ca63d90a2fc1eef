package dev.switchyard.server.api.events;

import com.google.protobuf.ByteString;
import dev.switchyard.core.Messages;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Route;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.RpcHandler;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lends copies of the next few requests to a peer's {@link GatewayWarmUp}. A gateway that is not busy lends none. */
public final class Sampler implements RpcHandler {
    public static final int METHOD = 249;

    /** Under about 10,000 events a second, cold code keeps up. */
    private static final long BUSY_BYTES = 1 << 20;

    private static final long WITHIN_MS = 500;
    private static final int MOST_REQUESTS = 256;

    /** Without a request for so long, it keeps no starting node waiting. */
    private static final long IDLE_MS = 400;

    private volatile @Nullable Taking taking;
    private volatile long usedMs = -2 * IDLE_MS;

    private static final class Taking {
        final CompletableFuture<Bytes> reply = new CompletableFuture<>();
        private final Samples.Builder samples = Samples.newBuilder();
        private long bytes;

        synchronized void add(Request request) {
            Bytes body = request.body();
            if (body.length() <= Route.LENT_BODY_BYTES
                    && samples.getRequestsCount() < MOST_REQUESTS
                    && !reply.isDone()) {
                Samples.Sample.Builder sample = samples.addRequestsBuilder()
                        .setBody(ByteString.copyFrom(body.array(), body.offset(), body.length()));
                request.headers().forEach(header -> {
                    String name = header.getKey().toLowerCase(Locale.ROOT);
                    if (Stream.of("content-", "ce-", "prefer").anyMatch(name::startsWith)) {
                        sample.putHeaders(name, header.getValue());
                    }
                });
            }
            bytes += BodyGlance.work(request.headers(), body);
            if (bytes >= BUSY_BYTES) {
                reply.complete(Messages.bytes(samples.build()));
            }
        }
    }

    /** The same route, whose requests it can copy. */
    public Route around(Route events) {
        return events.withHandler(request -> {
            long nowMs = Loops.nowMs();
            if (nowMs - usedMs > IDLE_MS / 2) {
                usedMs = nowMs; // Seldom, since all threads share it.
            }
            Taking now = taking;
            if (now != null) {
                now.add(request);
            }
            return events.handler().handle(request);
        });
    }

    @Override
    public synchronized CompletableFuture<Bytes> handle(Bytes body) {
        if (Loops.nowMs() - usedMs > IDLE_MS) {
            return CompletableFuture.completedFuture(Bytes.EMPTY);
        }
        Taking now = taking;
        if (now == null) {
            now = new Taking();
            taking = now;
            now.reply
                    .completeOnTimeout(Bytes.EMPTY, WITHIN_MS, TimeUnit.MILLISECONDS)
                    .thenRun(() -> taking = null);
        }
        return now.reply.copy();
    }
}

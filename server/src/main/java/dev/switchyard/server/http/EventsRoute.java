package dev.switchyard.server.http;

import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.cloudevents.DecodedEvents;
import dev.switchyard.server.ingest.Gateway;
import dev.switchyard.server.metrics.NodeMetrics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** {@code POST /v1/events}. */
final class EventsRoute {
    static final String PATH = "/v1/events";

    /** Up to this size a body takes about a millisecond, and is decoded while it is still in the core's cache. */
    private static final int INLINE_BYTES = 1024 * 1024;

    private static final long MAX_QUEUED_NS = TimeUnit.SECONDS.toNanos(2);

    /** The gateway copies a run, so each network thread needs only one buffer. */
    private static final ThreadLocal<Encoder> RUNS = ThreadLocal.withInitial(Encoder::new);

    private final Gateway gateway;
    private final NodeMetrics metrics;
    private final Executor decoders;
    private final VerdictWriter.Texts texts;

    EventsRoute(Gateway gateway, Settings settings, NodeMetrics metrics, Executor decoders) {
        this.gateway = gateway;
        this.metrics = metrics;
        this.decoders = decoders;
        texts = new VerdictWriter.Texts(settings);
    }

    Route route(HttpLimits limits) {
        return Route.post(PATH, Access.INGEST, this::post).withBody(EventBody.MAX_BYTES, limits.ingestBytes());
    }

    private CompletableFuture<Response> post(Request request) {
        if (request.body().length() <= INLINE_BYTES && !EventBody.isCompressed(request.headers())) {
            return submit(request, RUNS.get());
        }
        long queuedNs = System.nanoTime();
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(queued -> submitUnlessStale(queued, queuedNs), decoders);
    }

    /** Bytes are a poor bound on this queue, since a compressed body holds ten times the work. */
    private CompletableFuture<Response> submitUnlessStale(Request request, long queuedNs) {
        long waitedNs = System.nanoTime() - queuedNs;
        if (waitedNs > MAX_QUEUED_NS) {
            throw Backlog.refusal(waitedNs);
        }
        return submit(request, new Encoder(request.body().length()));
    }

    private CompletableFuture<Response> submit(Request request, Encoder run) {
        DecodedEvents events = EventBody.decode(request.headers(), request.body(), run);
        VerdictWriter writer = new VerdictWriter(texts, events.count(), events.problems(), metrics);
        if (events.validCount() == 0) {
            return CompletableFuture.completedFuture(writer.write(null));
        }
        return gateway.submit(events.run(), events.validCount()).thenApplyAsync(writer::write, request.network());
    }
}

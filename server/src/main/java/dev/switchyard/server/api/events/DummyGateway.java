package dev.switchyard.server.api.events;

import dev.switchyard.client.BatchResult;
import dev.switchyard.core.Messages;
import dev.switchyard.core.control.Grant;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.EventRouter;
import dev.switchyard.routing.RoutingPolicy;
import dev.switchyard.routing.Run;
import dev.switchyard.server.http.HttpLimits;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ingest.Gateway;
import dev.switchyard.server.metrics.NodeMetrics;
import dev.switchyard.server.overload.BusyCores;
import dev.switchyard.server.overload.Pressure;
import dev.switchyard.server.overload.Turnstile;
import dev.switchyard.server.runtime.MemoryBudget;
import dev.switchyard.transport.Loops;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** The whole way of a request through a gateway, made of parts of its own. No event leaves it, and no metric counts one. */
final class DummyGateway implements Gateway, AutoCloseable {
    private static final long MOST_BYTES = 16 << 20;
    private static final Grant GRANT = new Grant("rehearsal", Grant.Role.INGEST, null);

    private final ScheduledExecutorService loop = Loops.start("dummy-gateway");
    private final EventRouter router;
    private final Route route;

    DummyGateway(Settings settings, Partitioner partitioner) {
        router = new EventRouter(
                partitioner,
                group -> "nowhere",
                (address, runs) -> runs.stream().map(DummyGateway::accept).toList(),
                RoutingPolicy.forGateway(Duration.ofSeconds(5), MOST_BYTES),
                loop);
        route = new EventsRoute(
                        settings,
                        this,
                        new Turnstile(MOST_BYTES, () -> Pressure.NONE),
                        new BusyCores(() -> false),
                        (events, dropped) -> CompletableFuture.completedFuture(null),
                        new NodeMetrics(),
                        new NodeNames(List::of),
                        MemoryBudget.ofHeap(),
                        HttpLimits.defaults(),
                        loop)
                .route();
    }

    /** It returns once the body is decoded. The future has the reply's status. */
    CompletableFuture<Integer> post(Samples.Sample sample) {
        HttpHeaders headers = new DefaultHttpHeaders();
        sample.getHeadersMap().forEach(headers::add);
        Request request = new Request(GRANT, Map.of(), headers, Messages.bytes(sample.getBody()), loop, () -> true);
        return CompletableFuture.completedFuture(request)
                .thenCompose(route.handler()::handle)
                .thenApply(response -> {
                    response.written().run();
                    return response.status();
                });
    }

    private static CompletableFuture<Verdicts> accept(Run run) {
        int events = 0;
        for (EventReader event = new EventReader(run.events()); event.next(); ) {
            events++;
        }
        byte[] codes = new byte[events];
        Arrays.fill(codes, Verdict.ACCEPTED.code());
        return CompletableFuture.completedFuture(new Verdicts(Verdicts.Outcome.JUDGED, Loops.nowMs() / 1000, codes));
    }

    @Override
    public CompletableFuture<BatchResult> submit(Bytes events, int count, @Nullable PieceTable pieces) {
        return router.submit(events, count, Map.of(), pieces);
    }

    @Override
    public CompletableFuture<BatchResult> backfill(Bytes events, int count) {
        return submit(events, count, null);
    }

    @Override
    public void close() {
        router.close();
        loop.shutdown();
    }
}

package dev.switchyard.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.control.Grant;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.server.api.reads.AdjustmentsRoute;
import dev.switchyard.server.control.ControlClient;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.HttpLimits;
import dev.switchyard.server.http.ReadTurns;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.transport.GroupCaller;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However many readers ask at once, only a few fetch what may be large. */
class ReadTurnsTest {
    private static final int READERS = 100;

    @AutoClose
    private final FakeNode node = new FakeNode(HttpLimits.defaults());

    private final AtomicInteger fetches = new AtomicInteger();
    private final CompletableFuture<Bytes> adjustments = new CompletableFuture<>();

    @ParameterizedTest
    @CsvSource({
        "/v1/usage, adjustmentsOf",
        "/v1/changes, changes",
        "/v1/comparisons, summary",
        "/v1/ledger, summary",
        "/v1/trail, trail"
    })
    void aReadFetchesOnlyInItsTurn(String path, String fetch) {
        node.answers.put(fetch, call -> {
            fetches.incrementAndGet();
            return new CompletableFuture<>();
        });

        burst(route(path), Map.of("tenant", "t", "period", "2026-12", "limit", "10000"));

        assertThat(fetches).hasValue(2);
    }

    @Test
    void noRouteOfTheTableLetsEveryReaderFetch() {
        Map<String, String> query = Map.of(
                "tenant", "t", "period", "2026-12", "limit", "10000", "size", "1m", "start", "2027-01-04T10:00:00Z");
        List<String> paths = node.api.routes().stream()
                .filter(route -> route.method().equals("GET") && route.access() != Access.PUBLIC)
                .map(Route::path)
                .toList();
        for (String path : paths) {
            try (FakeNode silent = new FakeNode(HttpLimits.defaults())) {
                Map<String, Integer> asked = new ConcurrentHashMap<>();
                Stream.of(LedgerClient.class, ControlClient.class)
                        .flatMap(type -> Stream.of(type.getMethods()))
                        // These two answer with a few words, and can wait long for one tenant.
                        .filter(method ->
                                !List.of("invoiceStanding", "hasBackfillsOf").contains(method.getName()))
                        .forEach(method -> silent.answers.put(method.getName(), call -> {
                            asked.merge(method.getName(), 1, Integer::sum);
                            return new CompletableFuture<>();
                        }));

                burst(route(silent, path), query);

                assertThat(asked.values()).as(path).isNotEmpty().allMatch(calls -> calls < READERS / 2);
            }
        }
    }

    @Test
    void readsOfAdjustmentsFetchInTurnAndAreAllAnswered() {
        GroupCaller caller = (group, method, timeout, body) -> {
            fetches.incrementAndGet();
            return adjustments;
        };
        RemoteLedger ledger = new RemoteLedger(FakeNode.SETTINGS, caller, node.reads.renderers());

        List<CompletableFuture<Response>> replies =
                burst(AdjustmentsRoute.of(ledger.adjustments(), node.cursors, Runnable::run), Map.of());

        assertThat(fetches).hasValue(2);
        adjustments.complete(Json.encode(new AdjustmentView.Page(List.of(), 0)));
        assertThat(replies).allMatch(reply -> reply.join().status() == 200);
    }

    @Test
    void thoseWhoWaitForNewsHoldNoTurnAndFetchTheirPagesInTurn() {
        CompletableFuture<List<?>> news = new CompletableFuture<>();
        node.answers.put(
                "changes", call -> call[2].equals(Duration.ZERO) ? CompletableFuture.completedFuture(List.of()) : news);
        burst(route("/v1/changes"), Map.of("limit", "10000", "wait", "60s"));

        assertThat(burst(route("/v1/changes"), Map.of("limit", "10000")))
                .allMatch(reply -> reply.join().status() == 200);

        node.answers.put("changes", call -> {
            fetches.incrementAndGet();
            return new CompletableFuture<>();
        });
        news.complete(List.of());
        assertThat(fetches).hasValue(2);
    }

    private Route route(String path) {
        return route(node, path);
    }

    private static Route route(FakeNode node, String path) {
        return node.api.routes().stream()
                .filter(route -> route.path().equals(path))
                .map(ReadTurns::around)
                .findAny()
                .orElseThrow();
    }

    private static List<CompletableFuture<Response>> burst(Route route, Map<String, String> query) {
        Request request = new Request(
                new Grant("portal", Grant.Role.READ, null),
                query,
                EmptyHttpHeaders.INSTANCE,
                Bytes.EMPTY,
                Runnable::run,
                () -> true);
        return Stream.generate(() -> route.handler().handle(request))
                .limit(READERS)
                .toList();
    }
}

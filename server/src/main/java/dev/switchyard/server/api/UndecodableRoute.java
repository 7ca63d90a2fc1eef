package dev.switchyard.server.api;

import dev.switchyard.client.api.Undecodable;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.cloudevents.InvalidEvent;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** {@code POST /v1/refused-events}, for senders that decode events themselves, such as the Kafka source. */
record UndecodableRoute(HttpApi.Services node) {
    Route route() {
        return Route.post("/v1/refused-events", Access.INGEST, this::post)
                .withQuery("dropped")
                .withBody(Undecodable.MAX_REPORT_BYTES, 2L * Undecodable.MAX_REPORT_BYTES);
    }

    private CompletableFuture<Response> post(Request request) {
        Undecodable[] reported = request.json(Undecodable[].class);
        if (reported.length > Undecodable.MAX_IN_A_REPORT
                || Arrays.stream(reported).anyMatch(Objects::isNull)) {
            throw Problem.badRequest("a report is an array of up to " + Undecodable.MAX_IN_A_REPORT + " objects");
        }
        List<InvalidEvent> events = Arrays.stream(reported)
                .map(event -> new InvalidEvent(event.detail(), Bytes.utf8(event.text())))
                .toList();
        int dropped = (int) request.number("dropped", 0, Integer.MAX_VALUE, 0);
        node.metrics().countHttpEvents(new int[0], events.size());
        return node.invalid().keep(events, dropped).thenApply(kept -> Response.json(Map.of("reported", events.size())));
    }
}

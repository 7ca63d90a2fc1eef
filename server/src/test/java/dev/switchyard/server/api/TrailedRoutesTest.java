package dev.switchyard.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TrailedRoutesTest {
    private final List<String> happened = new ArrayList<>();
    private Outcome outcome = Outcome.done("noted", Map.of());

    private final Route route = new TrailedRoutes(
                    (actor, note) -> {
                        happened.add(actor + " " + note.action() + " " + note.detail());
                        return CompletableFuture.completedFuture(outcome);
                    },
                    () -> 0)
            .around(Route.post("/v1/late-events/bill", Access.OPERATE, request -> {
                happened.add("billed");
                return CompletableFuture.completedFuture(Response.json(Map.of()));
            }));

    @Test
    void eachOperatorsCommandIsNotedOnceBeforeItActs() {
        call("ana", Map.of("tenant", "acme"));
        call("ana", Map.of("tenant", "acme", "after", "01"));
        call("bo", Map.of("after", "02"));

        assertThat(happened)
                .containsExactly(
                        "ana late_events_bill requested tenant=acme",
                        "billed",
                        "billed",
                        "bo late_events_bill requested",
                        "billed");
    }

    @Test
    void whatControlDoesNotNoteIsNotDone() {
        outcome = Outcome.refused("the token ana has been revoked");

        assertThat(call("ana", Map.of())).isCompletedExceptionally();
        assertThat(call("ana", Map.of())).isCompletedExceptionally();
        assertThat(happened).doesNotContain("billed");
    }

    private CompletableFuture<Response> call(String actor, Map<String, String> parameters) {
        Grant grant = new Grant(actor, Grant.Role.OPERATE, null);
        return route.handler()
                .handle(new Request(
                        grant, parameters, EmptyHttpHeaders.INSTANCE, Bytes.EMPTY, Runnable::run, () -> true));
    }
}

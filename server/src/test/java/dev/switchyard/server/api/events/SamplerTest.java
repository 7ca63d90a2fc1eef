package dev.switchyard.server.api.events;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.Messages;
import dev.switchyard.core.control.Grant;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SamplerTest {
    private static final String EVENT = """
            {"specversion":"1.0","id":"1","source":"s","subject":"acme","type":"calls","time":"2027-01-01T00:00:00Z"}
            """;

    private final Sampler sampler = new Sampler();
    private final Route route = sampler.around(Route.post(
            Route.EVENTS_PATH, Access.INGEST, request -> CompletableFuture.completedFuture(Response.json("real"))));

    private void post(int events) {
        var headers = new DefaultHttpHeaders()
                .add("Authorization", "Bearer secret")
                .add("Content-Type", "application/x-ndjson");
        Grant grant = new Grant("sender", Grant.Role.INGEST, null);
        Request request =
                new Request(grant, Map.of(), headers, Bytes.utf8(EVENT.repeat(events)), Runnable::run, () -> true);
        assertThat(route.handler().handle(request).join().status()).isEqualTo(200);
    }

    @Test
    void anIdleGatewayLendsNothingAndSaysSoAtOnce() {
        assertThat(sampler.handle(Bytes.EMPTY)).isCompletedWithValue(Bytes.EMPTY);
    }

    @Test
    void aQuietOneLendsNothing() {
        post(1);
        CompletableFuture<Bytes> lent = sampler.handle(Bytes.EMPTY);
        post(10);
        assertThat(lent.join().isEmpty()).isTrue();
    }

    @Test
    void aBusyOneLendsRequestsWithoutTheirTokensAndADummyGatewayAnswersThem() {
        List<Samples.Sample> samples = List.of();
        // On a crowded machine, a turn may be too slow to count as busy.
        while (samples.isEmpty()) {
            post(1);
            CompletableFuture<Bytes> lent = sampler.handle(Bytes.EMPTY);
            while (!lent.isDone()) {
                post(2_000);
            }
            samples = Messages.parse(Samples.parser(), lent.join()).getRequestsList();
        }
        assertThat(samples.get(0).getHeadersMap()).containsOnlyKeys("content-type");

        Settings settings = Settings.of(List.of(10L, 60L), 30, 30, 2, 3);
        try (DummyGateway dummy = new DummyGateway(settings, settings.partitioner())) {
            assertThat(dummy.post(samples.get(0)).join()).isEqualTo(200);
        }
    }
}

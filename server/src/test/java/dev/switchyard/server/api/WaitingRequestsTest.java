package dev.switchyard.server.api;

import static dev.switchyard.server.api.HttpPortTest.EVENT;
import static dev.switchyard.server.api.RawClient.head;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.server.http.HttpLimits;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Requests to a node that has all the work under way that it can get through. */
class WaitingRequestsTest {
    @AutoClose
    private final FakeNode node = new FakeNode(HttpLimits.defaults());

    @Test
    void aSenderWhoseTurnDoesNotComeIsSentAwayWhileOperatorsAreServed() throws IOException {
        CompletableFuture<Boolean> backlog = new CompletableFuture<>();
        var done = node.turnstile.use(Objects.requireNonNull(node.turnstile.tryEnter(1L << 60)), () -> backlog);

        try (RawClient sender = new RawClient(node.port);
                RawClient other = new RawClient(node.port)) {
            sender.send(head("POST /v1/events", "Content-Length: " + EVENT.length()) + EVENT);
            assertThat(other.get("/healthz").status()).isEqualTo(200);

            RawClient.Reply refusal = sender.read();
            assertThat(refusal.status()).isEqualTo(429);
            assertThat(refusal.headers()).containsEntry("retry-after", "1").containsEntry("connection", "close");

            backlog.complete(true);
            done.join();
            assertThat(other.post("/v1/events", EVENT).status()).isEqualTo(200);
        }
    }
}

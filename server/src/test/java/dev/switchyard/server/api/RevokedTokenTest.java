package dev.switchyard.server.api;

import static dev.switchyard.server.api.RawClient.head;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.ledger.reply.Totals;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.http.HttpLimits;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A revocation also ends what the token had begun. */
class RevokedTokenTest {
    @AutoClose
    private final FakeNode node =
            new FakeNode(new HttpLimits(Duration.ofMinutes(1), Duration.ofMinutes(1), 5000, 16 << 20));

    @AutoClose
    private final RawClient client = new RawClient(node.port);

    RevokedTokenTest() throws IOException {}

    @Test
    void aRequestWhoseBodyComesAfterwardsIsRefused() throws IOException {
        client.send(head("POST /v1/events", "Expect: 100-continue", "Content-Length: " + HttpPortTest.EVENT.length()));
        assertThat(client.read().status()).isEqualTo(100);

        revoke();

        assertThat(client.send(HttpPortTest.EVENT).read().status()).isEqualTo(401);
    }

    @Test
    void aReadThatWasWaitingIsRefused() throws IOException {
        node.answers.put("owners", call -> {
            revoke();
            return CompletableFuture.completedFuture(Optional.empty());
        });

        assertThat(client.get("/v1/windows/1m/2027-01-04T10:05:00Z/owners").status())
                .isEqualTo(401);
    }

    @Test
    void aLongReplyBreaksOff() throws IOException {
        Window window = new Window(60, 0);
        Totals rows = FakeNode.totals(
                IntStream.range(0, 400_000).mapToObj(i -> "tenant-with-a-long-name-" + i), BigDecimal.TEN);
        WindowHeader header = new WindowHeader(window, 1, true, 960, 1, 1, List.of(), Map.of());
        node.serveWindows(wanted -> List.of(new WindowView(window, header, false, rows)));
        RawClient.Reply begun = client.send(head("GET /v1/windows/" + window)).readHead();
        assertThat(begun.status()).isEqualTo(200);

        revoke();

        assertThatThrownBy(() -> client.readBody(begun)).isInstanceOf(IOException.class);
    }

    private void revoke() {
        node.answers.put("authenticate", call -> null);
    }
}

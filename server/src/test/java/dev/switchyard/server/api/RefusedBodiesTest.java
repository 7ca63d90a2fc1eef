package dev.switchyard.server.api;

import static dev.switchyard.server.api.RawClient.head;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.server.http.HttpLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a request costs a node that has no room for it. */
class RefusedBodiesTest {
    private static final String POST = "POST /v1/events";
    private static final int ROOM = 16 << 20;
    private static final int BODY = 100_000;

    @AutoClose
    private final FakeNode node =
            new FakeNode(new HttpLimits(Duration.ofMinutes(1), Duration.ofMinutes(1), 5000, ROOM));

    @AutoClose
    private final RawClient hog = new RawClient(node.port);

    @AutoClose
    private final RawClient sender = new RawClient(node.port);

    RefusedBodiesTest() throws IOException {}

    @BeforeEach
    void takeAllTheRoom() throws IOException {
        hog.send(head(POST, "Expect: 100-continue", "Content-Length: " + ROOM)).read();
    }

    @Test
    void aSenderIsRefusedBeforeItsBodyIsReadAndKeepsItsConnection() throws IOException {
        sender.send(head(POST, "Content-Length: " + BODY));

        assertThat(sender.read().status()).isEqualTo(429);
        assertThat(sender.send(" ".repeat(BODY)).get("/healthz").status()).isEqualTo(200);
    }

    @Test
    void aSenderThatIgnoresRetryAfterIsRefusedOnlyOnceASecond() throws IOException {
        long beganNs = System.nanoTime();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(sender.send(head(POST, "Content-Length: 2") + "[]")
                            .read()
                            .status())
                    .isEqualTo(429);
        }

        assertThat(System.nanoTime() - beganNs).isGreaterThanOrEqualTo(TimeUnit.SECONDS.toNanos(1));
    }

    @Test
    void aSenderThatAsksFirstIsRefusedBeforeItsBodyIsRead() throws IOException {
        sender.send(head(POST, "Expect: 100-continue", "Content-Length: " + BODY));

        assertThat(sender.read().status()).isEqualTo(429);
    }
}

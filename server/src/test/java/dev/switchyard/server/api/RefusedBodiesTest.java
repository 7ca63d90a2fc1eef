package dev.switchyard.server.api;

import static dev.switchyard.server.api.RawClient.head;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.server.http.HttpLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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

    /** Expected to fail: see the README's known issues. The test below is its control. */
    @Test
    void aSenderIsRefusedBeforeItsBodyIsRead() throws Exception {
        FutureTask<RawClient.Reply> reply = new FutureTask<>(sender::read);
        sender.send(head(POST, "Content-Length: " + BODY) + " ".repeat(BODY - 1));
        new Thread(reply).start();

        assertThatThrownBy(() -> reply.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

        sender.send(" ");
        assertThat(reply.get().status()).isEqualTo(429);
    }

    @Test
    void aSenderThatAsksFirstIsRefusedBeforeItsBodyIsRead() throws IOException {
        sender.send(head(POST, "Expect: 100-continue", "Content-Length: " + BODY));

        assertThat(sender.read().status()).isEqualTo(429);
    }
}

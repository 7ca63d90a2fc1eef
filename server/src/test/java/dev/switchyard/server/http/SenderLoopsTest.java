package dev.switchyard.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SenderLoopsTest {
    @Test
    @Timeout(60)
    void sendersLeaveALoopWhoseTurnDoesNotEnd() throws InterruptedException {
        CompletableFuture<Void> done = new CompletableFuture<>();
        try (SenderLoops senders = new SenderLoops(2)) {
            assertThat(senders.home(0)).isSameAs(senders.home(1));
            senders.first().execute(done::join);
            while (senders.home(0).loop.equals(senders.first())) {
                Thread.sleep(10);
            }
            assertThat(senders.home(0)).isNotSameAs(senders.home(1));
            done.complete(null);
        }
    }
}

package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LoopTest {
    @Test
    void aTaskThatWaitsForItsOwnLoopGoesOnThoughOthersAreQueued() {
        List<String> order = new CopyOnWriteArrayList<>();
        try (Loop loop = new Loop("test")) {
            loop.await(() -> {
                loop.execute(() -> order.add("queued"));
                loop.awaitOnEitherThread(() -> order.add("awaited"));
            });
            loop.await(() -> {});
        }

        assertThat(order).containsExactly("awaited", "queued");
    }
}

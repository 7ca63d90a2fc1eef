package dev.switchyard.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.RpcHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientReachTest {
    private final ClientReach reach = new ClientReach();
    private final List<RpcHandler> handlers = new ArrayList<>();
    private long intakeBytes;

    ClientReachTest() {
        reach.counting((method, handler) -> handlers.add(handler)).register(1, CompletableFuture::completedFuture);
    }

    /** What it says after each of these seconds. */
    private List<Boolean> seconds(int count, int direct, int detoured) {
        return IntStream.range(0, count)
                .mapToObj(second -> {
                    IntStream.range(0, direct + detoured)
                            .forEach(call -> handlers.get(0).handle(Bytes.EMPTY));
                    IntStream.range(0, detoured).forEach(call -> reach.delivered(1_000));
                    return reach.mostDetour(intakeBytes);
                })
                .toList();
    }

    @Test
    void theOnlyClientCountsForNothingBesideManyEventsByHttp() {
        intakeBytes = 1_000_000;
        assertThat(seconds(30, 0, 40)).containsOnly(false);
    }

    @Test
    void oneClientAmongManyCountsForNothing() {
        assertThat(seconds(30, 90, 10)).containsOnly(false);
    }

    @Test
    void itHoldsThroughTheQuietBetweenWatchesAndEndsOnceClientsComeDirectly() {
        assertThat(seconds(4, 1, 40)).containsExactly(false, false, false, true);
        for (int watch = 0; watch < 3; watch++) {
            assertThat(seconds(10, 0, 0)).containsOnly(true);
            seconds(1, 0, 1);
        }
        assertThat(seconds(20, 1, 0)).containsOnly(false);
    }
}

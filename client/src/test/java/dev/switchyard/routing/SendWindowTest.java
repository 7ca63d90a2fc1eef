package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.routing.LogQueue.Flight;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SendWindowTest {
    private static final RoutingPolicy POLICY = RoutingPolicy.forGateway(Duration.ofSeconds(5), 256 << 20);
    private static final int ROUND_TRIP_MS = 25;

    private final SendWindow window = new SendWindow(POLICY);
    private final LogQueue queue = new LogQueue(0, POLICY, new AtomicLong());
    private final Chunk chunk = chunk();

    @Test
    void aLeaderThatStaysFastIsSentMoreAheadButNotAfterOneBurstOrOnceItIsIdle() {
        int usual = fillAndAnswer(0);
        for (long nowMs = ROUND_TRIP_MS; nowMs < 900; nowMs += ROUND_TRIP_MS) {
            assertThat(fillAndAnswer(nowMs)).isEqualTo(usual);
        }
        for (long nowMs = 900; nowMs < 1200; nowMs += ROUND_TRIP_MS) {
            fillAndAnswer(nowMs);
        }
        assertThat(fillAndAnswer(1200)).isBetween(3 * usual, 4 * usual);
        fillAndAnswer(9000);
        assertThat(fillAndAnswer(9100)).isEqualTo(usual);
    }

    /** Returns how many chunks the window took. */
    private int fillAndAnswer(long nowMs) {
        List<Flight> flights = new ArrayList<>();
        while (!window.isFull()) {
            flights.add(new Flight(queue, chunk, "leader", nowMs));
            window.sent(flights.get(flights.size() - 1));
        }
        for (Flight flight : flights) {
            window.judged(flight, nowMs + ROUND_TRIP_MS);
            window.ended(flight);
        }
        return flights.size();
    }

    private static Chunk chunk() {
        Encoder run = new Encoder();
        Bytes name = Bytes.utf8("n");
        EventFormat.write(run, 0, name, name, name, name, new Amount(), Bytes.of(new byte[100_000]));
        Chunk chunk = new Chunk(0, 0, new byte[0]);
        chunk.add(new Split(run.bytes(), new Delivery(1, Map.of()), new Partitioner(1, 1, 1), null), 0, 1);
        return chunk;
    }
}

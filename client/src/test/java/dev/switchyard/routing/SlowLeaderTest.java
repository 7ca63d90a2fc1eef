package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three gateways offer one leader many times what it can judge, in simulated time. */
class SlowLeaderTest {
    private static final long STEP_MS = 50;
    private static final int EVENTS_A_RUN = 1000;

    private final Bytes run = run();
    private final List<LogQueue> gateways = Stream.generate(
                    () -> new LogQueue(0, RoutingPolicy.forGateway(Duration.ofSeconds(5), 256 << 20), new AtomicLong()))
            .limit(3)
            .toList();
    private final Queue<LogQueue.Flight> atLeader = new ArrayDeque<>();
    private final List<Delivery> deliveries = new ArrayList<>();
    private long nowMs;

    @Test
    void nearlyAllThatItJudgesReachesTheSenders() {
        pass(40_000, 5);
        long before = accepted();
        int judged = pass(40_000, 5);
        assertThat(accepted() - before).isGreaterThan(judged * 9L / 10);
    }

    @Test
    void onceItIsQuickAgainNothingIsTurnedAway() {
        pass(40_000, 5);
        pass(10_000, 0);
        deliveries.clear();
        pass(2_000, 0);
        assertThat(accepted()).isEqualTo(deliveries.size());
    }

    @Test
    void answersThatNeverComeDoNotStopTheLogForGood() {
        pass(5_000, Integer.MAX_VALUE);
        atLeader.clear();
        pass(40_000, 0);
        assertThat(deliveries.get(deliveries.size() - 1).verdict(0)).isEqualTo(Verdict.ACCEPTED);
    }

    /** Returns how many runs were judged. With 0 steps for a run, they all are at once. */
    private int pass(long durationMs, int stepsARun) {
        int judged = 0;
        for (int step = 1; step <= durationMs / STEP_MS; step++, nowMs += STEP_MS) {
            gateways.forEach(this::offer);
            int turns = stepsARun == 0 ? atLeader.size() : step % stepsARun == 0 ? 1 : 0;
            for (; turns > 0 && !atLeader.isEmpty(); turns--, judged++) {
                LogQueue.Flight flight = atLeader.remove();
                byte[] codes = new byte[flight.chunk.count()];
                Arrays.fill(codes, Verdict.ACCEPTED.code());
                flight.queue.answered(flight, new Verdicts(Verdicts.Outcome.JUDGED, 1, codes), nowMs);
            }
        }
        return judged;
    }

    private void offer(LogQueue gateway) {
        Delivery delivery = new Delivery(EVENTS_A_RUN, Map.of());
        deliveries.add(delivery);
        gateway.intake.add(new Split(run, delivery, new Partitioner(1, 1, 1), null), 0, nowMs);
        gateway.advance("a:1", nowMs, atLeader::add);
    }

    private long accepted() {
        return deliveries.stream()
                .filter(delivery -> delivery.verdict(0) == Verdict.ACCEPTED)
                .count();
    }

    /** Over half a chunk, so that each leaves alone. */
    private static Bytes run() {
        Encoder run = new Encoder();
        Bytes name = Bytes.utf8("x".repeat(40));
        for (int event = 0; event < EVENTS_A_RUN; event++) {
            EventFormat.write(run, 0, name, name, name, name, new Amount(), Bytes.EMPTY);
        }
        return run.bytes();
    }
}

package dev.switchyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.EventRouter;
import dev.switchyard.routing.RoutingPolicy;
import dev.switchyard.routing.Run;
import dev.switchyard.transport.TaskLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RoutingClientTest {
    private static final TaskLoop LOOP = new TaskLoop("client");
    private static final Duration HOUR = Duration.ofHours(1);

    private final CompletableFuture<Boolean> clusterAnswers = new CompletableFuture<>();
    private final List<Verdict> verdicts = new CopyOnWriteArrayList<>();
    private final AtomicInteger disconnects = new AtomicInteger();
    private final RoutingClient client = new RoutingClient(
            new EventRouter(
                    new Partitioner(1, 1, 1),
                    group -> "a:1",
                    (address, runs) -> runs.stream()
                            .map(run -> clusterAnswers.thenApply(now -> accepted(run)))
                            .toList(),
                    RoutingPolicy.forClient(HOUR),
                    LOOP),
            new MemoryBudget(1 << 20),
            HOUR,
            disconnects::incrementAndGet);

    @Test
    void closeWaitsForWhatCallbacksSendMeanwhile() throws Exception {
        sendInAChain(3);
        Thread closer = closer();
        clusterAnswers.complete(true);
        closer.join();

        assertThat(verdicts).containsExactly(Verdict.ACCEPTED, Verdict.ACCEPTED, Verdict.ACCEPTED);
    }

    @Test
    void aCallbackThatAlwaysSendsAgainGetsAResultAndCannotHoldUpAnImpatientClose() {
        sendInAChain(Integer.MAX_VALUE);
        client.close(Duration.ZERO);

        assertThat(verdicts).containsExactly(Verdict.UNKNOWN, Verdict.UNKNOWN);
    }

    @Test
    void aSecondCloseWaitsAsTheFirstDoes() throws Exception {
        sendInAChain(1);
        Thread first = closer();
        Thread second = closer();
        assertThat(second.isAlive()).isTrue();
        clusterAnswers.complete(true);
        first.join();
        second.join();

        assertThat(verdicts).containsExactly(Verdict.ACCEPTED);
        assertThat(disconnects).hasValue(1);
    }

    @Test
    void aCloseWithLessPatienceEndsOneThatIsUnderWay() throws Exception {
        sendInAChain(1);
        Thread first = closer();
        client.close(Duration.ZERO);

        assertThat(verdicts).containsExactly(Verdict.UNKNOWN);
        first.join();
    }

    /** Returns once it waits, or has ended. */
    private Thread closer() throws InterruptedException {
        Thread thread = new Thread(client::close);
        thread.setDaemon(true);
        thread.start();
        while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
        return thread;
    }

    private void sendInAChain(int events) {
        try {
            client.send(UsageEvent.of("acme", "calls", "test", "id-" + events, Instant.now(), 1))
                    .thenAccept(result -> {
                        verdicts.add(result.verdict());
                        if (events > 1) {
                            sendInAChain(events - 1);
                        }
                    });
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static Verdicts accepted(Run run) {
        int count = 0;
        for (EventReader events = new EventReader(run.events()); events.next(); ) {
            count++;
        }
        byte[] codes = new byte[count];
        Arrays.fill(codes, Verdict.ACCEPTED.code());
        return new Verdicts(Verdicts.Outcome.JUDGED, 1, codes);
    }
}

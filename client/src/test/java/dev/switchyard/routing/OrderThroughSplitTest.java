package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An event that was sorted before a split beats a later one, though that goes straight to the new log. */
@Timeout(60)
class OrderThroughSplitTest {
    private static final int IDS = 100;
    private static final Partitioner FOUNDED = new Partitioner(200, 1, 1);
    private static final Partitioner GROWN = FOUNDED.withLogs(4);

    private final Set<Long> seen = new HashSet<>();
    private final CompletableFuture<Boolean> oldLogAsked = new CompletableFuture<>();
    private final CompletableFuture<Boolean> newLogAsked = new CompletableFuture<>();
    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    private final EventRouter router = new EventRouter(
            FOUNDED,
            group -> "a:1",
            (address, runs) -> runs.stream().map(this::answer).toList(),
            RoutingPolicy.forClient(Duration.ofHours(1)),
            loop);

    @AfterEach
    void stop() {
        router.close();
        loop.shutdownNow();
    }

    @Test
    void anEventInFlightWins() throws Exception {
        CompletableFuture<BatchResult> first = send(IDS, 1);
        oldLogAsked.get();
        router.growTo(GROWN.logs());

        assertFirstWins(first, send(2 * IDS, 1000));
    }

    @Test
    void anEventThatHasYetToLeaveWinsThroughTwoSplits() throws Exception {
        CompletableFuture<BatchResult> first;
        CompletableFuture<BatchResult> second;
        synchronized (router) {
            first = send(IDS, 1);
            router.growTo(2);
            router.growTo(GROWN.logs());
            second = send(2 * IDS, 1000);
        }

        assertFirstWins(first, second);
    }

    private static void assertFirstWins(CompletableFuture<BatchResult> first, CompletableFuture<BatchResult> second)
            throws Exception {
        assertThat(IntStream.range(0, IDS).mapToObj(first.get()::verdict)).containsOnly(Verdict.ACCEPTED);
        assertThat(IntStream.range(0, IDS).mapToObj(second.get()::verdict)).containsOnly(Verdict.DUPLICATE);
        assertThat(IntStream.range(IDS, 2 * IDS).mapToObj(second.get()::verdict))
                .containsOnly(Verdict.ACCEPTED);
    }

    /** An event's time is its id. */
    private CompletableFuture<BatchResult> send(int ids, int value) {
        Encoder run = new Encoder();
        for (int id = 0; id < ids; id++) {
            Bytes name = Bytes.utf8(Integer.toString(id));
            EventFormat.write(run, id, name, name, name, name, new Amount().set(value, 0), Bytes.EMPTY);
        }
        return router.submit(run.bytes(), ids, Map.of());
    }

    /** The old log answers only after a new one has. */
    private CompletableFuture<Verdicts> answer(Run run) {
        if (run.partition() == 0) {
            oldLogAsked.complete(true);
            return newLogAsked.thenApply(asked -> judge(run));
        }
        Verdicts verdicts = judge(run);
        newLogAsked.complete(true);
        return CompletableFuture.completedFuture(verdicts);
    }

    private Verdicts judge(Run run) {
        for (EventReader event = new EventReader(run.events()); event.next(); ) {
            if (GROWN.log(event) != run.partition()) {
                return Verdicts.split(GROWN.logs());
            }
        }
        Encoder codes = new Encoder();
        for (EventReader event = new EventReader(run.events()); event.next(); ) {
            codes.putByte((seen.add(event.timeNanos()) ? Verdict.ACCEPTED : Verdict.DUPLICATE).code());
        }
        return new Verdicts(Verdicts.Outcome.JUDGED, 1, codes.bytes().copy());
    }
}

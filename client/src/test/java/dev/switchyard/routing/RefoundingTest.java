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
import dev.switchyard.transport.TaskLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A router that knows of more logs than the cluster has. */
class RefoundingTest {
    private static final TaskLoop LOOP = new TaskLoop("router");
    private static final Partitioner FOUNDED = new Partitioner(192, 3, 2);
    private static final RoutingPolicy POLICY = RoutingPolicy.forClient(Duration.ofHours(1));
    private static final int EVENTS = 200;

    private final AtomicInteger counted = new AtomicInteger();
    private final AtomicInteger turnedAway = new AtomicInteger();
    private volatile int logs = 3;
    private volatile int ledLogs = 3;
    private final EventRouter router = new EventRouter(
            FOUNDED.withLogs(12),
            group -> group.value() < ledLogs ? "a:1" : null,
            (address, runs) -> runs.stream()
                    .map(this::judge)
                    .map(CompletableFuture::completedFuture)
                    .toList(),
            POLICY,
            LOOP);

    @AfterEach
    void close() {
        router.close();
    }

    @Test
    void eventsThatWaitForLogsThatAreGoneCountOnceAndTheNextSplitIsFollowed() {
        CompletableFuture<BatchResult> waiting = submit();
        hearOfTheFounding(3);
        assertCountsOnce(waiting);

        logs = 6;
        ledLogs = 6;
        assertCountsOnce(submit());
    }

    @Test
    void layoutsThatWereOnlyBehindCostNoEvent() {
        logs = 12;
        CompletableFuture<BatchResult> waiting = submit();
        hearOfTheFounding(3);
        ledLogs = 12;
        assertCountsOnce(waiting);
    }

    @Test
    void layoutsThatAreBehindBrieflyOrWhileTheLogsAreLedChangeNothing() {
        logs = 12;
        hearOfTheFounding(2);
        ledLogs = 12;
        hearOfTheFounding(5);
        assertCountsOnce(submit());
        assertThat(turnedAway).hasValue(0);
    }

    @Test
    void eventsThatRepeatAnIdentityStillWaitForTheFirstInTheirNewLog() {
        LogQueue gone = new LogQueue(1, POLICY, new AtomicLong());
        LogQueue heir = new LogQueue(0, POLICY, new AtomicLong());
        Partitioner one = new Partitioner(1, 1, 1);
        for (int time = 0; time < 2; time++) {
            gone.intake.add(new Split(events(1, time), new Delivery(1, Map.of()), one, null), 0, 0);
            gone.advance("a:1", 0, flight -> {});
        }
        gone.withdrawAll().forEach(chunk -> chunk.sortBy(one).values().forEach(heir::adopt));
        heir.intake.add(new Split(events(1, 2), new Delivery(1, Map.of()), one, null), 0, 0);

        List<LogQueue.Flight> flights = new ArrayList<>();
        heir.advance("a:1", 0, flights::add);
        assertThat(flights).singleElement().matches(flight -> flight.chunk.inDoubt);
        heir.answered(
                flights.get(0), new Verdicts(Verdicts.Outcome.JUDGED, 1, new byte[] {Verdict.ACCEPTED.code()}), 0);
        heir.advance("a:1", 0, flights::add);
        assertThat(flights).hasSize(3);
        assertThat(gone.intake.isIdle()).isTrue();
    }

    private CompletableFuture<BatchResult> submit() {
        return router.submit(events(EVENTS, 0), EVENTS, Map.of());
    }

    private void hearOfTheFounding(int times) {
        IntStream.range(0, times).forEach(time -> router.reconsider(new Layout(FOUNDED, false, List.of())));
    }

    private void assertCountsOnce(CompletableFuture<BatchResult> result) {
        assertThat(result).succeedsWithin(Duration.ofSeconds(20));
        assertThat(IntStream.range(0, EVENTS).mapToObj(result.join()::verdict)).containsOnly(Verdict.ACCEPTED);
        assertThat(counted.getAndSet(0)).isEqualTo(EVENTS);
        assertThat(router.heldBytes()).isZero();
    }

    private Verdicts judge(Run run) {
        Encoder codes = new Encoder();
        for (EventReader event = new EventReader(run.events()); event.next(); ) {
            if (FOUNDED.withLogs(logs).log(event) != run.partition()) {
                return Verdicts.split(logs);
            }
            codes.putByte(Verdict.ACCEPTED.code());
        }
        counted.addAndGet(codes.size());
        return new Verdicts(Verdicts.Outcome.JUDGED, 1, codes.bytes().copy());
    }

    private static Bytes events(int count, long time) {
        Encoder run = new Encoder();
        for (int event = 0; event < count; event++) {
            Bytes name = Bytes.utf8("t" + event);
            EventFormat.write(run, time, name, name, name, name, new Amount(), Bytes.EMPTY);
        }
        return run.bytes();
    }
}

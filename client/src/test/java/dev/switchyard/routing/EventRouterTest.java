package dev.switchyard.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.BatchResult;
import dev.switchyard.client.SendResult;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.transport.TaskLoop;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EventRouterTest {
    private static final Bytes EVENT = event();
    private static final TaskLoop LOOP = new TaskLoop("router");

    @Test
    void aPartitionWithoutALeaderFillsOnlyItsShareOfAGatewayAndEndsUnknown() {
        RoutingPolicy policy = RoutingPolicy.forGateway(Duration.ofHours(1), 40L * EVENT.length());
        List<CompletableFuture<BatchResult>> results;
        try (EventRouter router =
                router(new Partitioner(1, 1, 1), group -> null, (address, runs) -> List.of(), policy)) {
            results = Stream.generate(() -> router.submit(EVENT, 1, Map.of()))
                    .limit(30)
                    .toList();
            assertThat(results.subList(10, 30)).allMatch(result -> result.join().overloaded());
            assertThat(router.heldBytes()).isEqualTo(10L * EVENT.length());
        }
        assertThat(results).allMatch(result -> result.join().verdict(0) == Verdict.UNKNOWN);
    }

    @Test
    void anEventThatNeverLeftIsUnknownButNotInDoubt() {
        RoutingPolicy policy = RoutingPolicy.forClient(Duration.ofMillis(50));
        try (EventRouter router =
                router(new Partitioner(1, 1, 1), group -> null, (address, runs) -> List.of(), policy)) {
            assertThat(router.submit(EVENT, 1, Map.of()).join().get(0))
                    .isEqualTo(new SendResult(Verdict.UNKNOWN, null, false, Setback.NO_LEADER.message()));
        }
    }

    @Test
    void aLateEventWithoutRoomIsNotSentAgain() {
        Verdicts full = new Verdicts(
                Verdicts.Outcome.JUDGED, 1, new byte[] {Verdict.UNKNOWN.code()}, Map.of(0, Verdicts.LATE_LIST_FULL));
        Verdicts accepted = new Verdicts(Verdicts.Outcome.JUDGED, 1, new byte[] {Verdict.ACCEPTED.code()});
        AtomicBoolean first = new AtomicBoolean(true);
        Carrier carrier =
                (address, runs) -> List.of(CompletableFuture.completedFuture(first.getAndSet(false) ? full : accepted));
        try (EventRouter router = router(
                new Partitioner(1, 1, 1), group -> "a:1", carrier, RoutingPolicy.forClient(Duration.ofHours(1)))) {
            assertThat(router.submit(EVENT, 1, Map.of()).join().problem(0)).isEqualTo(Verdicts.LATE_LIST_FULL);
        }
    }

    @Test
    void aRoundThatThrowsAnswersUnknownAndLaterRoundsGoOn() {
        AtomicBoolean broken = new AtomicBoolean(true);
        Leaders leaders = group -> {
            if (broken.get()) {
                throw new IllegalStateException("a bug");
            }
            return "a:1";
        };
        Verdicts accepted = new Verdicts(Verdicts.Outcome.JUDGED, 1, new byte[] {Verdict.ACCEPTED.code()});
        Carrier carrier = (address, runs) -> List.of(CompletableFuture.completedFuture(accepted));
        try (EventRouter router = router(
                new Partitioner(1, 1, 1), leaders, carrier, RoutingPolicy.forGateway(Duration.ofHours(1), 1 << 20))) {
            assertThat(router.submit(EVENT, 1, Map.of()).join().verdict(0)).isEqualTo(Verdict.UNKNOWN);
            broken.set(false);
            assertThat(router.submit(EVENT, 1, Map.of()).join().verdict(0)).isEqualTo(Verdict.ACCEPTED);
        }
    }

    @Test
    @Timeout(30)
    void whatALeaderTurnsAwayGoesToItsSuccessorWithoutWaitingForABeat() throws Exception {
        // Only beats are set in microseconds, and this loop drops them.
        ScheduledExecutorService beatless = new ScheduledThreadPoolExecutor(1) {
            @Override
            public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
                return super.schedule(unit == TimeUnit.MICROSECONDS ? () -> {} : task, delay, unit);
            }
        };
        AtomicReference<String> leader = new AtomicReference<>("old:1");
        Verdicts accepted = new Verdicts(Verdicts.Outcome.JUDGED, 1, new byte[] {Verdict.ACCEPTED.code()});
        Carrier carrier = (address, runs) -> List.of(CompletableFuture.completedFuture(
                leader.getAndSet("new:1").equals("old:1") ? Verdicts.of(Verdicts.Outcome.NOT_LEADER) : accepted));
        RoutingPolicy policy = RoutingPolicy.forGateway(Duration.ofHours(1), 1 << 20);
        try (EventRouter router =
                new EventRouter(new Partitioner(1, 1, 1), group -> leader.get(), carrier, policy, beatless)) {
            assertThat(router.submit(EVENT, 1, Map.of()).get().verdict(0)).isEqualTo(Verdict.ACCEPTED);
        } finally {
            beatless.shutdownNow();
        }
    }

    @Test
    void anAnswerOfTheWrongLengthIsNotBelieved() {
        Verdicts tooMany = new Verdicts(Verdicts.Outcome.JUDGED, 1, new byte[] {1, 1});
        Carrier carrier = (address, runs) -> List.of(CompletableFuture.completedFuture(tooMany));
        try (EventRouter router = router(
                new Partitioner(1, 1, 1),
                group -> "a:1",
                carrier,
                RoutingPolicy.forGateway(Duration.ofHours(1), 1 << 20))) {
            BatchResult result = router.submit(EVENT, 1, Map.of()).join();
            assertThat(result.verdict(0)).isEqualTo(Verdict.UNKNOWN);
            assertThat(result.wasInDoubt(0)).isTrue();
        }
    }

    @Test
    void aGatewaySendsLessOfOneLargeRequestAtOnceThanTheSixMibThatALeaderTakes() {
        int count = (15 << 20) / EVENT.length();
        Encoder request = new Encoder();
        Stream.generate(() -> EVENT).limit(count).forEach(request::putRaw);
        AtomicLong unansweredBytes = new AtomicLong();
        Carrier silent = (address, runs) -> {
            runs.forEach(run -> unansweredBytes.addAndGet(run.events().length()));
            return runs.stream().map(run -> new CompletableFuture<Verdicts>()).toList();
        };
        RoutingPolicy policy = RoutingPolicy.forGateway(Duration.ofSeconds(2), 256 << 20);
        try (EventRouter router = router(new Partitioner(1, 1, 1), group -> "a:1", silent, policy)) {
            router.submit(request.bytes(), count, Map.of()).join();
        }
        assertThat(unansweredBytes.get()).isBetween(1L, 6L << 20);
    }

    @Test
    void eachEventGetsItsOwnVerdictAmongRefusedOnesAndAcrossChunks() {
        Partitioner partitioner = new Partitioner(7, 7, 2);
        Carrier byTime = (address, runs) -> runs.stream()
                .map(run -> {
                    Encoder codes = new Encoder();
                    assertThat(run.events().length()).isLessThanOrEqualTo(Chunk.MAX_BYTES);
                    for (EventReader event = new EventReader(run.events()); event.next(); ) {
                        assertThat(partitioner.log(event)).isEqualTo(run.partition());
                        codes.putByte((int) event.timeNanos());
                    }
                    return CompletableFuture.completedFuture(new Verdicts(
                            Verdicts.Outcome.JUDGED, 1, codes.bytes().copy()));
                })
                .toList();
        Random random = new Random(1);
        List<Verdict> expected = random.ints(20_000, 1, 6)
                .mapToObj(code -> Verdict.of((byte) code))
                .toList();
        Map<Integer, String> refused = new HashMap<>();
        Encoder run = new Encoder();
        for (int event = 0; event < expected.size(); event++) {
            Bytes name = Bytes.of(Integer.toString(event).getBytes(UTF_8));
            if (expected.get(event) == Verdict.INVALID) {
                refused.put(event, "refused");
            } else {
                Bytes rest = Bytes.of(new byte[random.nextInt(600)]);
                EventFormat.write(run, expected.get(event).code(), name, name, name, name, new Amount(), rest);
            }
        }
        try (EventRouter router = router(
                new Partitioner(7, 7, 2),
                group -> "a:1",
                byTime,
                RoutingPolicy.forGateway(Duration.ofHours(1), 1 << 30))) {
            BatchResult result =
                    router.submit(run.bytes(), expected.size(), refused).join();
            assertThat(IntStream.range(0, result.size()).mapToObj(result::verdict))
                    .isEqualTo(expected);
            assertThat(router.heldBytes()).isZero();
        }
    }

    @Test
    void eventsThatASplitHasMovedReachTheirNewLogsWithTheirOwnVerdicts() {
        Partitioner founded = new Partitioner(200, 3, 2);
        Partitioner grown = founded.withLogs(12);
        Carrier split = (address, runs) -> runs.stream()
                .map(run -> {
                    Encoder codes = new Encoder();
                    for (EventReader event = new EventReader(run.events()); event.next(); ) {
                        if (grown.log(event) != run.partition()) {
                            assertThat(founded.log(event)).isEqualTo(run.partition());
                            return Verdicts.split(grown.logs());
                        }
                        codes.putByte((int) event.timeNanos());
                    }
                    return new Verdicts(
                            Verdicts.Outcome.JUDGED, 1, codes.bytes().copy());
                })
                .map(CompletableFuture::completedFuture)
                .toList();
        List<Verdict> expected = new Random(1)
                .ints(500, 0, 2)
                .mapToObj(List.of(Verdict.ACCEPTED, Verdict.DUPLICATE)::get)
                .toList();
        Encoder run = new Encoder();
        for (int event = 0; event < expected.size(); event++) {
            Bytes name = Bytes.utf8(Integer.toString(event));
            EventFormat.write(run, expected.get(event).code(), name, name, name, name, new Amount(), Bytes.EMPTY);
        }
        try (EventRouter router =
                router(founded, group -> "a:1", split, RoutingPolicy.forGateway(Duration.ofHours(1), 1 << 30))) {
            BatchResult result =
                    router.submit(run.bytes(), expected.size(), Map.of()).join();
            assertThat(IntStream.range(0, result.size()).mapToObj(result::verdict))
                    .isEqualTo(expected);
            assertThat(router.heldBytes()).isZero();
        }
    }

    @Test
    void aGatewayShedsWhatQueuesBehindABusyLeaderWhileWhatItSentStillHasTime() {
        RoutingPolicy policy = new RoutingPolicy(false, 5_000, 1 << 20, 1 << 20, EVENT.length());
        LogQueue route = new LogQueue(0, policy, new AtomicLong());
        List<LogQueue.Flight> flights = new ArrayList<>();
        List<Delivery> deliveries = List.of(new Delivery(1, Map.of()), new Delivery(1, Map.of()));
        for (Delivery delivery : deliveries) {
            route.intake.add(new Split(EVENT, delivery, new Partitioner(1, 1, 1), null), 0, 0);
            route.advance("a:1", 0, flights::add);
        }
        route.advance("a:1", 2_500, flights::add);

        assertThat(flights).hasSize(1);
        assertThat(deliveries.get(0).done).isNotDone();
        assertThat(deliveries.get(1).done)
                .isCompletedWithValueMatching(shed -> shed.overloaded() && !shed.wasInDoubt(0));
    }

    @Test
    void aLeaderThatIsBehindGetsFewerAndLargerChunksUntilItAnswers() {
        LogQueue route = new LogQueue(0, RoutingPolicy.forClient(Duration.ofHours(1)), new AtomicLong());
        List<LogQueue.Flight> flights = new ArrayList<>();
        for (long nowMs = 0; nowMs < 3_000; nowMs += 10) {
            offer(route, EVENT, 1, nowMs, flights);
        }
        assertThat(flights.stream().filter(flight -> flight.sentMs < 200)).hasSize(20);
        assertThat(flights.stream().filter(flight -> flight.sentMs >= 2_000))
                .hasSizeBetween(4, 5)
                .allMatch(flight -> flight.sentMs - flight.chunk.createdMs <= 200);

        for (LogQueue.Flight flight : flights) {
            byte[] codes = new byte[flight.chunk.count()];
            Arrays.fill(codes, Verdict.ACCEPTED.code());
            route.answered(flight, new Verdicts(Verdicts.Outcome.JUDGED, 1, codes), 3_000);
        }
        offer(route, EVENT, 1, 3_000, flights);
        assertThat(flights.stream().mapToInt(flight -> flight.chunk.count()).sum())
                .isEqualTo(301);
    }

    @Test
    void aFullChunkDoesNotWaitForALeaderThatIsBehind() {
        LogQueue route = new LogQueue(0, RoutingPolicy.forClient(Duration.ofHours(1)), new AtomicLong());
        List<LogQueue.Flight> flights = new ArrayList<>();
        offer(route, EVENT, 1, 0, flights);
        int fit = Chunk.MAX_BYTES / EVENT.length();
        Encoder run = new Encoder();
        Stream.generate(() -> EVENT).limit(fit + 1).forEach(run::putRaw);
        offer(route, run.bytes(), fit + 1, 2_000, flights);
        assertThat(flights.stream().map(flight -> flight.chunk.count())).containsExactly(1, fit);
    }

    @Test
    @Timeout(20)
    void aLogThatHasGoneQuietKeepsNoMemoryWhileOthersAreBusy() throws InterruptedException {
        Partitioner logs = new Partitioner(2, 2, 1);
        Map<Integer, WeakReference<byte[]>> sent = new ConcurrentHashMap<>();
        Verdicts accepted = new Verdicts(Verdicts.Outcome.JUDGED, 1, new byte[] {Verdict.ACCEPTED.code()});
        Carrier carrier = (address, runs) -> {
            sent.put(
                    runs.get(0).partition(),
                    new WeakReference<>(runs.get(0).events().array()));
            return List.of(CompletableFuture.completedFuture(accepted));
        };
        try (EventRouter router = router(logs, group -> "a:1", carrier, RoutingPolicy.forClient(Duration.ofHours(1)))) {
            router.submit(eventFor(logs, 0), 1, Map.of()).join();
            while (!sent.get(0).refersTo(null)) {
                router.submit(eventFor(logs, 1), 1, Map.of()).join();
                Thread.sleep(400);
                System.gc();
            }
        }
    }

    private static Bytes eventFor(Partitioner logs, int log) {
        for (int tenant = 0; ; tenant++) {
            Encoder event = new Encoder();
            Bytes name = Bytes.utf8("t" + tenant);
            EventFormat.write(event, 0, name, name, name, name, new Amount(), Bytes.EMPTY);
            EventReader reader = new EventReader(event.bytes());
            if (reader.next() && logs.log(reader) == log) {
                return event.bytes();
            }
        }
    }

    private static EventRouter router(Partitioner partitioner, Leaders leaders, Carrier carrier, RoutingPolicy policy) {
        return new EventRouter(partitioner, leaders, carrier, policy, LOOP);
    }

    private static void offer(LogQueue route, Bytes run, int count, long nowMs, List<LogQueue.Flight> flights) {
        route.intake.add(new Split(run, new Delivery(count, Map.of()), new Partitioner(1, 1, 1), null), 0, nowMs);
        route.advance("a:1", nowMs, flights::add);
    }

    private static Bytes event() {
        Encoder event = new Encoder();
        Bytes name = Bytes.of(new byte[] {'x'});
        EventFormat.write(event, 0, name, name, name, name, new Amount(), Bytes.EMPTY);
        return event.bytes();
    }
}

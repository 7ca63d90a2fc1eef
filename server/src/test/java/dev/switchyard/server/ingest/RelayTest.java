package dev.switchyard.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.EventRouter;
import dev.switchyard.routing.Leaders;
import dev.switchyard.routing.RoutingPolicy;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayTest {
    private static final Duration PATIENT = Duration.ofHours(1);
    private static final ScheduledExecutorService LOOP = GlobalEventExecutor.INSTANCE;

    @Test
    void amongAThousandNodesNeitherAGatewayNorARelayCallsMoreThan32() {
        Map<String, Set<Integer>> logsByRelay = new HashMap<>();
        for (int gateway = 0; gateway < 1000; gateway++) {
            Leaders choice = new RelayChoice("node-" + gateway, () -> 1000, GroupId::toString, () -> 0);
            Set<String> called = new HashSet<>();
            for (int log = 0; log < 1000; log++) {
                String relay = choice.leader(GroupId.partition(log));
                called.add(relay);
                logsByRelay.computeIfAbsent(relay, unused -> new HashSet<>()).add(log);
            }
            assertThat(called).hasSize(32);
        }
        assertThat(logsByRelay).hasSize(500);
        assertThat(logsByRelay.values()).allMatch(logs -> logs.size() <= 32);
    }

    @Test
    void aLogThatCannotElectALeaderIsPassedOverAsARelay() {
        AtomicLong nowMs = new AtomicLong();
        Set<String> leaderless = new HashSet<>();
        Leaders leaders = group -> leaderless.contains(group.toString()) ? null : group.toString();
        Leaders choice = new RelayChoice("node-7", () -> 1000, leaders, nowMs::get);
        GroupId log = GroupId.partition(40);
        leaderless.add(choice.leader(log));
        for (; nowMs.get() <= 2_000; nowMs.addAndGet(100)) {
            assertThat(choice.leader(log)).isNull();
        }
        assertThat(choice.leader(log)).isNotNull().isNotIn(leaderless);
    }

    @Test
    void runsThatComeWithinOneBeatReachTheirLeaderInOneCall() throws Exception {
        AtomicLong calls = new AtomicLong();
        Function<Bytes, Verdicts> leader = run -> new Verdicts(Outcome.JUDGED, calls.incrementAndGet(), accepted(run));
        try (EventRouter router = router(group -> "a:1", leader, PATIENT)) {
            Relay relay = new Relay(router, LOOP);
            List<CompletableFuture<Verdicts>> answers = LOOP.submit(() -> List.of(
                            relay.submit(0, events(0, 3)),
                            relay.submit(0, Bytes.of(Arrays.copyOf(events(3, 1).copy(), 9))),
                            relay.submit(0, events(5, 1))))
                    .get();
            assertThat(answers.get(0).join().codes()).hasSize(3);
            assertThat(answers.get(1).join().outcome()).isEqualTo(Outcome.MALFORMED);
            assertThat(answers.get(2).join().codes()).hasSize(1);
            assertThat(calls).hasValue(1);
        }
    }

    @Test
    void eachRunComesBackWithTheLogTimeOfAllItsEvents() {
        AtomicLong logTimeS = new AtomicLong();
        Map<Long, Long> loggedAtS = new ConcurrentHashMap<>();
        Function<Bytes, Verdicts> leader = run -> {
            long nowS = logTimeS.incrementAndGet();
            for (EventReader event = new EventReader(run); event.next(); ) {
                assertThat(loggedAtS.put(event.timeNanos(), nowS)).isNull();
            }
            return new Verdicts(Outcome.JUDGED, nowS, accepted(run));
        };
        try (EventRouter router = router(group -> "a:1", leader, PATIENT)) {
            Relay relay = new Relay(router, LOOP);
            List<CompletableFuture<Verdicts>> answers = IntStream.range(0, 20)
                    .mapToObj(run -> relay.submit(0, events(run * 100, 100)))
                    .toList();
            for (long event = 0; event < 2000; event++) {
                assertThat(answers.get((int) event / 100).join().loggedAtS()).isEqualTo(loggedAtS.get(event));
            }
        }
    }

    @Test
    void onlyARunThatNoLeaderLookedAtIsSaidNotToBeTaken() {
        assertThat(relayed(group -> null, Outcome.JUDGED, Duration.ofMillis(20)).outcome())
                .isEqualTo(Outcome.NOT_LEADER);
        assertThat(relayed(group -> "a:1", Outcome.OVERLOADED, PATIENT).outcome())
                .isEqualTo(Outcome.OVERLOADED);
        Verdicts doubtful = relayed(group -> "a:1", Outcome.IN_DOUBT, PATIENT);
        assertThat(doubtful.outcome()).isEqualTo(Outcome.JUDGED);
        assertThat(doubtful.codes()).containsExactly(Verdict.UNKNOWN.code());
    }

    private static byte[] accepted(Bytes run) {
        Encoder codes = new Encoder();
        for (EventReader event = new EventReader(run); event.next(); ) {
            codes.putByte(Verdict.ACCEPTED.code());
        }
        return codes.bytes().copy();
    }

    private static Verdicts relayed(Leaders leaders, Outcome outcome, Duration patience) {
        try (EventRouter router = router(leaders, run -> Verdicts.of(outcome), patience)) {
            return new Relay(router, LOOP).submit(0, events(0, 1)).join();
        }
    }

    private static EventRouter router(Leaders leaders, Function<Bytes, Verdicts> leader, Duration patience) {
        Carrier carrier = (address, runs) -> runs.stream()
                .map(run -> CompletableFuture.completedFuture(leader.apply(run.events())))
                .toList();
        return new EventRouter(
                new Partitioner(1, 1, 1), leaders, carrier, RoutingPolicy.forGateway(patience, 1 << 28), LOOP);
    }

    /** Of a kilobyte each, and told apart by their times. */
    private static Bytes events(int first, int count) {
        Bytes name = Bytes.of("x".repeat(250).getBytes(UTF_8));
        Encoder run = new Encoder();
        IntStream.range(first, first + count)
                .forEach(time -> EventFormat.write(run, time, name, name, name, name, new Amount(), Bytes.EMPTY));
        return run.bytes();
    }
}

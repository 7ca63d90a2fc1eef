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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayTest {
    private static final Duration PATIENT = Duration.ofHours(1);

    @Test
    void aGatewayOfAThousandNodesCallsOneRelayForEachBlock() {
        Leaders relays = Relay.chosenBy("node-7", () -> 2000, group -> "leader of " + group.value());
        assertThat(IntStream.range(0, 2000)
                        .mapToObj(GroupId::partition)
                        .map(relays::leader)
                        .distinct())
                .hasSize(32);
    }

    @Test
    void eachRunComesBackWithTheLogTimeOfAllItsEvents() {
        AtomicLong logTimeS = new AtomicLong();
        Map<Long, Long> loggedAtS = new ConcurrentHashMap<>();
        Function<Bytes, Verdicts> leader = run -> {
            long nowS = logTimeS.incrementAndGet();
            int count = 0;
            for (EventReader event = new EventReader(run); event.next(); count++) {
                assertThat(loggedAtS.put(event.timeNanos(), nowS)).isNull();
            }
            byte[] codes = new byte[count];
            Arrays.fill(codes, Verdict.ACCEPTED.code());
            return new Verdicts(Outcome.JUDGED, nowS, codes);
        };
        try (EventRouter router = router(group -> "a:1", leader, PATIENT)) {
            List<CompletableFuture<Verdicts>> answers = IntStream.range(0, 20)
                    .mapToObj(run -> new Relay(router).submit(0, events(run * 100, 100)))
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

    private static Verdicts relayed(Leaders leaders, Outcome outcome, Duration patience) {
        try (EventRouter router = router(leaders, run -> Verdicts.of(outcome), patience)) {
            return new Relay(router).submit(0, events(0, 1)).join();
        }
    }

    private static EventRouter router(Leaders leaders, Function<Bytes, Verdicts> leader, Duration patience) {
        Carrier carrier = (address, runs) -> runs.stream()
                .map(run -> CompletableFuture.completedFuture(leader.apply(run.events())))
                .toList();
        return new EventRouter(
                new Partitioner(1, 1, 1),
                leaders,
                carrier,
                RoutingPolicy.forGateway(patience, 1 << 28),
                GlobalEventExecutor.INSTANCE);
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

package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A leader may judge chunks in any order, so an event must not be on its way together with one that should beat it. */
class RepeatsTest {
    private static final int FILLERS = 3_000;

    private final List<LogQueue.Flight> flights = new ArrayList<>();
    private LogQueue queue = new LogQueue(0, RoutingPolicy.forGateway(Duration.ofHours(1), 1 << 30), new AtomicLong());

    @Test
    void theEndOfARequestWaitsForItsStartIfItRepeatsAnIdentityWithAnotherValue() {
        Delivery request = offerLarge(1000);
        assertThat(sent()).isEqualTo(FILLERS + 1);

        accept(1);
        assertThat(sent()).isEqualTo(FILLERS + 1);
        accept(0);
        accept(2);

        assertThat(request.done).isDone();
    }

    @Test
    void anExactResendWaitsForNothing() {
        offerLarge(1);

        assertThat(sent()).isEqualTo(FILLERS + 2);
    }

    @Test
    void ifTheFirstGetsNoVerdictNorDoesTheRepeat() {
        Delivery request = offerLarge(1000);

        queue.answered(flights.get(0), Verdicts.of(Verdicts.Outcome.OVERLOADED), 0);
        accept(1);

        assertThat(sent()).isEqualTo(FILLERS + 1);
        assertThat(request.done).isCompletedWithValueMatching(result -> result.verdict(FILLERS + 1) == Verdict.UNKNOWN);
    }

    @Test
    void aClientKeepsTheOrderOfItsCallsAndOtherEventsGoAhead() {
        queue = new LogQueue(0, RoutingPolicy.forClient(Duration.ofHours(1)), new AtomicLong());
        offer(write(new Encoder(), "x", 1), 1);
        Delivery second = offer(write(new Encoder(), "x", 2), 1);
        Delivery third = offer(write(new Encoder(), "x", 2), 1);
        offer(write(new Encoder(), "y", 1), 1);
        assertThat(flights).hasSize(2);

        accept(0);
        accept(2);
        accept(3);

        assertThat(List.of(second.done, third.done)).allMatch(CompletableFuture::isDone);
    }

    @Test
    void aProducerThatKeepsRepeatingIdentitiesHoldsUpNoOtherEvent() {
        queue = new LogQueue(0, RoutingPolicy.forClient(Duration.ofHours(1)), new AtomicLong());
        for (int call = 1; call <= 50; call++) {
            offer(write(write(write(new Encoder(), "x", call), "id-" + call, 1), "id-" + (call - 1), 2), 3);
        }
        assertThat(sent()).isEqualTo(50 + 2);

        for (int flight = 0; flight < 50; flight++) {
            accept(flight);
        }

        assertThat(sent()).isEqualTo(3 * 50);
    }

    @Test
    void aQueueThatRunsEmptyStillWaitsForAnEventThatAnotherHoldsUntilThatIsGivenUp() {
        RoutingPolicy policy = RoutingPolicy.forClient(Duration.ofHours(1));
        LogQueue parent = new LogQueue(0, policy, new AtomicLong());
        queue = parent;
        offer(write(new Encoder(), "x", 1), 1);
        queue = new LogQueue(1, policy, new AtomicLong());
        parent.fixOrder().forEach(queue::expect);
        offer(write(new Encoder(), "y", 1), 1);
        accept(1);

        Delivery repeat = offer(write(new Encoder(), "x", 2), 1);
        parent.giveUpOnAll(Setback.STALLED);
        queue.advance("a:1", 0, flights::add);

        assertThat(sent()).isEqualTo(2);
        assertThat(repeat.done).isCompletedWithValueMatching(result -> result.verdict(0) == Verdict.UNKNOWN);
    }

    @Test
    void afterARefusalTheRepeatsLeaveOneAtATimeUntilOneCounts() {
        queue = new LogQueue(0, RoutingPolicy.forClient(Duration.ofHours(1)), new AtomicLong());
        for (int value = 1; value <= 5; value++) {
            offer(write(new Encoder(), "x", value), 1);
        }
        assertThat(sent()).isEqualTo(1);

        answer(0, Verdict.TOO_LATE);
        assertThat(sent()).isEqualTo(2);
        offer(write(new Encoder(), "x", 6), 1);
        answer(1, Verdict.TOO_EARLY);
        assertThat(sent()).isEqualTo(3);
        accept(2);
        assertThat(sent()).isEqualTo(6);
    }

    @Test
    void theFirstEventThatIsNotRefusedWinsInWhateverOrderTheLeaderJudges() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            queue = new LogQueue(0, RoutingPolicy.forClient(Duration.ofHours(1)), new AtomicLong());
            Map<String, Integer> expected = new HashMap<>();
            Map<String, Integer> counted = new HashMap<>();
            List<Delivery> calls = new ArrayList<>();
            for (int call = 1; call <= 30; call++) {
                Encoder run = new Encoder();
                int count = 1 + random.nextInt(3);
                for (int event = 0; event < count; event++) {
                    String id = "id-" + random.nextInt(8);
                    int value = (10 * call + event) * (random.nextInt(3) == 0 ? 1 : -1);
                    write(run, id, value);
                    if (value > 0) {
                        expected.putIfAbsent(id, value);
                    }
                }
                calls.add(offer(run, count));
                if (random.nextInt(3) == 0) {
                    judgeOne(random, counted);
                }
            }
            while (!flights.isEmpty()) {
                judgeOne(random, counted);
            }

            assertThat(calls).as("seed %s", seed).allMatch(call -> call.done.isDone());
            assertThat(counted).as("seed %s", seed).isEqualTo(expected);
        }
    }

    /** Refuses what has a negative value. */
    private void judgeOne(Random random, Map<String, Integer> counted) {
        LogQueue.Flight flight = flights.remove(random.nextInt(flights.size()));
        byte[] codes = new byte[flight.chunk.count()];
        EventReader event = new EventReader(flight.chunk.bytes());
        for (int place = 0; event.next(); place++) {
            String id = event.id();
            int value = event.value().toBigDecimal().intValue();
            Verdict verdict =
                    counted.containsKey(id) ? Verdict.DUPLICATE : value < 0 ? Verdict.TOO_LATE : Verdict.ACCEPTED;
            if (verdict == Verdict.ACCEPTED) {
                counted.put(id, value);
            }
            codes[place] = verdict.code();
        }
        queue.answered(flight, new Verdicts(Verdicts.Outcome.JUDGED, 1, codes), 0);
        queue.advance("a:1", 0, flights::add);
    }

    private int sent() {
        return flights.stream().mapToInt(flight -> flight.chunk.count()).sum();
    }

    /** In two chunks. */
    private Delivery offerLarge(int lastValue) {
        Encoder run = write(new Encoder(), "x", 1);
        for (int filler = 0; filler < FILLERS; filler++) {
            write(run, "filler".repeat(12) + filler, 0);
        }
        return offer(write(run, "x", lastValue), FILLERS + 2);
    }

    private Delivery offer(Encoder run, int count) {
        Delivery delivery = new Delivery(count, Map.of());
        queue.intake.add(new Split(run.bytes(), delivery, new Partitioner(1, 1, 1), null), 0, 0);
        queue.advance("a:1", 0, flights::add);
        return delivery;
    }

    private void accept(int flight) {
        answer(flight, Verdict.ACCEPTED);
    }

    private void answer(int flight, Verdict verdict) {
        byte[] codes = new byte[flights.get(flight).chunk.count()];
        Arrays.fill(codes, verdict.code());
        queue.answered(flights.get(flight), new Verdicts(Verdicts.Outcome.JUDGED, 1, codes), 0);
        queue.advance("a:1", 0, flights::add);
    }

    private static Encoder write(Encoder run, String id, int value) {
        Bytes name = Bytes.utf8("n");
        EventFormat.write(run, 0, name, name, name, Bytes.utf8(id), new Amount().set(value, 0), Bytes.EMPTY);
        return run;
    }
}

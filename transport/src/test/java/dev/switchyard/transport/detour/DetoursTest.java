package dev.switchyard.transport.detour;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** A caller that talks to nine nodes ten times a second, in simulated time. Each repetition is a seed. */
class DetoursTest {
    private static final int SEEDS = 10;
    private static final Duration PATIENT = Duration.ofSeconds(30);
    private static final String SELF = "self";
    private static final String TARGET = "n0";
    private static final List<String> NODES =
            IntStream.range(0, 9).mapToObj(i -> "n" + i).toList();

    private FakeNetwork network;
    private FakeNetwork.Caller direct;
    private FakeNetwork.Caller probes;
    private Detours detours;
    private Rpc rpc;
    private boolean callsTarget = true;
    private long answeredMs;
    private final List<Long> gapsMs = new ArrayList<>();
    private int failures;

    @BeforeEach
    void talk(RepetitionInfo seed) {
        network = new FakeNetwork(seed.getCurrentRepetition());
        network.oneWayMs = seed.getCurrentRepetition() % 5 == 0 ? 35 : 1;
        direct = network.new Caller(SELF);
        probes = network.new Caller(SELF);
        detours = new Detours(probes, SELF, () -> network.nowMs);
        rpc = detours.around(direct);
        network.every(Detours.TICK_MS, SELF, detours::tick);
        network.every(100, SELF, () -> NODES.forEach(this::call));
        network.run(1_000 + network.random.nextInt(1_000));
    }

    private void call(String node) {
        if (!node.equals(TARGET)) {
            rpc.call(node, FakeNetwork.ECHO, PATIENT);
        } else if (callsTarget) {
            rpc.call(node, FakeNetwork.ECHO, PATIENT, Bytes.utf8("a"), Bytes.utf8("b"))
                    .whenComplete((reply, failure) -> {
                        if (failure != null || !new String(reply.copy(), UTF_8).equals("ab")) {
                            failures++;
                            return;
                        }
                        if (network.nowMs - answeredMs > 400) {
                            gapsMs.add(network.nowMs - answeredMs);
                        }
                        answeredMs = network.nowMs;
                    });
        }
    }

    private void assertGaps(int count, long mostMs) {
        assertThat(network.nowMs - answeredMs).isLessThan(400);
        assertThat(gapsMs).hasSize(count).allMatch(gapMs -> gapMs <= mostMs + 14L * network.oneWayMs + 200);
    }

    @RepeatedTest(SEEDS)
    void aCutEitherWayCostsOneShortGapAndItsEndCostsNone() {
        boolean outgoing = network.random.nextBoolean();
        network.cut(outgoing ? SELF : TARGET, outgoing ? TARGET : SELF);
        network.run(60_000);
        assertThat(detours.taken()).containsOnlyKeys(TARGET);

        failures = 0;
        network.cuts.clear();
        network.run(6_000);
        assertThat(detours.taken()).isEmpty();
        assertThat(failures).isZero();
        assertGaps(1, 900);
    }

    @RepeatedTest(SEEDS)
    void itFindsTheOneNodeThatReachesBoth() {
        String bridge = NODES.get(1 + network.random.nextInt(8));
        NODES.stream().filter(node -> !node.equals(bridge)).forEach(node -> network.cut(node, TARGET));
        network.cut(SELF, TARGET);
        network.run(10_000);
        assertThat(detours.taken()).isEqualTo(Map.of(TARGET, bridge));
    }

    @RepeatedTest(SEEDS)
    void aNodeBetweenThatFreezesIsReplacedAndItsCallsEnd() {
        network.cut(SELF, TARGET);
        network.run(5_000);
        network.frozenUntilMs.put(detours.taken().get(TARGET), Long.MAX_VALUE / 4);
        CompletableFuture<Bytes> stuck = rpc.call(TARGET, FakeNetwork.ECHO, PATIENT);
        network.run(3_000);
        assertThat(stuck).isCompletedExceptionally();
        assertGaps(2, 900);
    }

    @RepeatedTest(SEEDS)
    void stallsAtEitherEndAreNoCut() {
        for (int stall = 0; stall < 100; stall++) {
            int lengthMs = network.random.nextInt(3_000);
            network.frozenUntilMs.put(network.random.nextBoolean() ? SELF : TARGET, network.nowMs + lengthMs);
            network.run(lengthMs + network.random.nextInt(500));
            assertThat(detours.taken()).isEmpty();
        }
        assertThat(failures).isZero();
    }

    @RepeatedTest(SEEDS)
    void aLongQueueOnTheConnectionIsNoCut() {
        direct.queuedMs.put(TARGET, 4_000L);
        network.run(20_000);
        assertThat(failures).isZero();
    }

    @RepeatedTest(SEEDS)
    void aDeadNodeGetsNoDetourAndCostsFewPings() {
        network.dead.add(TARGET);
        network.run(60_000);
        assertThat(detours.taken()).isEmpty();
        assertThat(network.pings).isLessThan(3 * 60);
    }

    @RepeatedTest(SEEDS)
    void aNodeThatDiesBehindACutIsCalledDirectlyOnceItIsBack() {
        network.cut(SELF, TARGET);
        network.run(5_000);
        network.dead.addAll(NODES);
        network.run(10_000);
        network.cuts.clear();
        network.dead.remove(TARGET);
        network.run(1_500);
        assertThat(detours.taken()).isEmpty();
    }

    @RepeatedTest(SEEDS)
    void aLinkThatKeepsFailingSoonKeepsItsDetour() {
        for (int flap = 0; flap < 20; flap++) {
            network.cut(SELF, TARGET);
            network.run(5_000);
            network.cuts.clear();
            network.run(10_000);
        }
        assertGaps(2, 900);
    }

    @RepeatedTest(SEEDS)
    void aLinkWhoseCutsAreShortEnoughForTcpToBridgeHasNotHealed() {
        network.cut(SELF, TARGET);
        network.run(2_000);
        network.cuts.clear();
        for (int phase = 0; phase < 40; phase++) {
            probes.queuedMs.put(TARGET, phase % 2 * 600L);
            network.run(700);
            assertThat(detours.taken()).containsOnlyKeys(TARGET);
        }
    }

    @RepeatedTest(SEEDS)
    void aLongPollAloneFindsACutThatComesEarlyInIt() {
        callsTarget = false;
        network.run(1_000);
        CompletableFuture<Bytes> poll = rpc.call(TARGET, FakeNetwork.LONG_POLL, PATIENT);
        network.run(400 + network.random.nextInt(500));
        network.cut(TARGET, SELF);
        network.run(2_500);
        assertThat(poll).isCompletedExceptionally();
        assertThat(detours.taken()).containsOnlyKeys(TARGET);
    }

    @RepeatedTest(SEEDS)
    void linksThatAnswerCostNoPingAndALongPollFew() {
        assertThat(network.pings).isZero();
        callsTarget = false;
        rpc.call(TARGET, FakeNetwork.LONG_POLL, PATIENT);
        network.run(60_000);
        assertThat(network.pings).isBetween(1, 3);
    }
}

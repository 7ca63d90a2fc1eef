package dev.switchyard.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.Grid;
import dev.switchyard.routing.Run;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.RpcException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RelayTest {
    private static final Bytes RUN = Bytes.of(new byte[100]);
    private static final Verdicts JUDGED_HERE = new Verdicts(Outcome.JUDGED, 7, new byte[1]);

    private record Call(String address, List<Run> runs, List<CompletableFuture<Verdicts>> answers) {}

    private final ScheduledExecutorService loop = Loops.start("relay");
    private final Map<Integer, String> leaders = new ConcurrentHashMap<>(Map.of(0, "a:1", 1, "b:1", 2, "self:1"));
    private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    private final Relay.Host host =
            new Relay.Host("self:1", log -> leaders.get(log.value()), () -> new Grid(4), 4_000, loop);
    private final Carrier carrier = (address, runs) -> {
        var answers =
                runs.stream().map(run -> new CompletableFuture<Verdicts>()).toList();
        calls.add(new Call(address, runs, answers));
        return answers;
    };
    private final Relay relay =
            new Relay(host, (log, events) -> CompletableFuture.completedFuture(JUDGED_HERE), carrier);

    @AfterEach
    void stop() {
        loop.shutdownNow();
    }

    @Test
    void runsOfOneBeatReachTheirLeaderInOneCallAndEachGetsItsOwnAnswerUnchanged() throws Exception {
        List<Verdicts> said = List.of(
                new Verdicts(Outcome.JUDGED, 5, new byte[3], Map.of(1, "why")),
                Verdicts.split(8),
                Verdicts.of(Outcome.NO_ROOM));
        var answers = loop.submit(
                        () -> said.stream().map(each -> relay.submit(0, RUN)).toList())
                .get();
        Call call = calls.take();
        assertThat(call.address).isEqualTo("a:1");
        assertThat(call.runs).hasSize(3).containsOnly(new Run(0, RUN));
        IntStream.range(0, 3).forEach(run -> call.answers.get(run).complete(said.get(run)));
        assertThat(answers).map(CompletableFuture::join).isEqualTo(said);
        assertThat(relay.heldBytes()).isZero();
    }

    @Test
    void aRunForItsOwnLogWaitsForNoBeat() {
        assertThat(relay.submit(2, RUN)).isCompletedWithValue(JUDGED_HERE);
    }

    @Test
    void deliveriesForItsOwnLogComeTogetherLikeTheOthers() throws Exception {
        Relay deliveries = Relay.forDeliveries(host, carrier);
        var answers = loop.submit(() -> List.of(deliveries.submit(2, RUN), deliveries.submit(2, RUN)))
                .get();

        Call call = calls.take();
        call.answers.forEach(answer -> answer.complete(JUDGED_HERE));

        assertThat(call.address).isEqualTo("self:1");
        assertThat(answers).map(CompletableFuture::join).containsExactly(JUDGED_HERE, JUDGED_HERE);
    }

    @Test
    void onlyARunThatNoLeaderLookedAtIsSaidNotToBeTaken() throws InterruptedException {
        assertThat(relay.submit(3, RUN).join().outcome()).isEqualTo(Outcome.NOT_LEADER);
        assertThat(afterFailure(RpcException.Kind.UNREACHABLE)).isEqualTo(Outcome.NOT_LEADER);
        assertThat(afterFailure(RpcException.Kind.NO_REPLY)).isEqualTo(Outcome.IN_DOUBT);
        assertThat(afterFailure(RpcException.Kind.FAILED)).isEqualTo(Outcome.IN_DOUBT);
    }

    @Test
    void aRunThatAFrozenLeaderHoldsIsInDoubtOnceAnotherIsElected() throws InterruptedException {
        CompletableFuture<Verdicts> answer = relay.submit(0, RUN);
        calls.take();
        leaders.put(0, "c:1");
        assertThat(answer.join().outcome()).isEqualTo(Outcome.IN_DOUBT);
        assertThat(calls).isEmpty();
    }

    @Test
    void aLeaderThatHasStoppedLeavesRoomForTheOthers() {
        IntStream.range(0, 10).forEach(run -> assertThat(relay.submit(0, RUN)).isNotDone());
        assertThat(relay.submit(0, RUN).join().outcome()).isEqualTo(Outcome.OVERLOADED);
        assertThat(relay.submit(1, RUN)).isNotDone();
    }

    private Outcome afterFailure(RpcException.Kind kind) throws InterruptedException {
        CompletableFuture<Verdicts> answer = relay.submit(0, RUN);
        calls.take().answers.get(0).completeExceptionally(new RpcException(kind, "failed"));
        return answer.join().outcome();
    }
}

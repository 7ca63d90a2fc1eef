package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.transport.Rpc;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A client whose events cannot leave as fast as they come, in simulated time. */
class BacklogTest {
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private LogQueue queue = new LogQueue(0, RoutingPolicy.forClient(PATIENCE), new AtomicLong());
    private int nextId;

    @Test
    void singleEventsInAnOutageTakeLittleMemoryEvenAfterALargeBatch() {
        offer(4_000, 0);
        queue.intake.take(0);
        for (long nowMs = 0; nowMs < 60_000; nowMs += 250) {
            offer(1, nowMs);
        }

        long bytes = 0;
        for (Chunk chunk = queue.intake.take(60_000); chunk != null; chunk = queue.intake.take(60_000)) {
            bytes += chunk.bytes().array().length;
        }
        assertThat(bytes).isLessThan(Chunk.MAX_BYTES + 240 * 512);
    }

    @Test
    void onASlowLinkABacklogSoonWaitsInTheClientAndNotAheadOfItsOtherCalls() {
        for (int chunk = 0; chunk < 100; chunk++) {
            offer(4_000, 0);
        }
        Queue<LogQueue.Flight> link = new ArrayDeque<>();
        for (long nowMs = 0; nowMs < 60_000; nowMs += 1_000) {
            queue.advance("a:1", nowMs, link::add);
            LogQueue.Flight arrived = link.remove();
            byte[] codes = new byte[arrived.chunk.count()];
            Arrays.fill(codes, Verdict.ACCEPTED.code());
            queue.answered(arrived, new Verdicts(Verdicts.Outcome.JUDGED, 1, codes), nowMs + 1_000);
        }

        assertThat(link.size()).as("seconds of the link").isLessThan(10);
    }

    @Test
    void aGatewayThatIsCutOffGivesUpWhatIsInFlightOrWaitingButNotWhatHasJustCome() {
        AtomicLong held = new AtomicLong();
        queue = new LogQueue(0, RoutingPolicy.forGateway(PATIENCE, 1 << 30), held);
        offer(100, 0);
        queue.advance("a:1", 0, lost -> {});
        offer(100, 10);
        long olderBytes = held.get();
        offer(1, 1_000);
        long newestBytes = held.get() - olderBytes;

        queue.giveUpOnOlder(700, Setback.NO_LEADER);

        assertThat(held).hasValue(newestBytes);
    }

    @Test
    void aClientsCallMayWaitForItsLinkAsLongAsItsEventsMay() {
        List<Object> timeouts = new ArrayList<>();
        Rpc rpc = (Rpc) Proxy.newProxyInstance(
                Rpc.class.getClassLoader(), new Class<?>[] {Rpc.class}, (proxy, method, arguments) -> {
                    timeouts.add(arguments[2]);
                    return new CompletableFuture<Bytes>();
                });

        new RpcCarrier(rpc, IngestProtocol.SUBMIT, PATIENCE).carry("a:1", List.of(new Run(0, Bytes.EMPTY)));

        assertThat(timeouts).containsExactly(PATIENCE);
    }

    private void offer(int events, long nowMs) {
        Encoder run = new Encoder();
        Bytes name = Bytes.utf8("x".repeat(10));
        for (int event = 0; event < events; event++) {
            EventFormat.write(run, 0, name, name, name, Bytes.utf8("id-" + nextId++), new Amount(), Bytes.EMPTY);
        }
        queue.intake.add(
                new Split(run.bytes(), new Delivery(events, Map.of()), new Partitioner(1, 1, 1), null), 0, nowMs);
    }
}

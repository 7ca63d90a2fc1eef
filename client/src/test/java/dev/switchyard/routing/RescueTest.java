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
import dev.switchyard.protocol.Verdicts.Outcome;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.TaskLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** A client that asks for stored acks, and a log whose leader answers nothing until it is back. */
class RescueTest {
    private static final TaskLoop LOOP = new TaskLoop("router");
    private static final long LATE = 0;
    private static final long TIMELY = 1;

    private final RoutingPolicy policy = RoutingPolicy.forClient(Duration.ofHours(1));
    private final CompletableFuture<Void> logIsBack = new CompletableFuture<>();
    private final EventRouter homes = new EventRouter(
            new Partitioner(1, 1, 1),
            group -> "log:1",
            (address, runs) -> runs.stream()
                    .map(run -> logIsBack.thenApply(
                            back -> judge(run, time -> time == LATE ? Verdict.TOO_LATE : Verdict.ACCEPTED)))
                    .toList(),
            policy,
            LOOP);
    private final CompletableFuture<Void> turnedAway = new CompletableFuture<>();

    /** The first call finds no inbox. */
    private final Rpc node = new Rpc() {
        @Override
        public CompletableFuture<Bytes> call(String address, int method, Duration timeout, Bytes... body) {
            Encoder request = new Encoder();
            List.of(body).forEach(request::putRaw);
            Verdicts verdicts = turnedAway.complete(null)
                    ? Verdicts.of(Outcome.NOT_LEADER)
                    : judge(
                            Run.decode(request.bytes()).get(0),
                            time -> time == LATE ? Verdict.UNKNOWN : Verdict.STORED);
            return CompletableFuture.completedFuture(new StoreProtocol.Reply(verdicts, 0).encode());
        }

        @Override
        public void close() {}
    };

    @Test
    void whatWentToALogThatIsDownIsStoredOnceAnInboxTakesItAndLateEventsStayForTheLog() throws Exception {
        try (InboxRouter router = new InboxRouter(homes, node, policy, null, LOOP)) {
            CompletableFuture<BatchResult> beforeItKnewOfNodes = send(router, "a", TIMELY, LATE);
            router.learn(List.of(new StoreProtocol.Node("inbox:1", null)));
            CompletableFuture<BatchResult> withoutAnInbox = send(router, "b", TIMELY, TIMELY);

            BatchResult stored = withoutAnInbox.get(30, TimeUnit.SECONDS);
            assertThat(stored.count(Verdict.STORED)).isEqualTo(2);
            assertThat(stored.loggedAtS(0)).isEqualTo(77);
            assertThat(beforeItKnewOfNodes).isNotDone();

            logIsBack.complete(null);
            BatchResult mixed = beforeItKnewOfNodes.get(30, TimeUnit.SECONDS);
            assertThat(List.of(mixed.verdict(0), mixed.verdict(1))).containsExactly(Verdict.STORED, Verdict.TOO_LATE);
            synchronized (homes) {
                assertThat(homes.heldBytes()).isZero();
            }
        }
    }

    private static CompletableFuture<BatchResult> send(Router router, String tenant, long... timesNanos) {
        Encoder run = new Encoder();
        Bytes name = Bytes.utf8(tenant);
        for (int i = 0; i < timesNanos.length; i++) {
            EventFormat.write(run, timesNanos[i], name, name, name, Bytes.utf8("e" + i), new Amount(), Bytes.EMPTY);
        }
        return router.submit(run.bytes(), timesNanos.length, Map.of());
    }

    private static Verdicts judge(Run run, LongFunction<Verdict> byTime) {
        Encoder codes = new Encoder();
        for (EventReader event = new EventReader(run.events()); event.next(); ) {
            codes.putByte(byTime.apply(event.timeNanos()).code());
        }
        return new Verdicts(Outcome.JUDGED, 77, codes.bytes().copy());
    }
}

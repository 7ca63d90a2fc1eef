package dev.switchyard.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.client.BatchResult;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SendResult;
import dev.switchyard.client.Series;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.SwitchyardException;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientTest extends IngestFixture {
    @Test
    void eachEventOfAMixedBatchGetsItsOwnVerdict() throws Exception {
        EventBatch batch = new EventBatch()
                .add(UsageEvent.of("", "calls", "edge", "a", MockNodes.NOW, 1))
                .add(event(1))
                .add(UsageEvent.of("t", "calls", "edge", "b", MockNodes.NOW, new BigDecimal("1e400")))
                .add(event(1))
                .add(UsageEvent.of("t", "calls", "edge", "c", Instant.EPOCH, 1))
                .add(UsageEvent.of("t", "calls", "edge", "\uD800", MockNodes.NOW, 1));
        try (SwitchyardClient client = cluster.client().connect()) {
            BatchResult result = client.send(batch).join();
            assertThat(IntStream.range(0, 6).mapToObj(result::verdict).map(Verdict::name))
                    .containsExactly("INVALID", "ACCEPTED", "INVALID", "DUPLICATE", "TOO_LATE", "INVALID");
            assertThat(result.get(1)).isEqualTo(new SendResult(Verdict.ACCEPTED, MockNodes.NOW, false, null));
            assertThat(result.problem(0)).contains("tenant");
            assertThat(result.problem(2)).contains("38 digits");
            assertThat(result.problem(5)).contains("surrogate");
        }
    }

    @Test
    void aUuidIsOneIdentityAsTextAndAsNumbers() throws Exception {
        UUID id = new UUID(0x0123456789abcdefL, -42);
        EventBatch batch = new EventBatch()
                .add(UsageEvent.of("t", "m", "s", id.toString(), MockNodes.NOW, 1))
                .add(Series.of("t", "m", "s"), 0x0123456789abcdefL, -42, MockNodes.LOG_TIME_S * 1_000_000_000, 1, 0);
        try (SwitchyardClient client = cluster.client().connect()) {
            assertThat(client.send(batch).join().verdict(1)).isEqualTo(Verdict.DUPLICATE);
        }
    }

    @Test
    void everyEventCountsOnceWhateverTheLeaderAnswers() throws Exception {
        Random random = new Random(7);
        first.ingress = (partition, events) -> switch (random.nextInt(8)) {
            case 0 -> answer(Outcome.NOT_LEADER);
            case 1 -> answer(Outcome.OVERLOADED);
            case 2 -> first.judge(partition, events).thenCompose(lost -> answer(Outcome.IN_DOUBT));
            case 3 ->
                first.judge(partition, events).thenApply(verdicts -> {
                    verdicts.codes()[random.nextInt(verdicts.codes().length)] = Verdict.UNKNOWN.code();
                    return verdicts;
                });
            default -> first.judge(partition, events);
        };
        List<CompletableFuture<BatchResult>> results = new ArrayList<>();
        try (SwitchyardClient client = cluster.client().memoryBytes(1 << 20).connect()) {
            for (int from = 0; from < 60_000; from += 500) {
                results.add(client.send(batch(from, from + 500)));
            }
        }
        assertThat(cluster.accepted).hasSize(60_000);
        assertThat(results.stream()
                        .map(result -> result.getNow(null))
                        .flatMap(result -> IntStream.range(0, 500).mapToObj(result::get)))
                .allMatch(event -> event.verdict() == Verdict.ACCEPTED || (event.isCounted() && event.wasInDoubt()));
    }

    @Test
    void eventsHeldByADeposedLeaderGoToTheNewOneAndAreMarkedInDoubt() throws Exception {
        swallowAnswers();
        try (SwitchyardClient client = cluster.client().connect()) {
            CompletableFuture<SendResult> result = client.send(event(1));
            await(() -> !cluster.accepted.isEmpty());
            cluster.elect(1, 1, 2);
            assertThat(result.join()).isEqualTo(new SendResult(Verdict.DUPLICATE, null, true, null));
        }
    }

    @Test
    void aSlowPartitionDoesNotHoldUpTheOthersInItsRequest() throws Exception {
        CompletableFuture<Void> unstuck = new CompletableFuture<>();
        AtomicInteger stuck = new AtomicInteger();
        first.ingress = (partition, events) -> {
            CompletableFuture<Verdicts> verdicts = first.judge(partition, events);
            stuck.addAndGet(partition == 0 ? verdicts.join().codes().length : 0);
            return partition == 0 ? unstuck.thenCompose(unused -> verdicts) : verdicts;
        };
        List<CompletableFuture<SendResult>> results = new ArrayList<>();
        try (SwitchyardClient client = cluster.client().connect()) {
            for (int id = 0; id < 600; id++) {
                results.add(client.send(event(id)));
            }
            await(() -> results.stream().filter(CompletableFuture::isDone).count() + stuck.get() == 600);
            assertThat(stuck.get()).isBetween(1, 599);
            unstuck.complete(null);
        }
        assertThat(results).allMatch(result -> result.join().verdict() == Verdict.ACCEPTED);
    }

    @Test
    void aFullClientBlocksItsSenderAndClosingAnswersUnknown() throws Exception {
        swallowAnswers();
        SwitchyardClient client = cluster.client().memoryBytes(1_000).connect();
        CompletableFuture<BatchResult> held = client.send(batch(0, 100));
        CompletableFuture<SendResult> second = new CompletableFuture<>();
        Thread sender = new Thread(() -> {
            try {
                second.complete(client.send(event(100)).join());
            } catch (InterruptedException e) {
                second.completeExceptionally(e);
            }
        });
        sender.start();
        await(() -> sender.getState() == Thread.State.WAITING && cluster.accepted.size() >= 100);
        client.close(Duration.ZERO);
        assertThat(held.getNow(null).count(Verdict.UNKNOWN)).isEqualTo(100);
        assertThat(held.join().wasInDoubt(0)).isTrue();
        assertThat(second.join().verdict()).isEqualTo(Verdict.UNKNOWN);
        assertThat(cluster.accepted).hasSize(100);
    }

    @Test
    void byDefaultAStalledLogMakesTheSenderWaitAndCostsNoEvent() throws Exception {
        first.ingress = (log, events) -> log == 0 ? answer(Outcome.NOT_LEADER) : first.judge(log, events);
        CompletableFuture.delayedExecutor(8, TimeUnit.SECONDS).execute(() -> first.ingress = first::judge);

        try (SwitchyardClient client = cluster.client().memoryBytes(200_000).connect()) {
            for (int from = 0; from < 30_000; from += 500) {
                client.send(batch(from, from + 500));
            }
        }

        assertThat(cluster.accepted.size()).isEqualTo(30_000);
    }

    @Test
    void aStalledLogGivesUpItsMemorySoThatTheOthersGoOn() throws Exception {
        first.ingress = (log, events) -> log == 0 ? answer(Outcome.NOT_LEADER) : first.judge(log, events);
        List<CompletableFuture<BatchResult>> results = new ArrayList<>();
        SwitchyardClient client =
                cluster.client().memoryBytes(200_000).waitForStalledLogs(false).connect();
        for (int from = 0; from < 30_000; from += 500) {
            results.add(client.send(batch(from, from + 500)));
        }
        BatchResult shed = results.get(0).join();
        assertThat(shed.count(Verdict.ACCEPTED)).isBetween(1, 499);
        assertThat(IntStream.range(0, 500).mapToObj(shed::get))
                .allMatch(event -> event.isCounted() || event.problem().contains("stopped answering"));

        first.ingress = first::judge;
        client.close();
        assertThat(results.get(results.size() - 1).join().count(Verdict.ACCEPTED))
                .isEqualTo(500);
        assertThat(cluster.accepted)
                .hasSize(results.stream()
                        .mapToInt(result -> result.join().count(Verdict.ACCEPTED))
                        .sum());
    }

    @Test
    void aCallbackMaySendWhileMemoryIsFull() throws Exception {
        CompletableFuture<Void> ready = new CompletableFuture<>();
        first.ingress = (partition, events) -> ready.thenCompose(unused -> first.judge(partition, events));
        try (SwitchyardClient client = cluster.client().memoryBytes(1).connect()) {
            CompletableFuture<SendResult> last = client.send(event(1)).thenCompose(unused -> {
                try {
                    client.send(event(2));
                    return client.send(event(3));
                } catch (InterruptedException e) {
                    throw new AssertionError(e);
                }
            });
            ready.complete(null);
            assertThat(last.join().verdict()).isEqualTo(Verdict.ACCEPTED);
        }
    }

    @Test
    void aTokenThatMayNotIngestIsRefused() {
        assertThatThrownBy(() -> cluster.client().token(MockNodes.READER_TOKEN).connect())
                .isInstanceOf(SwitchyardException.class)
                .hasMessageContaining("refused the token");
    }

    @Test
    void aNodeThatIsOutOfTouchDoesNotBlameTheToken() {
        cluster.inTouch = false;

        assertThatThrownBy(() -> cluster.client()
                        .token("new")
                        .connectTimeout(Duration.ofSeconds(2))
                        .connect())
                .hasMessageNotContaining("refused the token");
    }

    @Test
    void aTokenRevokedWhileNoLeaderIsKnownIsNamedAsTheCause() throws Exception {
        try (SwitchyardClient client =
                cluster.client().giveUpAfter(Duration.ofSeconds(20)).connect()) {
            cluster.revoked = true;

            assertThat(client.send(event(1)).join().problem()).contains("token");
        }
    }

    @Test
    void aTokenRevokedLaterIsNamedAsTheCause() throws Exception {
        try (SwitchyardClient client = cluster.client().connect()) {
            assertThat(client.send(event(1)).join().isCounted()).isTrue();
            cluster.revoked = true;
            SendResult result = client.send(event(2)).join();
            assertThat(result.verdict()).isEqualTo(Verdict.UNKNOWN);
            assertThat(result.problem()).contains("token");
        }
    }
}

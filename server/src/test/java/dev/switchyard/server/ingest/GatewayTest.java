package dev.switchyard.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.BatchResult;
import dev.switchyard.client.api.LateEvents;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts.Outcome;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.RpcException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatewayTest extends IngestFixture {
    private static final int CALL = 79;

    @Test
    void smallRequestsThatWaitForALeaderTravelTogether() {
        cluster.elect(1, 0);
        cluster.nodes.get(0).term.set(9);
        List<CompletableFuture<BatchResult>> results = IntStream.range(0, 3_000)
                .mapToObj(id -> post(2, id, id + 1, MockNodes.NOW))
                .toList();
        cluster.elect(1, 1, 2);
        assertThat(results).allMatch(result -> result.join().verdict(0) == Verdict.ACCEPTED);
        assertThat(cluster.nodes.get(1).runs.get()).isLessThan(1_000);
    }

    @Test
    void whatADeposedLeaderDidNotLookAtGoesToItsSuccessor() {
        assertThat(post(2, 0, 100, MockNodes.NOW).join().count(Verdict.ACCEPTED))
                .isEqualTo(100);
        first.ingress = (partition, events) -> answer(Outcome.NOT_LEADER);
        CompletableFuture<BatchResult> result = post(0, 100, 200, MockNodes.NOW);
        cluster.elect(1, 1, 2);
        assertThat(result.join().count(Verdict.ACCEPTED)).isEqualTo(100);
    }

    @Test
    void whatADeposedLeaderHoldsIsUnknownAndIsNotSentAgain() throws Exception {
        swallowAnswers();
        CompletableFuture<BatchResult> result = post(2, 0, 100, MockNodes.NOW);
        await(() -> cluster.accepted.size() == 100);
        cluster.elect(1, 1, 2);
        assertThat(result.join().count(Verdict.UNKNOWN)).isEqualTo(100);
        assertThat(result.join().overloaded()).isFalse();
        assertThat(cluster.nodes.get(1).runs).hasValue(0);
        assertThat(cluster.nodes.get(2).ingest.gatewayBytes()).isZero();
    }

    @Test
    void anOverloadedPartitionIsReportedAndTheOthersAccept() {
        first.ingress =
                (partition, events) -> partition == 0 ? answer(Outcome.OVERLOADED) : first.judge(partition, events);
        BatchResult result = post(1, 0, 600, MockNodes.NOW).join();
        assertThat(result.overloaded()).isTrue();
        assertThat(result.count(Verdict.ACCEPTED))
                .isEqualTo(cluster.accepted.size())
                .isBetween(1, 599);
    }

    @Test
    void aLongPollMovesFromADeposedLeaderToTheNewOne() throws Exception {
        CountDownLatch polled = new CountDownLatch(1);
        first.peerPort.register(CALL, body -> {
            polled.countDown();
            return new CompletableFuture<>();
        });
        cluster.nodes.get(1).peerPort.register(CALL, CompletableFuture::completedFuture);
        CompletableFuture<Bytes> reply =
                cluster.nodes.get(2).caller.call(GroupId.CONTROL, CALL, Duration.ofHours(1), Bytes.of(new byte[] {7}));
        polled.await();
        cluster.elect(1, 1, 2);
        assertThat(reply.join().copy()).containsExactly(7);
    }

    @Test
    void aCallThatNoLeaderTookSaysThatItHadNoEffect() {
        cluster.nodes.forEach(MockNodes.Node::kill);
        assertThat(first.caller
                        .call(GroupId.LEDGER, CALL, Duration.ofMillis(200))
                        .handle((reply, failure) -> Failures.of(failure).kind())
                        .join())
                .isEqualTo(RpcException.Kind.UNREACHABLE);
    }

    @Test
    void lateEventsOfSeveralLeadersAreListedOnceEachPageByPage() throws InterruptedException {
        assertThat(post(2, 0, 300, Instant.EPOCH).join().count(Verdict.TOO_LATE))
                .isEqualTo(300);
        cluster.elect(1, 0, 1, 2);
        post(0, 200, 500, Instant.EPOCH).join();
        post(0, 500, 600, MockNodes.NOW).join();

        List<LateEvents.Event> listed = new ArrayList<>();
        String after = null;
        do {
            LateEvents page =
                    first.ingest.refusals().listing().late(null, after, 70).join();
            assertThat(page.missingNodes()).isEmpty();
            assertThat(page.dropped()).isZero();
            listed.addAll(page.events());
            after = page.next();
        } while (after != null);
        assertThat(listed.stream().map(event -> Integer.valueOf(event.value())).sorted())
                .isEqualTo(IntStream.range(0, 500).boxed().toList());
        assertThat(first.ingest
                        .refusals()
                        .listing()
                        .late("tenant-7", null, 70)
                        .join()
                        .events())
                .hasSize(10)
                .allMatch(event -> event.tenant().equals("tenant-7"));

        // An earlier release founded this cluster, so the node may have a list of its own.
        cluster.nodes.get(2).kill();
        assertThat(first.ingest.refusals().listing().late(null, null, 70).join().missingNodes())
                .containsExactly("node-2");
    }
}

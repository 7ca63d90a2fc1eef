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
import dev.switchyard.routing.InboxQueue.Attempt;
import dev.switchyard.routing.StoreProtocol.Node;
import dev.switchyard.routing.StoreProtocol.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InboxQueueTest {
    private static final long LOGGED_BY_S = 77;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final InboxChoice nodes = new InboxChoice("a", new SplittableRandom(1));
    private final List<Attempt> attempts = new ArrayList<>();
    private final List<Chunk> takenHome = new ArrayList<>();
    private final InboxQueue queue =
            new InboxQueue(RoutingPolicy.forClient(PATIENCE), nodes, attempts::add, takenHome::add);
    private long nowMs = 1_000;
    private String busiest = "";

    InboxQueueTest() {
        nodes.learn(cluster(30));
    }

    @Test
    void aBatchOfManyTenantsGoesWholeToOneNodeOfTheZone() {
        Delivery sent = send(2_000);

        assertThat(attempts).singleElement().matches(only -> count(only) == 2_000);
        assertThat(attempts.get(0).pick().address()).startsWith("a");
        store(attempts.get(0));
        BatchResult result = sent.done.getNow(null);
        assertThat(result.count(Verdict.STORED)).isEqualTo(2_000);
        assertThat(result.get(1_999).loggedBy()).hasToString("1970-01-01T00:01:17Z");
        assertThat(result.get(1_999).loggedAt()).isNull();
        assertThat(result.wasInDoubt(0)).isFalse();
        assertThat(queue.isIdle()).isTrue();
    }

    @Test
    void theFirstSmallSendLeavesAtOnceAndThoseBehindItTogether() {
        IntStream.range(0, 50).forEach(each -> send(1));
        pass(InboxQueue.GATHER_MS);

        assertThat(attempts).map(InboxQueueTest::count).containsExactly(1, 49);
    }

    @Test
    void whatAnInboxLeavesGoesHomeAndIsNotInDoubt() {
        Delivery sent = send(3);
        byte stored = Verdict.STORED.code();
        answer(attempts.get(0), new Verdicts(Outcome.JUDGED, 77, new byte[] {stored, 0, stored}));

        assertThat(sent.done).isNotDone();
        takenHome.get(0).settle(new byte[] {Verdict.TOO_LATE.code()}, 75);
        assertThat(IntStream.range(0, 3).mapToObj(sent::verdict))
                .containsExactly(Verdict.STORED, Verdict.TOO_LATE, Verdict.STORED);
        assertThat(sent.wasInDoubt(1)).isFalse();
    }

    @Test
    void threeNodesWithoutRoomSendAParcelHomeAndOnceAllRestNoneIsAsked() {
        for (int parcel = 0; parcel < 3; parcel++) {
            send(1_000);
            for (int next = 3 * parcel; next < attempts.size(); next++) {
                answer(attempts.get(next), Verdicts.of(Outcome.NO_ROOM));
            }
        }

        assertThat(addresses(attempts)).hasSize(6).hasSameSizeAs(attempts);
        assertThat(takenHome).hasSize(3).noneMatch(chunk -> chunk.inDoubt);
        pass(InboxChoice.REST_MS);
        send(1);
        assertThat(attempts).hasSize(7);
    }

    /** Its home may call it a duplicate of the copy that the first node stored. */
    @Test
    void anEventThatGoesHomeWhileAnInboxMayHaveItIsInDoubt() {
        send(1);
        answer(attempts.get(0), Verdicts.of(Outcome.IN_DOUBT));
        answer(attempts.get(1), new Verdicts(Outcome.JUDGED, 77, new byte[1]));
        pass(InboxQueue.GATHER_MS);
        send(1);
        pass(InboxQueue.SILENT_MS);
        answer(attempts.get(3), new Verdicts(Outcome.JUDGED, 77, new byte[1]));

        assertThat(takenHome).hasSize(2).allMatch(chunk -> chunk.inDoubt);
    }

    @Test
    void slowParcelsGoToASecondNodeAfter100MsButOnlyOneInTwenty() {
        serve(200, 10, node -> true);
        attempts.clear();
        List<Delivery> slow =
                IntStream.range(0, 40).mapToObj(each -> send(1_000)).toList();
        pass(95);
        assertThat(attempts).hasSize(40);
        pass(400);

        List<Attempt> hedges = List.copyOf(attempts.subList(40, attempts.size()));
        assertThat(hedges).hasSize(240 / 20);
        hedges.forEach(this::store);
        assertThat(slow).filteredOn(each -> each.done.isDone()).hasSameSizeAs(hedges);
        attempts.subList(0, 40).forEach(this::store);
        assertThat(slow).allMatch(each -> each.done.isDone() && each.count(Verdict.STORED) == 1_000);
        assertThat(queue.isIdle()).isTrue();
    }

    @Test
    void aFrozenNodeCostsASenderWithoutHedgesOneSecond() {
        Delivery sent = send(1);
        pass(InboxQueue.SILENT_MS - InboxQueue.GATHER_MS);
        assertThat(attempts).hasSize(1);
        pass(InboxQueue.GATHER_MS);

        assertThat(addresses(attempts)).hasSize(2);
        store(attempts.get(1));
        assertThat(sent.done).isDone();
    }

    @Test
    void afterItsPatienceAnEventIsUnknownAndInDoubt() {
        Delivery sent = send(1);
        pass(PATIENCE.toMillis());

        assertThat(sent.done.getNow(null).get(0).verdict()).isEqualTo(Verdict.UNKNOWN);
        assertThat(sent.wasInDoubt(0)).isTrue();
        assertThat(attempts).hasSize(3);
        assertThat(queue.isIdle()).isTrue();
    }

    @Test
    void aClientUsesFewNodesUntilItsRateNeedsMore() {
        assertThat(serve(300, 10, node -> true)).hasSize(InboxChoice.LEAST_NODES);
        assertThat(serve(600, 2_000, node -> true)).hasSize(10).allMatch(node -> node.startsWith("a"));
    }

    @Test
    void aNodeWhoseCoresAreFullIsSpared() {
        busiest = serve(300, 10, node -> true).iterator().next();
        serve(2_000, 10, node -> true);
        serve(400, 10, node -> true);

        assertThat(attempts)
                .filteredOn(attempt -> attempt.pick().address().equals(busiest))
                .hasSizeLessThan(20);
    }

    @Test
    void nodesThatStayUselessAreReplaced() {
        Set<String> first = serve(300, 10, node -> true);
        serve((int) (2 * InboxChoice.REPLACE_AFTER_MS / InboxQueue.GATHER_MS), 10, node -> !first.contains(node));

        assertThat(serve(300, 10, node -> true))
                .hasSize(InboxChoice.LEAST_NODES)
                .allMatch(node -> node.startsWith("a"))
                .doesNotContainAnyElementsOf(first);
    }

    /** Sends a parcel at each beat, and returns the nodes that were asked. */
    private Set<String> serve(int parcels, int events, Predicate<String> hasRoom) {
        attempts.clear();
        for (int parcel = 0, next = 0; parcel < parcels; parcel++) {
            send(events);
            for (; next < attempts.size(); next++) {
                Attempt attempt = attempts.get(next);
                if (hasRoom.test(attempt.pick().address())) {
                    store(attempt);
                } else {
                    answer(attempt, Verdicts.of(Outcome.NO_ROOM));
                }
            }
            pass(InboxQueue.GATHER_MS);
        }
        return addresses(attempts);
    }

    private void pass(long ms) {
        for (long endMs = nowMs + ms; nowMs < endMs; ) {
            nowMs += InboxQueue.GATHER_MS;
            queue.advance(nowMs);
        }
    }

    private Delivery send(int events) {
        Encoder run = new Encoder();
        for (int event = 0; event < events; event++) {
            Bytes name = Bytes.utf8("name-" + event);
            EventFormat.write(run, 0, name, name, name, name, new Amount(), Bytes.EMPTY);
        }
        Delivery delivery = new Delivery(events, Map.of());
        queue.add(new Split(run.bytes(), delivery, new Partitioner(1, 1, 1), null), nowMs);
        return delivery;
    }

    private void store(Attempt attempt) {
        byte[] codes = new byte[count(attempt)];
        Arrays.fill(codes, Verdict.STORED.code());
        answer(attempt, new Verdicts(Outcome.JUDGED, LOGGED_BY_S, codes));
    }

    private void answer(Attempt attempt, Verdicts verdicts) {
        Reply sent = new Reply(verdicts, attempt.pick().address().equals(busiest) ? 100 : 50);
        queue.answered(attempt, Reply.decode(sent.encode()), nowMs);
    }

    private static int count(Attempt attempt) {
        int count = 0;
        for (EventReader events = new EventReader(attempt.run().events()); events.next(); ) {
            count++;
        }
        return count;
    }

    private static Set<String> addresses(List<Attempt> some) {
        Set<String> addresses = new TreeSet<>();
        some.forEach(attempt -> addresses.add(attempt.pick().address()));
        return addresses;
    }

    private static List<Node> cluster(int size) {
        return IntStream.range(0, size)
                .mapToObj(node -> {
                    String zone = List.of("a", "b", "c").get(node % 3);
                    return new Node(zone + node + ":1", zone);
                })
                .toList();
    }
}

package dev.switchyard.choice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeChoiceTest {
    private static final long MS = 1_000_000;
    private static final int NODES = 12;

    private record Reply(NodeChoice.Attempt attempt, long logsMs, long atMs) {}

    private interface Delay {
        long ms(int node, long nowMs);
    }

    private final PriorityQueue<Reply> replies = new PriorityQueue<>(Comparator.comparingLong(Reply::atMs));
    private NodeChoice choice = choice(node -> true);
    /** {@link System#nanoTime} may be negative. */
    private long nowMs = -1_000_000;

    @Test
    void equalNodesGetEqualShares() {
        assertThat(IntStream.of(send(20, (node, atMs) -> 2, (node, atMs) -> 30)))
                .allSatisfy(count -> assertThat(count).isBetween(1_500, 1_850));
    }

    @Test
    void aNodeThatStuttersGetsLittleAndHasItsShareBackOnceItIsWell() {
        Delay stutter = (node, atMs) -> 2 + (node == 0 ? Math.max(0, 200 - Math.floorMod(atMs, 1000)) : 0);
        assertThat(send(60, stutter, (node, atMs) -> 30)[0]).isLessThan(60_000 / NODES / 5);

        send(20, (node, atMs) -> 2, (node, atMs) -> 30);
        assertThat(send(20, (node, atMs) -> 2, (node, atMs) -> 30)[0]).isGreaterThan(1_500);
    }

    @Test
    void quickRepliesDoNotExcuseARecentStall() {
        choice.answered(choice.begin(0, 0), new AckTiming(), 200 * MS);
        for (long atMs = 200; atMs < 900; atMs += 10) {
            choice.answered(choice.begin(0, atMs * MS), new AckTiming(), (atMs + 1) * MS);
        }
        assertThat(IntStream.range(0, 200).map(request -> choice.choose(900 * MS)))
                .doesNotContain(0);
    }

    @Test
    void aNodeThatFreezesIsLeftBeforeItHasAnswered() {
        choice = new NodeChoice(2, node -> true, new SplittableRandom(1));
        choice.begin(0, 0);
        IntStream.range(0, 5).forEach(request -> choice.begin(1, 900 * MS));
        assertThat(IntStream.range(0, 20).map(request -> choice.choose(901 * MS)))
                .containsOnly(1);
    }

    @Test
    void aNodeThatRefusesAtOnceAttractsNothing() {
        choice.failed(choice.begin(0, 0), MS);
        assertThat(IntStream.range(0, 200).map(request -> choice.choose(2 * MS)))
                .doesNotContain(0);
    }

    @Test
    void aNodeIsNotBlamedForALogThatItsRequestWaitedFor() {
        Delay oneStall = (node, atMs) -> node == 0 && atMs < -999_950 ? 300 : 30;
        assertThat(send(5, (node, atMs) -> 2, oneStall)[0]).isGreaterThan(5_000 / NODES * 3 / 4);
    }

    @Test
    void aSenderStaysInItsZoneUntilThatIsClearlySlower() {
        choice = choice(node -> node < 4);
        int[] aLittleSlower = send(10, (node, atMs) -> node < 4 ? 12 : 2, (node, atMs) -> 30);
        assertThat(IntStream.of(aLittleSlower).limit(4).sum()).isEqualTo(10_000);

        int[] muchSlower = send(30, (node, atMs) -> node < 4 ? 150 : 2, (node, atMs) -> 30);
        assertThat(IntStream.of(muchSlower).limit(4).sum()).isLessThan(30_000 / 10);
    }

    @Test
    void oneRequestInTwentyIsHedgedAndNeverToItsFirstNode() {
        choice = choice(node -> node == 0);
        int hedges = 0;
        for (int request = 1; request <= 1_000; request++) {
            int first = choice.choose(0);
            int second = choice.hedge(first, 0);
            assertThat(second).isNotEqualTo(first);
            hedges += second == NodeChoice.NONE ? 0 : 1;
            assertThat(hedges).isEqualTo(request / 20);
        }
    }

    @Test
    void aLoneNodeGetsEverythingOnce() {
        choice = new NodeChoice(1, node -> false, new SplittableRandom(1));
        assertThat(IntStream.range(0, 50).map(request -> choice.choose(0))).containsOnly(0);
        assertThat(choice.hedge(0, 0)).isEqualTo(NodeChoice.NONE);
    }

    @Test
    void hedgesWaitAHundredMillisecondsOrAsLongAsIsUsual() {
        send(5, (node, atMs) -> 2, (node, atMs) -> 10);
        assertThat(choice.hedgeAfterNs()).isEqualTo(100 * MS);

        send(5, (node, atMs) -> 2, (node, atMs) -> 100 + Math.floorMod(atMs * 37, 200));
        assertThat(choice.hedgeAfterNs()).isBetween(250 * MS, 330 * MS);
    }

    private static NodeChoice choice(IntPredicate isNear) {
        return new NodeChoice(NODES, isNear, new SplittableRandom(1));
    }

    /** Sends a request each millisecond, and returns how many each node got. */
    private int[] send(int seconds, Delay own, Delay logs) {
        int[] counts = new int[NODES];
        for (long endMs = nowMs + 1000L * seconds; nowMs < endMs; nowMs++) {
            while (!replies.isEmpty() && replies.element().atMs <= nowMs) {
                Reply reply = replies.remove();
                choice.answered(reply.attempt, new AckTiming().add(Phase.COMMIT, 1000 * reply.logsMs), nowMs * MS);
            }
            int node = choice.choose(nowMs * MS);
            long logsMs = logs.ms(node, nowMs);
            replies.add(new Reply(choice.begin(node, nowMs * MS), logsMs, nowMs + own.ms(node, nowMs) + logsMs));
            counts[node]++;
        }
        return counts;
    }
}

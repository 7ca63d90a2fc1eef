package dev.switchyard.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MovedNodesTest {
    private static final Member A = at("a", "one");
    private static final Member B = at("b", "two");
    private static final Member C = at("c", "three");
    private static final Member NEW_B = at("b", "five");
    private static final Member NEW_C = at("c", "six");

    private final Map<Member, MovedNodes> running = new HashMap<>();
    private List<Member> roster = List.of(A, B, C);
    private boolean hasLeader;
    private long nowMs;

    @Test
    void twoNodesThatHaveMovedFindEachOtherThroughAThird() {
        MovedNodes a = start(A);
        MovedNodes b = start(NEW_B);
        MovedNodes c = start(NEW_C);
        pass(3_000);

        for (MovedNodes node : List.of(a, b, c)) {
            assertThat(roster.stream().map(node::addressOf))
                    .containsExactly(A.peerAddress(), NEW_B.peerAddress(), NEW_C.peerAddress());
        }
    }

    @Test
    void aNodeIsFoundThroughASeedAlthoughAnotherHasItsOldAddress() {
        Member newA = at("a", C.host());
        MovedNodes a = start(newA);
        MovedNodes c = start(NEW_C, newA.peerAddress());
        pass(3_000);

        assertThat(a.addressOf(C)).isEqualTo(NEW_C.peerAddress());
        assertThat(c.addressOf(A)).isEqualTo(newA.peerAddress());
    }

    @Test
    void aNameIsNotTakenFromTheProcessAtTheRostersAddress() {
        MovedNodes a = start(A);
        start(NEW_C);
        pass(1_000);
        start(C);
        pass(1_000);

        assertThat(a.addressOf(C)).isEqualTo(C.peerAddress());
    }

    @Test
    void aLeaderStopsNewMovesButNotThoseThatElectedIt() {
        MovedNodes a = start(A);
        start(NEW_C);
        pass(1_000);
        hasLeader = true;
        start(NEW_B);
        pass(2 * MovedNodes.BELIEVED_MS);

        assertThat(running.get(NEW_B).isAccepted()).isFalse();
        assertThat(running.get(NEW_C).isAccepted()).isTrue();
        assertThat(a.addressOf(B)).isEqualTo(B.peerAddress());
        assertThat(a.addressOf(C)).isEqualTo(NEW_C.peerAddress());
    }

    @Test
    void aMoveEndsWithAChangeOfTheRosterOrWithSilence() {
        MovedNodes a = start(A);
        start(NEW_B);
        start(NEW_C);
        pass(1_000);

        Member successor = at("b", "seven");
        roster = List.of(A, successor, C);
        assertThat(a.addressOf(successor)).isEqualTo(successor.peerAddress());

        running.remove(NEW_C);
        pass(MovedNodes.BELIEVED_MS);
        assertThat(a.addressOf(C)).isEqualTo(C.peerAddress());
    }

    private void pass(long ms) {
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs += MovedNodes.ANNOUNCE_EVERY_MS) {
            running.values().forEach(MovedNodes::announce);
        }
    }

    private MovedNodes start(Member self, String... seeds) {
        var node = new MovedNodes(self, List.of(seeds), new Peers(), () -> roster, () -> hasLeader, () -> nowMs);
        running.put(self, node);
        return node;
    }

    private static Member at(String name, String host) {
        return new Member(name, host, 7400, null);
    }

    private final class Peers implements Rpc {
        @Override
        public CompletableFuture<Bytes> call(String address, int method, Duration timeout, Bytes... body) {
            return running.keySet().stream()
                    .filter(member -> member.peerAddress().equals(address))
                    .findAny()
                    .map(member -> method == Methods.MOVED
                            ? running.get(member).serve(body[0])
                            : CompletableFuture.completedFuture(
                                    Methods.pack(new Heartbeat(member, 0, null, 0, List.of(), List.of()))))
                    .orElse(CompletableFuture.failedFuture(new RpcException(RpcException.Kind.UNREACHABLE, "down")));
        }

        @Override
        public void close() {}
    }
}

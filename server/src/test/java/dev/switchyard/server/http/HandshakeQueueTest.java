package dev.switchyard.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
    private static final int RUSH = 3000;

    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final List<Integer> begun = new ArrayList<>();
    private final List<Integer> closed = new ArrayList<>();
    private long nowNs;
    private final HandshakeQueue lobby = new HandshakeQueue(turns::add, () -> nowNs);

    @Test
    void aConnectionBehindARushBeginsInTheNextTurnAndTheRestFollow() {
        IntStream.rangeClosed(0, RUSH).forEach(this::enter);
        assertThat(begun).hasSize(HandshakeQueue.PER_TURN);
        turns.remove().run();
        assertThat(begun).hasSize(2 * HandshakeQueue.PER_TURN).contains(RUSH);
        while (!turns.isEmpty()) {
            turns.remove().run();
        }
        assertThat(begun).hasSize(RUSH + 1).doesNotHaveDuplicates();
        assertThat(closed).isEmpty();
    }

    @Test
    void thoseThatWaitedTooLongAreClosedWithoutAHandshake() {
        IntStream.range(0, RUSH).forEach(this::enter);
        nowNs += HandshakeQueue.MAX_WAIT_NS + 1;
        enter(RUSH);
        turns.remove().run();
        assertThat(begun).hasSize(HandshakeQueue.PER_TURN + 1).endsWith(RUSH);
        assertThat(closed).hasSize(RUSH - HandshakeQueue.PER_TURN).doesNotContainAnyElementsOf(begun);
    }

    private void enter(int guest) {
        lobby.enter(() -> begun.add(guest), () -> closed.add(guest));
    }
}

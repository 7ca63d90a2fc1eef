package dev.switchyard.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private final Backlog backlog = new Backlog();
    private final Queue<Runnable> endOfTurn = new ArrayDeque<>();

    @Test
    void theRestOfALongTurnIsShedAndTheNextTurnIsServed() {
        assertThat(admitted(1000, 0)).isEqualTo(1000);
        assertThat(admitted(1000, Backlog.MAX_TURN_NS)).isZero();
        endOfTurn.remove().run();
        assertThat(admitted(1000, 2 * Backlog.MAX_TURN_NS)).isEqualTo(1000);
    }

    @Test
    void aPauseAmongAFewRequestsShedsNone() {
        assertThat(admitted(1, 0) + admitted(10, 100 * Backlog.MAX_TURN_NS)).isEqualTo(11);
    }

    @Test
    void sendersAreToldToStayAwayLongerTheFurtherBehindTheNodeIs() {
        assertThat(LongStream.of(1, 2, 1000)
                        .mapToObj(turns -> Backlog.refusal(turns * Backlog.MAX_TURN_NS)
                                .response()
                                .headers()
                                .get("Retry-After")))
                .containsExactly("1", "3", "10");
    }

    private long admitted(int requests, long nowNs) {
        return IntStream.range(0, requests)
                .filter(unused -> backlog.admits(endOfTurn::add, nowNs))
                .count();
    }
}

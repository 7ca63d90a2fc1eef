package dev.switchyard.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final long STEP_NS = 1_000_000;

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

    /** Expected to fail: see the README's known issues. */
    @Test
    void aThreadWith3000SendersSpendsMostOfItsTimeOnRequestsThatItTakes() {
        double share = shareOfATurnNotSpentOnRefusals(3000);
        assertThatThrownBy(() -> assertThat(share).isGreaterThan(0.5)).isInstanceOf(AssertionError.class);
    }

    @Test
    void aThreadWith80SendersSpendsMostOfItsTimeOnRequestsThatItTakes() {
        assertThat(shareOfATurnNotSpentOnRefusals(80)).isGreaterThan(0.5);
    }

    /** Each body takes a millisecond to read and decrypt, even if it is refused, and another to decode. */
    private double shareOfATurnNotSpentOnRefusals(int senders) {
        long nowNs = 0;
        long refusingNs = 0;
        for (int sender = 0; sender < senders; sender++) {
            if (backlog.admits(endOfTurn::add, nowNs)) {
                nowNs += 2 * STEP_NS;
            } else {
                nowNs += STEP_NS;
                refusingNs += STEP_NS;
            }
        }
        return 1 - (double) refusingNs / nowNs;
    }

    private long admitted(int requests, long nowNs) {
        return IntStream.range(0, requests)
                .filter(unused -> backlog.admits(endOfTurn::add, nowNs))
                .count();
    }
}

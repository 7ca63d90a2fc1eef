package dev.switchyard.server.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.server.inbox.InboxChoice.Attempt;
import dev.switchyard.server.inbox.InboxChoice.Ending;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

class InboxChoiceTest {
    private static final String OWN = "own";

    private final InboxChoice choice = new InboxChoice(() -> List.of("a", "b", "c", "d"), new Random(1));
    private long nowMs;

    @Test
    void aNodeKeepsToItsOwnInboxThroughHiccups() {
        for (int i = 0; i < 20; i++) {
            assertThat(send(10, way -> 10)).containsOnly(OWN);
            assertThat(send(1, way -> 250)).containsOnly(OWN);
        }
    }

    @Test
    void itLeavesOneThatIsSlowAndComesBackOnceItIsNot() {
        send(5, way -> 400);

        assertThat(send(200, way -> way.equals(OWN) ? 400 : 10))
                .filteredOn(OWN::equals)
                .hasSizeLessThan(50);
        send(500, way -> 10);
        assertThat(send(100, way -> 10)).containsOnly(OWN);
    }

    @Test
    void itLeavesOneThatIsStuckBeforeAnyAnswerSaysSo() {
        var unused = choice.first(nowMs);

        assertThat(choice.first(nowMs + 50).way.address).isNull();
        assertThat(choice.first(nowMs + 150).way.address).isNotNull();
    }

    @Test
    void whereAllAreAsSlowItMostlyStays() {
        List<Attempt> open = new ArrayList<>();
        int left = 0;
        for (; nowMs < 60_000; nowMs += 10) {
            open.add(choice.first(nowMs));
            if (open.size() > 30) {
                Attempt oldest = open.remove(0);
                choice.ended(oldest, Ending.TAKEN, nowMs);
                left += nowMs > 10_000 && oldest.way.address != null ? 1 : 0;
            }
        }

        assertThat(left).isLessThan(250);
    }

    @Test
    void withoutAnInboxItFindsTheOneNeighbourThatHasOne() {
        Function<String, Ending> endings = way -> switch (way) {
            case "d" -> Ending.TAKEN;
            case "a" -> Ending.NO_ANSWER;
            default -> Ending.UNABLE;
        };
        int missed = 0;
        for (; nowMs < 120_000; nowMs += 10) {
            missed += storesElsewhere(endings) || nowMs < 60_000 ? 0 : 1;
        }

        assertThat(missed).isZero();
    }

    @Test
    void neighboursThatHaveNoInboxAreSeldomAsked() {
        List<String> asked = new ArrayList<>();
        for (; nowMs < 5000; nowMs++) {
            var unused = storesElsewhere(way -> {
                asked.add(way);
                return Ending.UNABLE;
            });
        }

        assertThat(asked).hasSize(20);
    }

    private boolean storesElsewhere(Function<String, Ending> endings) {
        List<InboxChoice.Way> tried = new ArrayList<>();
        for (Attempt next = choice.next(tried, false, nowMs); next != null; next = choice.next(tried, false, nowMs)) {
            Ending ending = endings.apply(Objects.requireNonNull(next.way.address));
            choice.ended(next, ending, nowMs);
            if (ending == Ending.TAKEN) {
                return true;
            }
            tried.add(next.way);
        }
        return false;
    }

    /** One request after another. Returns where they went. */
    private List<String> send(int requests, ToLongFunction<String> takesMs) {
        List<String> ways = new ArrayList<>();
        for (int i = 0; i < requests; i++) {
            Attempt attempt = choice.first(nowMs);
            ways.add(Objects.requireNonNullElse(attempt.way.address, OWN));
            nowMs += takesMs.applyAsLong(ways.get(i));
            choice.ended(attempt, Ending.TAKEN, nowMs);
        }
        return ways;
    }
}

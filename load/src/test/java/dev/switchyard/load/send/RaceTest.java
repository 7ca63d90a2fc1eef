package dev.switchyard.load.send;

import static dev.switchyard.protocol.Verdict.ACCEPTED;
import static dev.switchyard.protocol.Verdict.DUPLICATE;
import static dev.switchyard.protocol.Verdict.TOO_EARLY;
import static dev.switchyard.protocol.Verdict.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.load.generate.Batch;
import dev.switchyard.protocol.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RaceTest {
    private final Batch batch = ofFour();
    private final AtomicInteger done = new AtomicInteger();
    private final List<String> problems = new ArrayList<>();
    private final Race race = new Race(batch, done::incrementAndGet, problems::add);

    @Test
    void eachEventCountsOnceAtTheTimeOfTheCopyThatWonItAndTheAckIsTheQuickerOnes() {
        Batch copy = race.second();
        end(copy, 7, ACCEPTED, DUPLICATE, ACCEPTED, DUPLICATE);
        assertThat(done).hasValue(0);
        end(batch, 9, DUPLICATE, ACCEPTED, TOO_EARLY, DUPLICATE);

        assertThat(done).hasValue(1);
        assertThat(batch.loggedAtS).startsWith(7, 9, 7);
        assertThat(batch.ackedNs).isEqualTo(7);
        assertThat(IntStream.range(0, 4).mapToObj(batch::counts)).containsExactly(true, true, true, false);
        assertThat(problems).isEmpty();
    }

    @Test
    void anEventThatBothAcceptedIsAViolation() {
        end(race.second(), 7, ACCEPTED, ACCEPTED, ACCEPTED, ACCEPTED);
        end(batch, 9, DUPLICATE, ACCEPTED, DUPLICATE, DUPLICATE);
        assertThat(problems).hasSize(1);
    }

    @Test
    void aCopyThatGotNoAnswerMayHaveWon() {
        Batch copy = race.second();
        end(batch, 7, ACCEPTED, DUPLICATE, TOO_EARLY, ACCEPTED);
        end(copy, 9, UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN);

        assertThat(batch.counts(1)).isTrue();
        assertThat(batch.verdict(2)).isEqualTo(UNKNOWN);
    }

    @Test
    void aBatchThatIsAnsweredGetsNoCopy() {
        end(batch, 7, ACCEPTED, ACCEPTED, ACCEPTED, ACCEPTED);
        assertThat(race.second()).isNull();
        assertThat(done).hasValue(1);
    }

    private void end(Batch which, long at, Verdict... verdicts) {
        for (int event = 0; event < verdicts.length; event++) {
            which.answer(event, verdicts[event], verdicts[event] == ACCEPTED ? at : 0);
            which.inDoubt[event] = verdicts[event] == UNKNOWN;
        }
        which.ackedNs = at;
        race.ended();
    }

    private static Batch ofFour() {
        Batch four = new Batch(4);
        four.size = 4;
        return four;
    }
}

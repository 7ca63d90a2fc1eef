package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AnswersTest {
    @Test
    void everyOutcomeCrossesTheWire() {
        for (Verdicts.Outcome outcome : Verdicts.Outcome.values()) {
            Answers sent = new Answers(List.of(Optional.of(new Verdicts(outcome, 12, new byte[0]))), 0, true);
            Verdicts heard = Answers.decode(sent.encode()).verdicts().get(0).orElseThrow();
            assertThat(heard.outcome()).isEqualTo(outcome);
            assertThat(heard.logs()).isEqualTo(12);
        }
    }

    @Test
    void anEventThatMayHaveCountedKeepsItsFlagOnTheWire() {
        byte[] codes = {Verdict.TOO_LATE.code(), Verdict.MAY_HAVE_COUNTED};
        Answers sent = new Answers(List.of(Optional.of(new Verdicts(Verdicts.Outcome.JUDGED, 7, codes))), 0, true);

        Verdicts received = Answers.decode(sent.encode()).verdicts().get(0).orElseThrow();

        assertThat(received.get(1)).isEqualTo(Verdict.TOO_LATE);
        assertThat(received.mayHaveCounted(0)).isFalse();
        assertThat(received.mayHaveCounted(1)).isTrue();
    }
}

package dev.switchyard.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class UnansweredTest {
    @Test
    void aDrainWaitsForTheRunsThatWereTakenAndTakesNoMoreUntilItReopens() {
        List<Outcome> answers = new ArrayList<>();
        Consumer<Verdicts> sender = verdicts -> answers.add(verdicts.outcome());
        Unanswered unanswered = new Unanswered();
        Consumer<Verdicts> taken = unanswered.admit(sender);

        CompletableFuture<Void> drained = unanswered.drain();
        assertThat(unanswered.admit(sender)).isNull();
        assertThat(drained).isNotDone();
        taken.accept(Verdicts.of(Outcome.JUDGED));
        assertThat(drained).isDone();
        assertThat(answers).containsExactly(Outcome.NOT_LEADER, Outcome.JUDGED);

        unanswered.reopen();
        assertThat(unanswered.admit(sender)).isNotNull();
    }
}

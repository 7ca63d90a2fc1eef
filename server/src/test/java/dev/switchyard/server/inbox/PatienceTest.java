package dev.switchyard.server.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PatienceTest {
    private static final Verdicts JUDGED = new Verdicts(Outcome.JUDGED, 7, new byte[1]);

    private final Queue<Runnable> looks = new ArrayDeque<>();
    private final Patience patience = new Patience(looks::add);
    private final List<CompletableFuture<Verdicts>> answers =
            Stream.generate(CompletableFuture<Verdicts>::new).limit(4).toList();

    @Test
    void aSlowHomeIsAwaitedForAsLongAsItAnswersInTurn() {
        var heard = answers.stream().map(answer -> patience.await(0, answer)).toList();

        for (CompletableFuture<Verdicts> answer : answers) {
            look(Patience.QUIET_LOOKS - 1);
            answer.complete(JUDGED);
        }
        look(1);

        assertThat(heard).map(CompletableFuture::join).containsOnly(JUDGED);
        assertThat(looks).isEmpty();
    }

    @Test
    void aRunThatOthersOvertakeIsInDoubtAsSoonAsEver() {
        var otherHome = patience.await(1, answers.get(0));
        var stuck = patience.await(0, answers.get(1));
        var later = patience.await(0, answers.get(2));

        look(Patience.QUIET_LOOKS - 1);
        answers.get(0).complete(JUDGED);
        answers.get(2).complete(JUDGED);
        assertThat(stuck).isNotDone();
        look(1);

        assertThat(stuck.getNow(JUDGED).outcome()).isEqualTo(Outcome.IN_DOUBT);
        assertThat(List.of(otherHome, later)).map(CompletableFuture::join).containsOnly(JUDGED);
    }

    @Test
    void aFailedCallIsInDoubtAndExcusesNoOther() {
        var heard = answers.stream().map(answer -> patience.await(0, answer)).toList();

        look(Patience.QUIET_LOOKS - 1);
        answers.get(0).completeExceptionally(new IllegalStateException());
        look(1);

        assertThat(heard).map(each -> each.getNow(JUDGED).outcome()).containsOnly(Outcome.IN_DOUBT);
    }

    private void look(int times) {
        for (int look = 0; look < times; look++) {
            looks.remove().run();
        }
    }
}

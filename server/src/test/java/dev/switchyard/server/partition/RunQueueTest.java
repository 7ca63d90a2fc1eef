package dev.switchyard.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

class RunQueueTest {
    private final Deque<Runnable> loop = new ArrayDeque<>();
    private final StringBuilder done = new StringBuilder();
    private final RunQueue runs = new RunQueue(loop::add, () -> done.append('|'));

    @Test
    void aCommitOvertakesABacklogWhichIsCutNowAndThen() {
        for (int run = 0; run < 20; run++) {
            arrive(() -> done.append('r'));
        }
        loop.add(() -> done.append('C'));
        assertThat(runLoop()).isEqualTo("C" + "r".repeat(16) + "|rrrr|");
    }

    @Test
    void aRunThatArrivesWhileAnotherIsJudgedSharesItsEntry() {
        arrive(() -> arrive(() -> done.append('r')));
        assertThat(runLoop()).isEqualTo("r|");
        arrive(() -> done.append('s'));
        assertThat(runLoop()).isEqualTo("r|s|");
    }

    private void arrive(Runnable judging) {
        loop.add(() -> runs.add(judging));
    }

    private String runLoop() {
        while (!loop.isEmpty()) {
            loop.remove().run();
        }
        return done.toString();
    }
}

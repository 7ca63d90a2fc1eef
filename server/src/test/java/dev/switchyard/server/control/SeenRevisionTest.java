package dev.switchyard.server.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SeenRevisionTest {
    private long nowMs;
    private long own = 5;
    private final SeenRevision seen = new SeenRevision(() -> nowMs, () -> own);

    private void run(long ms) {
        for (long endMs = nowMs + ms; nowMs < endMs; seen.look()) {
            nowMs += SeenRevision.LOOK_EVERY_MS;
        }
    }

    @Test
    void aCommandFollowsOneThatTheNodeHasYetToHearOf() {
        run(500);
        assertThat(seen.date(completedFuture(6L))).isCompletedWithValue(6L);
    }

    @Test
    void aRequestThatIsReadAfterAPauseDatesFromBeforeItThoughTheNodeHasCaughtUp() {
        run(500);
        nowMs += 30_000;
        own = 9;
        run(300);
        assertThat(seen.date(completedFuture(9L))).isCompletedWithValue(5L);

        run(2000);
        assertThat(seen.date(completedFuture(9L))).isCompletedWithValue(9L);
    }

    @Test
    void aLeadersLateAnswerDoesNotDateIt() {
        CompletableFuture<Long> leaders = new CompletableFuture<>();
        CompletableFuture<Long> dated = seen.date(leaders);
        own = 9;
        run(1500);
        leaders.complete(9L);
        assertThat(dated).isCompletedWithValue(5L);
    }
}

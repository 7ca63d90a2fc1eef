package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.StaleBackfills;
import dev.switchyard.core.adjustment.Unfinished;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogForMendingTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 1, 1, 1, 1);
    private static final Window WINDOW = new Window(60, 1_800_000_000);
    private static final Map<String, BucketSet> V1 = Map.of("v1", BucketSet.ALL);

    private final Queue<CompletableFuture<RemoteAdjustments.Cut>> questions = new ArrayDeque<>();
    private long nowMs;
    private final LogForMending log = new LogForMending(this::ask, () -> nowMs);
    private Timeline timeline = Timeline.EMPTY.withEpoch(V1, Map.of(), SETTINGS).withTick(WINDOW.startS() + 5);

    @Test
    void theLogStaysFromARecomputesStartUntilItsBackfillsAreRestated() {
        assertThat(neededAfterS()).isEqualTo(Long.MAX_VALUE);
        LedgerOrder hold =
                LedgerOrder.hold("v1", timeline.timeS(), "v1-b1", null, 0L, new LedgerOrder.Reach(0, 0, true, 0, null));
        timeline = timeline.withEpoch(V1, Map.of(), null, hold, SETTINGS);
        assertThat(neededAfterS()).isZero();
        timeline = timeline.withEpoch(V1, Map.of(), null, hold.replacement(timeline.timeS(), Map.of()), SETTINGS);
        assertThat(neededAfterS()).isZero();

        answer(2, List.of());
        assertThat(neededAfterS()).as("the ledger has not had the recompute").isZero();
        answer(3, List.of(new StaleBackfills.Stale(3, WINDOW, BucketSet.ALL, "v1", "v1-b1", null)));
        assertThat(neededAfterS()).isEqualTo(WINDOW.startS() - 1);
        answer(3, List.of());
        assertThat(neededAfterS()).isEqualTo(Long.MAX_VALUE);
        assertThat(questions).isEmpty();
    }

    private long neededAfterS() {
        nowMs += 1_000;
        return log.neededAfterS(timeline, SETTINGS);
    }

    private CompletableFuture<RemoteAdjustments.Cut> ask() {
        questions.add(new CompletableFuture<>());
        return questions.element();
    }

    private void answer(long epoch, List<StaleBackfills.Stale> stale) {
        questions
                .remove()
                .complete(new RemoteAdjustments.Cut(
                        0,
                        List.of(),
                        List.of(),
                        Map.of(),
                        List.of(),
                        epoch,
                        new Unfinished(List.of(), stale),
                        List.of(),
                        List.of(),
                        0));
    }
}

package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Recompute;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogForMendingTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 1, 1, 1, 1);
    private static final Window WINDOW = new Window(60, 1_800_000_000);
    private static final Map<String, BucketSet> V1 = Map.of("v1", BucketSet.ALL);

    private final Queue<CompletableFuture<LedgerSummary>> questions = new ArrayDeque<>();
    private long nowMs;
    private long candidateSealedS;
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
        answer(3, List.of(Order.ofRecompute(WINDOW, BucketSet.ALL, new Recompute(3, "v1", "v1-b1", null))));
        assertThat(neededAfterS()).isEqualTo(WINDOW.startS() - 1);
        answer(3, List.of());
        assertThat(neededAfterS()).isEqualTo(Long.MAX_VALUE);
        assertThat(questions).isEmpty();
    }

    @Test
    void theLogStaysFromAGuardsOldestUnsealedWindowHoweverLateItSeals() {
        Window first = new Window(60, WINDOW.endS());
        Window last = new Window(60, first.endS());
        GuardTerms guard = new GuardTerms(2, "v2", "v1", 0, List.of("m"));
        timeline = timeline.withEpoch(Map.of("v2", BucketSet.ALL), Map.of(), guard, null, SETTINGS);
        assertThat(neededAfterS()).isEqualTo(first.startS() - 1);

        LongStream.rangeClosed(timeline.timeS(), last.startS() + 5)
                .forEach(tickS -> timeline = timeline.withTick(tickS));
        sealThrough(SETTINGS.sealsAtS(first) - 1);
        assertThat(neededAfterS()).isEqualTo(first.startS() - 1);
        sealThrough(SETTINGS.sealsAtS(first));
        assertThat(neededAfterS()).isEqualTo(last.startS() - 1);

        timeline = timeline.withEpoch(V1, Map.of(), SETTINGS).withTick(last.endS() + 600);
        sealThrough(SETTINGS.sealsAtS(last) - 1);
        assertThat(neededAfterS()).as("the ramp has ended").isEqualTo(last.startS() - 1);

        candidateSealedS = timeline.timeS();
        answer(5, List.of(Order.ofRecompute(last, BucketSet.ALL, new Recompute(5, "v2", "v2-b2", "v1"))));
        assertThat(neededAfterS())
                .as("a repair that this node has not heard of")
                .isEqualTo(last.startS() - 1);
        answer(5, List.of());
        assertThat(neededAfterS()).isEqualTo(Long.MAX_VALUE);
        assertThat(questions).isEmpty();
    }

    @Test
    void aGuardedWindowThatOpenedInAnOutageKeepsTheLogFromTheTickBeforeIt() {
        long beforeS = timeline.timeS();
        GuardTerms guard = new GuardTerms(2, "v2", "v1", 0, List.of());
        timeline = timeline.withEpoch(Map.of("v2", BucketSet.ALL), Map.of(), guard, null, SETTINGS)
                .withTick(WINDOW.endS() + 5);

        assertThat(neededAfterS()).isEqualTo(beforeS);
    }

    private void sealThrough(long tickS) {
        candidateSealedS = tickS;
        answer(timeline.routing().newestNumber(), List.of());
    }

    private long neededAfterS() {
        nowMs += 1_000;
        return log.neededAfterS(timeline, SETTINGS, timeline.timeS());
    }

    private CompletableFuture<LedgerSummary> ask() {
        questions.add(new CompletableFuture<>());
        return questions.element();
    }

    private void answer(long epoch, List<Order> stale) {
        Sealing sealing =
                new Sealing(Map.of("v1", timeline.timeS(), "v2", candidateSealedS), Map.of(), List.of(), List.of());
        questions
                .remove()
                .complete(new LedgerSummary(
                        timeline.timeS(),
                        epoch,
                        List.of(),
                        List.of(),
                        List.of(),
                        sealing,
                        stale,
                        0,
                        0,
                        new LedgerSummary.Memory(0, 0, false),
                        null));
    }
}

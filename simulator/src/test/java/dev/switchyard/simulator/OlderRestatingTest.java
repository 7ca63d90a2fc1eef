package dev.switchyard.simulator;

import static dev.switchyard.simulator.OlderSlices.BEGINS_A_MEND;
import static dev.switchyard.simulator.OlderSlices.BEGINS_A_PIECE;
import static dev.switchyard.simulator.OlderSlices.BEGINS_A_RUN;
import static dev.switchyard.simulator.OlderSlices.ENDS_A_RUN;
import static dev.switchyard.simulator.OlderSlices.FINISHES;
import static dev.switchyard.simulator.OlderSlices.TAKES_BACKFILLS;
import static dev.switchyard.simulator.OlderSlices.mark;
import static dev.switchyard.simulator.TestBook.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The entries with which release 0.4 restated still do what they did. */
class OlderRestatingTest {
    private static final Window HOUR = new Window(3600, 7200);
    private static final Window MINUTE = new Window(60, HOUR.startS());

    private final TestBook book = new TestBook(Settings.of(List.of(60L, 3600L), 900, 1, 1, 1));

    @Test
    void aRestatedSumOutlivesALaterBackfillButNotAnotherRestatement() {
        backfill(Aggregate.SUM);

        restate(0, 0, Aggregate.SUM);
        restate(0, 0, Aggregate.SUM);

        assertThat(book.shown()).containsExactly("1 a backfill 1", "2 a restated -7");
    }

    @Test
    void aRestatedPeakNeverReplacesABackfillThatItHasNotSeen() {
        backfill(Aggregate.MAX);

        restate(0, 0, Aggregate.MAX);

        assertThat(book.shown()).hasSize(1);
    }

    @Test
    void aSpanIsUnfinishedFromItsFirstPieceUntilARunThatCoversItEnds() {
        backfill(Aggregate.SUM);
        book.take(mark(BEGINS_A_RUN, 1, HOUR, "v2-b1", 100));
        book.take(mark(BEGINS_A_PIECE, 1, HOUR, "", 0));
        restate(1, 1, Aggregate.SUM);
        book.take(mark(FINISHES, 1, MINUTE, "", 0));
        assertThat(book.standing("a", HOUR).awaited()).isNotNull();
        assertThat(book.standing("b", HOUR).awaited()).isNull();
        assertThat(book.open().unfinished().wholeThrough(2)).isEqualTo(1);

        book.take(mark(TAKES_BACKFILLS, 1, HOUR, "v2-b1", 0));
        book.take(mark(FINISHES, 1, HOUR, "", 0));
        assertThat(book.open().unfinished()).isEqualTo(Unfinished.NONE);
        assertThat(book.open().heads()).containsExactly(new Head(1, Target.of(HOUR), "v2", "v2-b1"));
    }

    @Test
    void oneThatIsAbandonedAfterTheUpgradeLeavesItsChangedTenantsIncompleteUntilTheyAreRestated() {
        book.take(mark(BEGINS_A_RUN, 1, HOUR, "v2-b1", 100));
        book.take(mark(BEGINS_A_PIECE, 1, HOUR, "", 0));
        restate(1, 0, Aggregate.SUM);

        book.abandon(Target.of(HOUR), 100);

        assertThat(book.standing("a", HOUR).flaws()).hasSize(1);
        assertThat(book.standing("b", HOUR).flaws()).isEmpty();
        book.swap(book.begin(Target.of(HOUR), "v2-b1", 100), 1);
        assertThat(book.open().unfinished()).isEqualTo(Unfinished.NONE);
    }

    @Test
    void aLaterRunWithAnotherBuildEndsTheEarlierAndAMendYieldsToIt() {
        book.take(mark(BEGINS_A_RUN, 1, HOUR, "v2-b0", 0));
        book.take(mark(BEGINS_A_RUN, 2, new Window(3600, 0), "v2-b0", 0));
        book.take(mark(BEGINS_A_RUN, 3, MINUTE, "v3-b0", 0));
        book.take(mark(BEGINS_A_MEND, 4, MINUTE, "v1-b1", 0));
        book.take(mark(BEGINS_A_MEND, 5, HOUR, "v1-b1", 0));
        assertThat(runsThatRecord()).containsExactly(2L, 3L, 5L);

        book.take(mark(FINISHES, 0, HOUR, "", 0));
        book.take(mark(ENDS_A_RUN, 2, HOUR, "", 0));
        assertThat(runsThatRecord()).isEmpty();
    }

    @Test
    void aRunOrAnAbandonThatWasSentEarlierDoesNotUndoALaterRun() {
        book.take(mark(BEGINS_A_RUN, 1, HOUR, "v2-b0", 90));

        book.take(mark(FINISHES, 0, HOUR, "", 99));
        book.take(mark(BEGINS_A_RUN, 2, HOUR, "v3-b0", 99));
        book.take(mark(BEGINS_A_RUN, 3, HOUR, "v2-b0", 99));

        assertThat(runsThatRecord()).containsExactly(1L, 3L);
    }

    private List<Long> runsThatRecord() {
        return LongStream.rangeClosed(1, 5)
                .filter(run -> {
                    long before = book.open().adjustments().newest();
                    restate(run, before, Aggregate.SUM);
                    return book.open().adjustments().newest() > before;
                })
                .boxed()
                .toList();
    }

    private void backfill(Aggregate aggregate) {
        book.backfill(
                AdjustmentBlock.backfilled(HOUR, "v1", row("a", aggregate, 1).encode()));
    }

    private void restate(long run, long seenPosition, Aggregate aggregate) {
        book.take(OlderSlices.restating(
                run,
                seenPosition,
                AdjustmentBlock.restated(HOUR, "v2", row("a", aggregate, 10), row("a", aggregate, 3))));
    }
}

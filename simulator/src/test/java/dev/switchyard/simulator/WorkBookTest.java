package dev.switchyard.simulator;

import static dev.switchyard.simulator.TestBook.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentList;
import dev.switchyard.core.revision.Draft;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.revision.WorkStatus;
import dev.switchyard.core.revision.WorkStep;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ledger's side of long work. */
class WorkBookTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 1, 1, 1);
    private static final Window HOUR = new Window(3600, 7200);
    private static final Window NEXT_HOUR = new Window(3600, HOUR.endS());
    private static final Target BOTH = new Target(HOUR.startS(), NEXT_HOUR.endS(), null);
    private static final long ID = 70;
    private static final long SECOND = 71;

    private final TestBook book = new TestBook(SETTINGS);

    @BeforeEach
    void start() {
        book.raiseVersion();
        send(ID, start(ID, true));
    }

    @Test
    void theNextTurnKeepsWhatCameBeforeTheLastProgressAndNothingAfterIt() {
        stage(ID, 0, HOUR, "a", -7);
        reach(ID, 1, HOUR, 1);
        stage(ID, 1, NEXT_HOUR, "a", -6);
        stage(ID, 2, NEXT_HOUR, "b", -5);

        send(ID, new WorkStep.Take(SECOND, "silent"));
        stage(SECOND, 1, NEXT_HOUR, "b", -5);
        swap(SECOND, 1);

        assertThat(book.shown()).containsExactly("1 a restated -7", "2 b restated -5");
        assertThat(work().published()).isEqualTo(2);
    }

    @Test
    void aTurnThatIsOverChangesNothing() {
        send(ID, new WorkStep.Take(SECOND, "silent"));

        stage(ID, 0, HOUR, "a", -7);
        reach(ID, 1, NEXT_HOUR, 1);
        swap(ID, 1);
        send(ID, new WorkStep.Take(72, "late"));
        send(ID, new WorkStep.End(new Work.Outcome(409, "late", 0)));

        assertThat(book.open().heads()).isEmpty();
        assertThat(book.open().drafts().get(0).slices()).isZero();
        assertThat(work().turn()).isEqualTo(SECOND);
        assertThat(work().outcome()).isNull();
    }

    @Test
    void progressThatComesLateDoesNotTakeBackWhatIsBeingPublished() {
        IntStream.range(0, 40).forEach(slice -> stage(ID, slice, HOUR, "t" + slice, -1));
        reach(ID, 1, NEXT_HOUR, 40);
        swap(ID, 1);

        reach(ID, 1, HOUR, 20);
        send(ID, new WorkStep.Take(SECOND, "silent"));
        send(0, new WorkStep.Stop());
        IntStream.range(0, 3).forEach(tick -> book.open().tick());

        assertThat(book.shown()).hasSize(40);
        assertThat(work().outcome()).isNull();
    }

    @Test
    void aLaterPassWithNoProgressBeginsAgainAndKeepsTheEarlierOnes() {
        stage(ID, 0, HOUR, "a", -7);
        stage(ID, 1, NEXT_HOUR, "a", -6);
        reach(ID, 1, NEXT_HOUR, 2);
        book.backfill(AdjustmentBlock.backfilled(
                HOUR, "v1", row("a", Aggregate.SUM, 1).encode()));
        swap(ID, 1);
        stage(ID, 2, HOUR, "a", -99);

        send(ID, new WorkStep.Take(SECOND, "silent"));
        stage(SECOND, 2, HOUR, "a", -8);
        swap(SECOND, 2);

        assertThat(book.shown()).containsExactly("1 a backfill 1", "2 a restated -6", "3 a restated -8");
    }

    @Test
    void itsDraftOutlastsAnyOutageAndItsResultADay() {
        book.timeS += 30 * 86_400;
        book.open().tick();
        swap(ID, 1);
        send(ID, new WorkStep.Keep(Work.Shelf.RESULT, 0, new byte[] {1}));
        send(ID, new WorkStep.End(new Work.Outcome(200, null, 1)));
        assertThat(book.open().heads()).hasSize(1);

        book.timeS += 86_400;
        book.open().tick();
        assertThat(book.open().pageOfWork(ID, Work.Shelf.RESULT, 0).length()).isOne();

        book.timeS++;
        book.open().tick();
        assertThat(book.open().work()).isEmpty();
        assertThat(book.open().pageOfWork(ID, Work.Shelf.RESULT, 0).isEmpty()).isTrue();
    }

    @Test
    void aRequestThatWasHeldUpDoesNotUndoOneThatHasRejoined() {
        book.timeS += 10;
        send(0, new WorkStep.Rejoin(new Revise.Asked(BOTH, "v2-b1", book.timeS - 1)));

        book.begin(BOTH, "v3-b2", book.timeS - 5);

        assertThat(book.open().drafts()).extracting(Draft::id).containsExactly(ID);
    }

    @Test
    void stoppingDropsItsDraftAndOnlySoManyRunAtOnce() {
        LongStream.range(100, 120).forEach(id -> book.take(new Revise.OfWork(id, id, start(id, false))));
        assertThat(book.open().workUnderWay()).hasSize(Work.MOST_UNDER_WAY);

        send(0, new WorkStep.Stop());

        assertThat(book.open().drafts()).isEmpty();
        assertThat(WorkStatus.of(work()).state()).isEqualTo("failed");
    }

    private static WorkStep start(long id, boolean restates) {
        return new WorkStep.Start(
                new Work.Asked(
                        id, restates ? Work.Kind.RESTATE : Work.Kind.DRY_RUN, BOTH, "v2-b1", false, false, "ana", "c"),
                restates
                        ? new Revise.Begin(
                                id,
                                BOTH.cells(SETTINGS.windowsS()),
                                Map.of("v2", "v2-b1"),
                                new Revise.Asked(BOTH, "v2-b1", 99))
                        : null,
                new byte[0]);
    }

    private void stage(long turn, int slice, Window window, String tenant, long by) {
        List<AdjustmentBlock> blocks = AdjustmentBlock.restated(
                window, "v2", row(tenant, Aggregate.SUM, 10), row(tenant, Aggregate.SUM, 10 + by));
        byte[] bytes = new AdjustmentList(blocks).inSlices(1000).get(0).copy();
        send(turn, new WorkStep.Stage(new Revise.Stage(ID, slice, bytes, BucketSet.ALL, 0)));
    }

    private void reach(long turn, int pass, Window done, int slices) {
        send(turn, new WorkStep.Reach(new Work.Progress(pass, done.endS(), slices, 0, 0, 0), new byte[0]));
    }

    private void swap(long turn, int pass) {
        send(turn, new WorkStep.Swap(new Revise.Swap(ID, pass)));
    }

    private void send(long turn, WorkStep step) {
        book.take(new Revise.OfWork(ID, turn, step));
    }

    private Work work() {
        return book.open().work().get(0);
    }
}

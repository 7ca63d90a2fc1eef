package dev.switchyard.simulator;

import static dev.switchyard.simulator.TestBook.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Draft;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The ledger's side of restating. */
class DraftsTest {
    private static final Window HOUR = new Window(3600, 7200);
    private static final Window NEXT_HOUR = new Window(3600, HOUR.endS());
    private static final Target BOTH = new Target(HOUR.startS(), NEXT_HOUR.endS(), null);
    private static final Target ELSEWHERE = new Target(0, 3600, null);

    private final TestBook book = new TestBook(Settings.of(List.of(60L, 3600L), 900, 1, 1, 1));

    @Test
    void nothingShowsBeforeTheSwapAndOnlyTheChangedTenantsWait() {
        long draft = book.begin(BOTH, "v2-b1", 100);
        book.stage(draft, change(HOUR, "a", -7));

        assertThat(book.shown()).isEmpty();
        assertThat(book.open().heads()).isEmpty();
        assertThat(book.standing("a", NEXT_HOUR).awaited()).contains("has begun and not finished");
        assertThat(book.standing("b", HOUR).awaited()).isNull();

        book.swap(draft, 1);
        book.swap(draft, 1);
        assertThat(book.shown()).containsExactly("1 a restated -7");
        assertThat(book.open().heads()).containsExactly(new Head(1, BOTH, "v2", "v2-b1"));
        assertThat(book.open().unfinished()).isEqualTo(Unfinished.NONE);
    }

    @Test
    void oneTenantsRestatementHoldsUpNoNeighbourAndEndsNoOtherTenants() {
        String neighbour = TestBook.neighbourOf("a");
        long others = book.begin(new Target(BOTH.fromS(), BOTH.untilS(), neighbour), "v3-b2", 100);
        long draft = book.begin(new Target(BOTH.fromS(), BOTH.untilS(), "a"), "v2-b1", 100);
        book.stage(draft, change(HOUR, "a", -7));

        assertThat(book.standing("a", HOUR).awaited()).contains("--tenant a");
        assertThat(book.standing(neighbour, HOUR).awaited()).isNull();
        assertThat(open()).containsExactly(others, draft);
    }

    @Test
    void aBackfillMeanwhileHasItsCellsComputedAgainAndNoOthers() {
        long draft = book.begin(BOTH, "v2-b1", 100);
        book.stage(draft, change(HOUR, "a", -7));
        book.stage(draft, change(HOUR, "b", -6));
        book.stage(draft, change(NEXT_HOUR, "a", -5));
        backfill(HOUR, "a");

        book.swap(draft, 1);
        book.swap(draft, 1);
        assertThat(book.shown()).containsExactly("1 a backfill 1");
        assertThat(book.open().drafts().get(0).due().span()).isEqualTo(HOUR);

        book.stage(draft, change(HOUR, "a", -4));
        book.swap(draft, 2);
        assertThat(book.shown())
                .containsExactly("1 a backfill 1", "2 b restated -6", "3 a restated -5", "4 a restated -4");
        assertThat(book.open().endedDrafts()).containsExactly(new Cut.Ended(draft, 3L));
    }

    @Test
    void aSteadyStreamOfBackfillsWaitsForTheThirdPassButNotForADeadNode() {
        long draft = book.begin(BOTH, "v2-b1", 100);
        for (int pass = 1; pass <= 2; pass++) {
            assertThat(backfill(HOUR, "a")).isTrue();
            book.swap(draft, pass);
        }

        assertThat(backfill(HOUR, "a")).isFalse();
        assertThat(backfill(ELSEWHERE.span(), "a")).isTrue();
        book.timeS += 30;
        assertThat(backfill(HOUR, "a")).isTrue();
    }

    @Test
    void twoDraftsOfOneBuildRecordTheDifferenceOnce() {
        long first = book.begin(BOTH, "v2-b1", 100);
        long second = book.begin(BOTH, "v2-b1", 100);
        book.stage(first, change(HOUR, "a", -7));
        book.stage(second, change(HOUR, "a", -7));

        book.swap(first, 1);
        book.swap(second, 1);
        book.swap(second, 2);

        assertThat(book.shown()).containsExactly("1 a restated -7");
        assertThat(open()).isEmpty();
    }

    @Test
    void aLargeOneShowsAllAtOnceEvenIfItsNodeDiesAndBackfillsWaitForThat() {
        long draft = book.begin(BOTH, "v2-b1", 100);
        IntStream.range(0, 40).forEach(i -> book.stage(draft, change(HOUR, "t" + i, -1)));

        book.swap(draft, 1);
        book.take(new Revise.Drop(draft));
        assertThat(backfill(ELSEWHERE.span(), "a")).isFalse();
        for (int tick = 0; tick < 40 && book.open().heads().isEmpty(); tick++) {
            assertThat(book.shown()).isEmpty();
            book.open().tick();
        }

        assertThat(book.shown()).hasSize(40);
        assertThat(backfill(ELSEWHERE.span(), "a")).isTrue();
    }

    @Test
    void aLaterRequestWithAnotherBuildEndsTheEarlierWhichThenRecordsNothing() {
        long earlier = book.begin(BOTH, "v2-b1", 100);
        long apart = book.begin(ELSEWHERE, "v2-b1", 100);
        book.stage(earlier, change(HOUR, "a", -7));
        long later = book.begin(Target.of(HOUR), "v3-b2", 100);
        assertThat(open()).containsExactly(apart, later);

        book.swap(earlier, 1);
        book.swap(later, 1);

        assertThat(book.shown()).isEmpty();
        assertThat(book.standing("a", HOUR).awaited()).isNull();
        assertThat(book.standing("a", NEXT_HOUR).awaited()).isNotNull();
    }

    @Test
    void aRequestThatWasSentEarlierDoesNotUndoALaterOne() {
        long draft = book.begin(BOTH, "v2-b1", 90);
        book.stage(draft, change(HOUR, "a", -7));

        book.abandon(BOTH, 99);
        book.begin(BOTH, "v3-b2", 99);
        long sameBuild = book.begin(BOTH, "v2-b1", 99);
        assertThat(open()).containsExactly(draft, sameBuild);
        assertThat(book.open().unfinished().any()).isTrue();

        book.abandon(BOTH, 100);
        book.begin(BOTH, "v2-b1", 99);
        assertThat(open()).isEmpty();
    }

    @Test
    void aSwapThatOvertakesTheLastSlicePublishesNothingAndInvoicesGoOnWaiting() {
        long draft = book.begin(BOTH, "v2-b1", 100);
        book.stage(draft, change(HOUR, "a", -7));
        book.take(new Revise.Stage(draft, book.open().drafts().get(0).slices(), new byte[] {1}, null, 0));
        book.swap(draft, 1);
        book.open().tick();

        assertThat(book.open().endedDrafts()).containsExactly(new Cut.Ended(draft, null));
        assertThat(book.shown()).isEmpty();
        assertThat(book.open().heads()).isEmpty();
        assertThat(book.standing("a", HOUR).awaited()).isNotNull();
    }

    @Test
    void aDraftThatHasEndedDoesNotBeginAgain() {
        long draft = book.begin(BOTH, "v2-b1", 100);
        Revise.Begin plan = book.open().drafts().get(0).plan();
        book.take(new Revise.Drop(draft));

        book.take(plan);

        assertThat(open()).isEmpty();
    }

    @Test
    void aPatchEndsTheDraftsOfTheBuildThatItReplaces() {
        long draft = book.begin(BOTH, "v2-b1", 100);
        book.leastBuilds.put("v2", "v2-b2");
        book.open().tick();

        book.swap(draft, 1);
        book.swap(book.begin(BOTH, "v2-b1", 100), 1);

        assertThat(book.open().heads()).isEmpty();
    }

    @Test
    void abandoningLeavesTheTotalsAsTheyWereAndFitForAnInvoice() {
        long draft = book.begin(BOTH, "v2-b1", 100);
        book.stage(draft, change(HOUR, "a", -7));

        book.abandon(BOTH, 100);
        book.swap(draft, 1);

        assertThat(book.shown()).isEmpty();
        assertThat(book.open().unfinished()).isEqualTo(Unfinished.NONE);
    }

    @Test
    void aLaterRequestEndsTheEarlierOnlyOnceItHasFoundADifferenceOrEnds() {
        book.raiseVersion();
        long earlier = book.begin(BOTH, "v2-b1", 100);
        long refused = book.begin(BOTH, "v3-b2", 100);
        book.stage(refused, List.of());
        book.take(new Revise.Drop(refused));
        assertThat(open()).containsExactly(earlier);

        long differing = book.begin(BOTH, "v3-b2", 100);
        book.stage(earlier, change(HOUR, "a", -7));
        assertThat(open()).containsExactly(earlier, differing);
        book.stage(differing, change(HOUR, "a", -6));
        assertThat(open()).containsExactly(differing);

        book.swap(book.begin(BOTH, "v1-b0", 100), 1);
        book.swap(differing, 1);
        assertThat(book.shown()).isEmpty();
        assertThat(book.open().heads()).extracting(Head::build).containsExactly("v1-b0");
    }

    @Test
    void oneThatIsBeingPublishedIsNeitherAbandonedNorHandedOverAndInvoicesWaitForIt() {
        book.raiseVersion();
        long draft = book.begin(BOTH, "v2-b1", 100);
        IntStream.range(0, 40).forEach(i -> book.stage(draft, change(HOUR, "t" + i, -1)));
        book.swap(draft, 1);

        book.abandon(BOTH, 100);
        book.take(new Revise.HandOver(new Revise.Asked(BOTH, "v3-b2", 100)));

        assertThat(open()).containsExactly(draft);
        assertThat(book.standing("t1", HOUR).awaited()).isNotNull();
        assertThat(book.open().heads()).isEmpty();
    }

    @Test
    void noRequestForOneTenantEndsARestatementOfAll() {
        book.raiseVersion();
        long all = book.begin(BOTH, "v2-b1", 100);
        book.stage(all, change(HOUR, "a", -7));
        Target one = new Target(BOTH.fromS(), BOTH.untilS(), "a");

        book.abandon(one, 100);
        book.take(new Revise.HandOver(new Revise.Asked(one, "v3-b2", 100)));
        book.swap(book.begin(one, "v3-b2", 100), 1);

        assertThat(open()).containsExactly(all);
        assertThat(book.standing("a", HOUR).awaited()).isNotNull();
        assertThat(book.open().heads()).isEmpty();
    }

    private boolean backfill(Window window, String tenant) {
        return book.backfill(AdjustmentBlock.backfilled(
                window, "v1", row(tenant, Aggregate.SUM, 1).encode()));
    }

    private static List<AdjustmentBlock> change(Window window, String tenant, long by) {
        return AdjustmentBlock.restated(
                window, "v2", row(tenant, Aggregate.SUM, 10), row(tenant, Aggregate.SUM, 10 + by));
    }

    private List<Long> open() {
        return book.open().drafts().stream().map(Draft::id).toList();
    }
}

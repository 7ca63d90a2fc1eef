package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentBook;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.AdjustmentSpan;
import dev.switchyard.core.adjustment.InvoiceCheck;
import dev.switchyard.core.adjustment.InvoiceStanding;
import dev.switchyard.core.adjustment.LostCorrections;
import dev.switchyard.core.adjustment.RestateOrder;
import dev.switchyard.core.adjustment.RestateRuns;
import dev.switchyard.core.adjustment.RestatedSpan;
import dev.switchyard.core.adjustment.RestatedSpans;
import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.adjustment.Unfinished;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AdjustmentBookTest {
    private static final Window HOUR = new Window(3600, 7200);
    private static final int WHOLE = AdjustmentSlice.MAX_BYTES;

    private final SortedStore store = new MemorySealedStore().adjustments();
    private final AdjustmentBook book = new AdjustmentBook(store);

    @Test
    void slicesOfTwoAttemptsNeverMixAndAnEntryIsTakenOnce() {
        List<AdjustmentSlice> lost = backfill(5, 1, row("a", Aggregate.SUM, 1), 9);
        List<AdjustmentSlice> again = backfill(5, 2, row("a", Aggregate.SUM, 2), 9);

        take(lost.subList(1, lost.size()));
        take(again.subList(0, 1));
        take(lost.subList(lost.size() - 1, lost.size()));
        assertThat(shown(0, null)).isEmpty();
        take(again);
        take(lost);
        take(again);

        assertThat(shown(0, null)).containsExactly("1 a backfill 2");
        assertThat(new AdjustmentBook(store).cursor(0)).isEqualTo(5);
    }

    @Test
    void aRestatedSumOutlivesALaterBackfillButNotAnotherRestatement() {
        take(backfill(5, 1, row("a", Aggregate.SUM, 1), WHOLE));

        take(restated(0, row("a", Aggregate.SUM, 10), row("a", Aggregate.SUM, 3)));
        take(restated(0, row("a", Aggregate.SUM, 10), row("a", Aggregate.SUM, 3)));

        assertThat(shown(0, null)).containsExactly("1 a backfill 1", "2 a restated -7");
    }

    @Test
    void aSpanIsUnfinishedFromItsFirstPieceUntilARunThatCoversItEnds() {
        take(List.of(RestatedSpans.beginningAPiece(60, 180), RestatedSpans.finishing(120, 180)));
        assertThat(new RestatedSpans(store).all()).containsExactly(new RestatedSpan(60, 180, 1, false));

        take(List.of(RestatedSpans.beginningAPiece(60, 180), RestatedSpans.finishing(0, 180)));
        assertThat(new RestatedSpans(store).all()).containsExactly(new RestatedSpan(60, 180, 2, true));
        assertThat(book.view().newest()).isZero();
    }

    @Test
    void aLaterRunWithAnotherBuildEndsTheEarlierWhichThenRecordsAndFinishesNothing() {
        take(List.of(
                RestateRuns.beginning(1, HOUR, "v2", "v2-b0", false),
                RestateRuns.beginning(2, new Window(3600, 0), "v2", "v2-b0", false),
                RestateRuns.beginning(3, HOUR, "v3", "v3-b0", false),
                RestateRuns.beginning(4, HOUR, "v3", "v3-b0", false),
                RestateRuns.beginning(5, HOUR, "v1", "v1-b1", true)));
        assertThat(new RestateRuns(store).all()).extracting(RestateRuns.Run::id).containsExactly(2L, 3L, 4L);

        take(3, List.of(RestatedSpans.beginningAPiece(HOUR.startS(), HOUR.endS())));
        take(1, restated(0, row("a", Aggregate.SUM, 10), row("a", Aggregate.SUM, 2)));
        take(1, List.of(RestatedSpans.finishing(HOUR.startS(), HOUR.endS())));
        take(3, restated(0, row("a", Aggregate.SUM, 10), row("a", Aggregate.SUM, 3)));

        assertThat(shown(0, null)).containsExactly("1 a restated -7");
        assertThat(Unfinished.in(store).any()).isTrue();
        take(List.of(RestatedSpans.finishing(HOUR.startS(), HOUR.endS()), RestateRuns.ending(2)));
        assertThat(new RestateRuns(store).all()).isEmpty();
    }

    @Test
    void aRunOrAnAbandonThatWasSentEarlierDoesNotUndoALaterRun() {
        // It begins at 100, through a node whose own time is old.
        take(List.of(RestateOrder.dated(RestateRuns.beginning(1, HOUR, "v2", "v2-b0", false), 90)));
        take(1, List.of(RestatedSpans.beginningAPiece(HOUR.startS(), HOUR.endS())));
        AdjustmentSlice abandon = LostCorrections.abandoning(HOUR.startS(), HOUR.endS());

        take(List.of(
                RestateOrder.dated(abandon, 99),
                RestateRuns.ending(1),
                RestateOrder.dated(RestateRuns.beginning(2, HOUR, "v3", "v3-b0", false), 99),
                RestateOrder.dated(RestateRuns.beginning(3, HOUR, "v2", "v2-b0", false), 99),
                RestateOrder.dated(RestateRuns.beginning(4, new Window(3600, 0), "v3", "v3-b0", false), 99)));
        assertThat(new RestateRuns(store).all()).extracting(RestateRuns.Run::id).containsExactly(3L, 4L);
        assertThat(Unfinished.in(store).any()).isTrue();

        take(List.of(
                RestateOrder.dated(abandon, 100),
                RestateOrder.dated(RestateRuns.beginning(5, HOUR, "v3", "v3-b0", false), 100)));
        assertThat(new RestateRuns(store).all()).extracting(RestateRuns.Run::id).containsExactly(4L, 5L);
        assertThat(Unfinished.in(store).any()).isFalse();
    }

    @Test
    void aRunThatWasSentEarlierDoesNotFollowAnAbandon() {
        take(List.of(
                RestateOrder.dated(LostCorrections.abandoning(HOUR.startS(), HOUR.endS()), 100),
                RestateOrder.dated(RestateRuns.beginning(1, HOUR, "v2", "v2-b0", false), 99)));

        assertThat(new RestateRuns(store).all()).isEmpty();
    }

    @Test
    void anAbandonedRestatementSpoilsTheInvoicesThatItChangedUntilOneFinishes() {
        take(List.of(RestatedSpans.beginningAPiece(HOUR.startS(), HOUR.endS())));
        take(restated(0, row("a", Aggregate.SUM, 10), row("a", Aggregate.SUM, 3)));

        take(List.of(LostCorrections.abandoning(HOUR.startS(), HOUR.endS())));
        assertThat(check("a").awaited()).isNull();
        assertThat(check("a").lost()).isNotNull();
        assertThat(check("b").lost()).isNull();

        take(List.of(RestateRuns.beginning(1, HOUR, "v2", "v2-b0", false)));
        take(1, List.of(RestatedSpans.finishing(HOUR.startS(), HOUR.endS())));
        assertThat(check("a").lost()).isNull();
    }

    private InvoiceCheck check(String tenant) {
        WindowRun hour = WindowRun.of(HOUR);
        InvoiceCheck check = new InvoiceCheck(new InvoiceStanding.Query(tenant, List.of(hour))
                .answer(book.view().newest(), true, Unfinished.in(store)));
        AdjustmentSpan.of(hour, Selection.of(tenant), Long.MAX_VALUE)
                .firstPage(book.view())
                .blocks()
                .forEach(check::note);
        return check;
    }

    @Test
    void mendingAWindowYieldsOnlyToARunThatRestatesThatWindow() {
        Window minute = new Window(60, HOUR.startS());
        take(List.of(
                RestateRuns.beginning(1, minute, "v1", "v1-b0", false),
                RestateRuns.beginning(2, minute, "v1", "v1-b0", true),
                RestateRuns.beginning(3, HOUR, "v2", "v2-b1", true)));

        assertThat(new RestateRuns(store).all()).extracting(RestateRuns.Run::id).containsExactly(1L, 3L);
    }

    @Test
    void theAdjustmentsAreWholeOnlyUpToAPositionAtWhichNothingWasUnfinished() {
        take(backfill(5, 1, row("a", Aggregate.SUM, 1), WHOLE));
        take(List.of(RestatedSpans.beginningAPiece(HOUR.startS(), HOUR.endS())));
        take(restated(1, row("a", Aggregate.SUM, 10), row("a", Aggregate.SUM, 3)));
        take(List.of(RestatedSpans.beginningAPiece(0, 60)));
        take(restated(2, row("b", Aggregate.SUM, 10), row("b", Aggregate.SUM, 3)));

        take(List.of(RestatedSpans.finishing(HOUR.startS(), HOUR.endS())));
        assertThat(Unfinished.in(store).wholeThrough(3)).isEqualTo(1);
        take(List.of(RestatedSpans.finishing(0, 60)));
        assertThat(Unfinished.in(store).wholeThrough(3)).isEqualTo(3);
    }

    @Test
    void aRestatedPeakNeverReplacesABackfillThatItHasNotSeen() {
        take(backfill(5, 1, row("a", Aggregate.MAX, 99), WHOLE));

        take(restated(0, row("a", Aggregate.MAX, 10), row("a", Aggregate.MAX, 3)));

        assertThat(book.view().newest()).isEqualTo(1);
    }

    @Test
    void aTenantsPagesLeaveOutItsNeighboursInTheBucketAndMayEndInsideABlock() {
        String neighbour = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "b" + i)
                .filter(name -> Partitioner.bucket(name) == Partitioner.bucket("a"))
                .findFirst()
                .orElseThrow();
        RowTable both = row("a", Aggregate.SUM, 1);
        both.addAll(row(neighbour, Aggregate.SUM, 2).encode());
        take(backfill(5, 1, both, WHOLE));
        take(backfill(6, 2, both, WHOLE));

        assertThat(shown(0, "a")).containsExactly("1 a backfill 1", "3 a backfill 1");
        assertThat(book.view().page(0, "a", 10).next()).isEqualTo(4);
        assertThat(book.view().page(0, null, 3).next()).isEqualTo(3);
        assertThat(shown(3, null)).containsExactly("4 " + neighbour + " backfill 2");
    }

    @Test
    void aRestoredLedgerNumbersAboveAllThatTheOldOneCanHaveGiven() {
        book.take(backfill(5, 1, row("a", Aggregate.SUM, 1), WHOLE).get(0), 100, 1 << 20);

        assertThat(book.view().newest()).isEqualTo((1 << 20) + 1);
    }

    private void take(List<AdjustmentSlice> slices) {
        slices.forEach(slice -> book.take(slice, 100, 0));
    }

    private void take(long run, List<AdjustmentSlice> slices) {
        for (AdjustmentSlice slice : slices) {
            Encoder logged = new Encoder();
            slice.ofRun(run).write(logged);
            book.take(AdjustmentSlice.read(new Decoder(logged.bytes())), 100, 0);
        }
    }

    private List<String> shown(long after, @Nullable String tenant) {
        return book.view().page(after, tenant, 100).adjustments().stream()
                .map(each -> each.position() + " " + each.tenant() + " " + each.reason() + " " + each.sum())
                .toList();
    }

    private static List<AdjustmentSlice> backfill(long index, long attempt, RowTable rows, int sliceBytes) {
        List<AdjustmentBlock> blocks = AdjustmentBlock.backfilled(HOUR, "v1", rows.encode());
        return AdjustmentSlice.cut(
                new AdjustmentSlice.Basis(0, index, index), attempt, blocks, Bytes.EMPTY, sliceBytes);
    }

    private static List<AdjustmentSlice> restated(long seenPosition, RowTable before, RowTable after) {
        List<AdjustmentBlock> blocks = AdjustmentBlock.restated(HOUR, "v2", before, after);
        return AdjustmentSlice.cut(
                AdjustmentSlice.Basis.restating(seenPosition, Map.of()), 7, blocks, Bytes.EMPTY, WHOLE);
    }

    private static RowTable row(String tenant, Aggregate aggregate, long value) {
        Bytes series = new RowKey("m", aggregate, new TreeMap<>(), null).seriesOf(tenant);
        RowTable table = new RowTable();
        table.add(series.array(), series.offset(), series.length(), 1, new Amount().set(value, 0));
        return table;
    }
}

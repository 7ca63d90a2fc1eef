package dev.switchyard.core.adjustment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class FoldsTest {
    private static final WindowRun SPAN = new WindowRun(60, 0, 180);
    private static final List<Aggregate> AGGREGATES =
            List.of(Aggregate.SUM, Aggregate.MAX, Aggregate.MIN, Aggregate.LATEST, Aggregate.DISTINCT);

    private boolean keepsFolds = true;
    private final AdjustmentBook book = new AdjustmentBook(new HeapStore(), () -> keepsFolds);

    @Test
    void aThousandBackfillsOfOneWindowAreReadAsOneBlock() {
        IntStream.range(0, 1_000).forEach(i -> backfill(SPAN.window(1), row("acme", "m", Aggregate.SUM, 2)));

        List<AdjustmentBlock> blocks =
                read(AdjustmentSpan.of(SPAN, Selection.ALL, Long.MAX_VALUE).withFolds());

        assertThat(blocks).hasSize(1);
        assertThat(totals(blocks)).containsExactly("0 []", "60 [acme m 1000 2000]", "120 []");
    }

    @Test
    void aSmallBackfillDoesNotRewriteALargeFold() {
        String longName = "m".repeat(1_000);
        Encoder many = new Encoder();
        IntStream.range(0, 10).forEach(i -> many.putRaw(row("acme", i + longName, Aggregate.SUM, 1)));
        backfill(SPAN.window(0), many.bytes());
        backfill(SPAN.window(0), many.bytes());
        IntStream.range(0, 5).forEach(i -> backfill(SPAN.window(0), row("acme", "m", Aggregate.SUM, 1)));

        assertThat(read(AdjustmentSpan.of(SPAN, Selection.ALL, Long.MAX_VALUE).withFolds()))
                .extracting(AdjustmentBlock::size)
                .containsExactly(20, 5);
    }

    /** Its first blocks are from before the cluster kept folds. Pages end anywhere, and the book grows between them. */
    @RepeatedTest(40)
    void foldsGiveTheTotalsOfTheirBlocksAsOfAnyPosition(RepetitionInfo repetition) {
        SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
        for (int step = 0; step < 200; step++) {
            keepsFolds = step >= 10;
            adjust(random);
        }
        for (int read = 0; read < 20; read++) {
            long through = read == 0
                    ? book.view().newest()
                    : random.nextLong(book.view().newest());
            AdjustmentSpan plain = AdjustmentSpan.of(
                    SPAN,
                    random.nextBoolean()
                            ? Selection.of("acme")
                            : new Selection(
                                    null,
                                    BucketSet.of(IntStream.of(Partitioner.bucket("acme"), Partitioner.bucket("zeta")))),
                    through);
            List<AdjustmentBlock> folded = new ArrayList<>();
            for (AdjustmentSpan left = plain.withFolds(); left != null; adjust(random)) {
                AdjustmentSpan.Page whole = left.firstPage(book.view());
                int taken = Math.min(whole.blocks().size(), 1 + random.nextInt(20));
                folded.addAll(whole.blocks().subList(0, taken));
                left = left.after(new AdjustmentSpan.Page(
                        whole.blocks().subList(0, taken),
                        whole.throughPosition(),
                        taken < whole.blocks().size()));
            }

            assertThat(totals(folded)).isEqualTo(totals(read(plain)));
        }
    }

    private void adjust(SplittableRandom random) {
        Window window = SPAN.window(random.nextInt(3));
        String meter = random.nextInt(20) == 0 ? "m".repeat(1_000) + random.nextInt(4) : "m";
        Bytes row = row(
                random.nextBoolean() ? "acme" : "zeta", meter, AGGREGATES.get(random.nextInt(5)), random.nextInt(100));
        if (random.nextInt(12) > 0) {
            backfill(window, row);
            return;
        }
        RowTable again = new RowTable();
        again.addAll(row);
        AdjustmentBlock.restated(window, "v2", new RowTable(), again).forEach(block -> book.add(block, 1, 0));
    }

    private void backfill(Window window, Bytes rows) {
        AdjustmentBlock.backfilled(window, "v1", rows).forEach(block -> book.add(block, 1, 0));
    }

    private static Bytes row(String tenant, String meter, Aggregate aggregate, long amount) {
        boolean isMember = aggregate == Aggregate.DISTINCT;
        Encoder out = new Encoder()
                .putRaw(new RowKey(meter, aggregate, new TreeMap<>(), isMember ? "u" + amount % 7 : null)
                        .seriesOf(tenant));
        new RowState()
                .set(1, new Amount().set(isMember ? 0 : amount, 0))
                .at(aggregate == Aggregate.LATEST ? amount % 5 : 0)
                .write(out);
        return out.bytes();
    }

    private List<AdjustmentBlock> read(AdjustmentSpan span) {
        AdjustmentSpan.Page page = span.firstPage(book.view());
        assertThat(page.more()).isFalse();
        return page.blocks();
    }

    private static List<String> totals(List<AdjustmentBlock> blocks) {
        return IntStream.range(0, 3)
                .mapToObj(SPAN::window)
                .map(window -> {
                    RowTable sum = new RowTable();
                    blocks.stream()
                            .filter(block -> block.window().equals(window))
                            .forEach(block -> sum.addAll(block.rows()));
                    return window.startS() + " "
                            + Row.merged(List.of(sum.encode())).stream()
                                    .map(row ->
                                            row.tenant() + " " + row.meter() + " " + row.count() + " " + row.value())
                                    .toList();
                })
                .toList();
    }
}

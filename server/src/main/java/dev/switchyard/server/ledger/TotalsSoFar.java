package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.core.backfill.WindowSoFar;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads some of one window's rows with their adjustments, for the guard to measure a backfill's difference against. */
public final class TotalsSoFar implements RowSink {
    /** Past this it takes no further members of distinct rows, but for the backfill's own and those that differ. */
    private static final long MOST_BYTES = 8 << 20;

    private final LedgerClient ledger;
    private final long unaccountedThroughS;
    private final Set<Long> meters = new HashSet<>();
    private final RowTable backfilled = new RowTable();
    private final RowTable totals = new RowTable();
    /** The backfills alone, as the base would have billed them. */
    private final RowTable ofBase = new RowTable();

    private final List<Leeway> leeway = new ArrayList<>();
    private final Set<Long> unaccounted = new HashSet<>();

    private TotalsSoFar(LedgerClient ledger, long unaccountedThroughS) {
        this.ledger = ledger;
        this.unaccountedThroughS = unaccountedThroughS;
    }

    /**
     * For the tenants and meters of those rows.
     *
     * @param exact false for a window from before the second cluster version. The owner's rows then stand for the base's, and a pending window has those of its final parts.
     */
    public static CompletableFuture<WindowSoFar> read(
            LedgerClient ledger, long smallestS, Window window, Bytes rows, boolean exact, long unaccountedThroughS) {
        TotalsSoFar sink = new TotalsSoFar(ledger, unaccountedThroughS);
        sink.backfilled.addAll(rows);
        BitSet buckets = new BitSet();
        for (RowReader row = new RowReader(rows); row.next(); ) {
            sink.meters.add(RowShare.meterOf(row));
            buckets.set(row.bucket());
        }
        Selection wanted = new Selection(null, BucketSet.of(buckets.stream()));
        AdjustmentSpan all = new AdjustmentSpan(window, window.endS(), wanted, Long.MAX_VALUE, null);
        if (exact) {
            // The account comes first, so that the ledger refuses a step which has seen only a part of another.
            return ledger.adjustmentsOf(new AdjustmentSpan(window, window.startS(), wanted, Long.MAX_VALUE, null, true))
                    .thenAccept(page -> page.leeway().forEach(sink::add))
                    .thenCompose(read -> sink.adjust(all))
                    .thenCompose(read -> sink.withBothSides(window, rows));
        }

        Window first = new Window(smallestS, window.startS());
        return ledger.read(window, 1, wanted, sink)
                .thenCompose(reads -> isPending(reads.get(0).rows()) && !first.equals(window)
                        ? ledger.read(first, (int) (window.sizeS() / smallestS), wanted, sink)
                        : CompletableFuture.completedFuture(reads))
                .thenCompose(reads -> sink.adjust(all))
                .thenApply(read -> sink.totals.encode())
                .thenApply(totals -> new WindowSoFar(
                        GuardedSides.none(GuardedSides.Certainty.ROUGH).plus(totals, totals), List.of(), Set.of()));
    }

    /** Where the base's side is gone, so is the account, and the owner's backfills stand in too. */
    private CompletableFuture<WindowSoFar> withBothSides(Window window, Bytes rows) {
        Bytes own = totals.encode();
        Predicate<RowReader> standsIn = row -> unaccounted.contains(RowShare.meterOf(row));
        Bytes base = new Encoder()
                .putRaw(RowReader.rowsWhere(standsIn, own))
                .putRaw(RowReader.rowsWhere(standsIn.negate(), ofBase.encode()))
                .bytes();
        return ledger.guardedSides(
                        window,
                        new Encoder().putRaw(rows).putRaw(own).putRaw(base).bytes())
                .thenApply(sides -> new WindowSoFar(
                        sides.plus(own, sides.certainty() == GuardedSides.Certainty.ROUGH ? own : base),
                        leeway,
                        unaccounted));
    }

    private static boolean isPending(WindowRows read) {
        return read.header() == null && !read.expired();
    }

    private CompletableFuture<Void> adjust(@Nullable AdjustmentSpan left) {
        return left == null
                ? CompletableFuture.completedFuture(null)
                : ledger.adjustmentsOf(left).thenCompose(page -> {
                    page.blocks().forEach(this::add);
                    return adjust(left.after(page));
                });
    }

    /** Before any adjustment, so that the members which it may leave out are only those that both sides have. */
    private void add(Leeway used) {
        leeway.add(used);
        Bytes wanted = RowReader.rowsWhere(this::isWanted, used.rows());
        ofBase.addAll(wanted);
        backfilled.addAll(wanted);
    }

    /** A mend changes only the owner's side. */
    private void add(AdjustmentBlock block) {
        add(0, block.rows());
        if (block.atS() <= unaccountedThroughS) {
            for (RowReader row = new RowReader(block.rows()); row.next(); ) {
                unaccounted.add(RowShare.meterOf(row));
            }
        }
        if (!block.restated()) {
            ofBase.addAll(RowReader.rowsWhere(row -> totals.hasSeriesOf(row) && !Leeway.holdsWhole(row), block.rows()));
        }
    }

    @Override
    public void add(int window, Bytes block) {
        totals.addAll(RowReader.rowsWhere(this::isWanted, block));
    }

    private boolean isWanted(RowReader row) {
        boolean isFellowMember = row.aggregate() == Aggregate.DISTINCT && meters.contains(RowShare.meterOf(row));
        return backfilled.hasSeriesOf(row)
                || totals.hasSeriesOf(row)
                || (isFellowMember && totals.memoryBytes() < MOST_BYTES);
    }

    @Override
    public long limitBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean addsWindowsUp() {
        return true;
    }
}

package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.core.backfill.WindowSoFar;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads some of one window's rows with their adjustments, for the guard to measure a backfill's difference against. */
public final class TotalsSoFar implements RowSink {
    /** Past this it takes no further members of distinct rows, but for the backfill's own. */
    private static final long MOST_BYTES = 8 << 20;

    private final LedgerClient ledger;
    private final Set<Long> meters = new HashSet<>();
    private final RowTable backfilled = new RowTable();
    private final RowTable totals = new RowTable();
    private final List<Leeway> leeway = new ArrayList<>();

    private TotalsSoFar(LedgerClient ledger) {
        this.ledger = ledger;
    }

    /** For the tenants and meters of those rows. A window that is pending has what its final smallest windows have. */
    public static CompletableFuture<WindowSoFar> read(
            LedgerClient ledger, long smallestS, Window window, Bytes rows, boolean withLeeway) {
        TotalsSoFar sink = new TotalsSoFar(ledger);
        sink.backfilled.addAll(rows);
        BitSet buckets = new BitSet();
        for (RowReader row = new RowReader(rows); row.next(); ) {
            sink.meters.add(RowShare.meterOf(row));
            buckets.set(row.bucket());
        }
        Selection wanted = new Selection(null, BucketSet.of(buckets.stream()));
        Window first = new Window(smallestS, window.startS());
        return ledger.read(window, 1, wanted, sink)
                .thenCompose(reads -> isPending(reads.get(0).rows()) && !first.equals(window)
                        ? ledger.read(first, (int) (window.sizeS() / smallestS), wanted, sink)
                        : CompletableFuture.completedFuture(reads))
                .thenCompose(reads -> sink.adjust(
                        new AdjustmentSpan(window, window.endS(), wanted, Long.MAX_VALUE, null, withLeeway)));
    }

    private static boolean isPending(WindowRows read) {
        return read.header() == null && !read.expired();
    }

    private CompletableFuture<WindowSoFar> adjust(@Nullable AdjustmentSpan left) {
        return left == null
                ? CompletableFuture.completedFuture(new WindowSoFar(totals.encode(), leeway))
                : ledger.adjustmentsOf(left).thenCompose(page -> {
                    page.blocks().forEach(block -> add(0, block.rows()));
                    leeway.addAll(page.leeway());
                    return adjust(left.after(page));
                });
    }

    @Override
    public void add(int window, Bytes block) {
        for (RowReader row = new RowReader(block); row.next(); ) {
            boolean isFellowMember = row.aggregate() == Aggregate.DISTINCT && meters.contains(RowShare.meterOf(row));
            if (backfilled.hasSeriesOf(row)
                    || totals.hasSeriesOf(row)
                    || (isFellowMember && totals.memoryBytes() < MOST_BYTES)) {
                totals.add(row);
            }
        }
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

package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads some of one window's rows with their adjustments, for the guard to measure a backfill's difference against. */
final class TotalsSoFar implements RowSink {
    /** Past this it takes no further rows. Only a distinct meter has more of them than the backfill. */
    private static final long MOST_BYTES = 8 << 20;

    private final LedgerClient ledger;
    private final Set<Long> meters = new HashSet<>();
    private final RowTable totals = new RowTable();

    private TotalsSoFar(LedgerClient ledger) {
        this.ledger = ledger;
    }

    /** For the tenants and meters of those rows. A window that is pending has what its final smallest windows have. */
    static CompletableFuture<Bytes> read(LedgerClient ledger, long smallestS, Window window, Bytes rows) {
        TotalsSoFar sink = new TotalsSoFar(ledger);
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
                .thenCompose(reads -> sink.adjust(AdjustmentSpan.of(WindowRun.of(window), wanted, Long.MAX_VALUE)));
    }

    private static boolean isPending(WindowRows read) {
        return read.header() == null && !read.expired();
    }

    private CompletableFuture<Bytes> adjust(@Nullable AdjustmentSpan left) {
        return left == null
                ? CompletableFuture.completedFuture(totals.encode())
                : ledger.adjustmentsOf(left).thenCompose(page -> {
                    page.blocks().forEach(block -> add(0, block.rows()));
                    return adjust(left.after(page));
                });
    }

    @Override
    public void add(int window, Bytes block) {
        for (RowReader row = new RowReader(block); row.next(); ) {
            if (meters.contains(RowShare.meterOf(row))
                    && (totals.memoryBytes() < MOST_BYTES || totals.hasSeriesOf(row))) {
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

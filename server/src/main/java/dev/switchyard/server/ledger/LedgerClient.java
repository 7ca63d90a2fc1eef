package dev.switchyard.server.ledger;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.core.level.LevelQuery;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Linearizable reads of the ledger from any node. A future fails if the ledger cannot be sure in time. */
public interface LedgerClient {
    /** Waits up to {@code wait} for a pending window to turn final. It holds the rows in memory, and fails with {@link RowSink.TooLarge} if they are too many for that. */
    CompletableFuture<WindowView> window(Window window, Selection rows, Duration wait);

    /** Empty if the rows are too many for one small reply, or lie in a shard. */
    CompletableFuture<Optional<TenantWindow>> smallWindow(Window window, String tenant);

    /** Any number of rows, of consecutive windows. If there are several, their headers may lack the ticks of amendments. */
    CompletableFuture<List<WindowRead>> read(Window first, int count, Selection rows, RowSink sink);

    /** Of a guarded window, for the series of those rows. It needs the second cluster version. */
    CompletableFuture<GuardedSides> guardedSides(Window window, Bytes rows);

    /** The span's first page. */
    CompletableFuture<AdjustmentSpan.Page> adjustmentsOf(AdjustmentSpan span);

    /** Its position may be 0 if the tenant has no adjustment in the {@code adjusted} windows, which saves asking for them. */
    CompletableFuture<InvoiceStanding> invoiceStanding(String tenant, List<WindowRun> runs, List<WindowRun> adjusted);

    /** Likewise, for a reader that may have copies of sealed windows. It needs the third cluster version. */
    CompletableFuture<PeriodStanding> periodStanding(String tenant, List<WindowRun> runs, List<WindowRun> adjusted);

    /** Empty if no build has ever defined a level. */
    CompletableFuture<Optional<LevelQuery.Answer>> levels(LevelQuery query);

    /** With this cluster's corrections. It fails while a restore is awaited. */
    CompletableFuture<History> history();

    /** Whether the adjustments hold all that was backfilled for the tenant before this call. It waits a little for that. */
    CompletableFuture<Boolean> hasBackfillsOf(String tenant);

    /** By log, its confirmed backfills that are not adjustments after a short wait; empty for one that does not answer. */
    CompletableFuture<List<Optional<List<WaitingBackfills>>>> waitingBackfills();

    /** The epoch that fixed the window's owners; empty if it has not opened. */
    CompletableFuture<Optional<Epoch>> owners(Window window);

    /**
     * The windows with rows that turned final, were amended or were sealed after a position, in order of position.
     * Each appears once, with its newest change. Waits up to {@code wait} if there are none.
     */
    CompletableFuture<List<WindowHeader>> changes(long afterPosition, int limit, Duration wait);

    /** Counts by bucket over the last few final smallest windows. */
    CompletableFuture<long[]> traffic();

    CompletableFuture<LedgerSummary> summary();

    /** Its only write. See {@link Revise.GiveUp}. */
    CompletableFuture<?> giveUp(Flaw flaw);
}

package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.rows.LevelTotals;
import dev.switchyard.core.spill.PageCursor;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.WindowRead;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One tenant's sum over many windows, in one group of a sorter, and its adjusted sum in the next.
 *
 * @param fixedThroughS see {@link dev.switchyard.server.ledger.PeriodStanding}
 */
record UsageTotals(
        int group,
        SpanAdjustments adjustments,
        InvoiceStanding standing,
        long fixedThroughS,
        boolean backfillsAwaited) {
    static final String PENDING = "pending";

    record Overall(String status, boolean sealed) {
        static Overall of(List<WindowRead> windows, boolean incompleteWanted) {
            boolean allFinal = true;
            boolean allSealed = true;
            for (WindowRead window : windows) {
                WindowHeader header = WindowReply.headerOf(window.rows(), incompleteWanted);
                allFinal &= header != null;
                allSealed &= header != null && header.sealed();
            }
            boolean complete =
                    windows.stream().noneMatch(window -> window.rows().origin() == Origin.INCOMPLETE);
            return new Overall(!allFinal ? PENDING : complete ? "final" : "incomplete", allSealed && complete);
        }
    }

    /** A reply would have said that it is sealed, though backfills may be missing from it, or be stale. */
    static final class BackfillsUnchecked extends RuntimeException {
        private static final long serialVersionUID = 1;

        BackfillsUnchecked() {
            super(null, null, false, false);
        }
    }

    /** People invoice from a sealed reply, so one whose windows have sealed must have its corrections whole too. */
    Overall withCorrections(Overall ofWindows, boolean incompleteWanted) {
        if (!ofWindows.sealed()) {
            return unsealed(ofWindows.status());
        }
        if (!backfillsAwaited || !standing.sealed()) {
            throw new BackfillsUnchecked();
        }
        String awaited = standing.awaited();
        if (awaited != null) {
            throw new Problem(503, awaited);
        }
        if (!incompleteWanted) {
            requireFlawless(standing);
        }
        return standing.flaws().isEmpty() ? ofWindows : new Overall("incomplete", false);
    }

    static void requireFlawless(InvoiceStanding standing) {
        if (!standing.flaws().isEmpty()) {
            throw new Problem(410, standing.flaws().get(0) + ". Add incomplete=true to read what there is");
        }
    }

    /** Nobody invoices from it, so a total that may be short is marked, and not refused. */
    Overall unsealed(String status) {
        boolean whole = standing.flaws().isEmpty() && !standing.awaitsBackfills();
        return new Overall(whole || status.equals(PENDING) ? status : "incomplete", false);
    }

    void add(Window window, Bytes block, RowSorter sorter) {
        Bytes counted = LevelTotals.counted(block);
        if (standing.restatements() == null && !counted.equals(block)) {
            throw LevelRead.notKnownYet();
        }
        sorter.add(group, counted);
        sorter.add(group + 1, adjustments.pass(window, counted));
    }

    /** Once, after the last block. */
    CompletableFuture<Void> adjust(RowSorter sorter, Executor threads) {
        return adjustments.pour(block -> sorter.add(group + 1, block), threads);
    }

    /** After any earlier groups have been read. */
    Source<JsonParts.Step> fields(JsonParts json, PageCursor groups) {
        return json.array("totals", json.meterTotals(groups.sorted(group)))
                .then(() -> json.array("adjusted_totals", json.meterTotals(groups.sorted(group + 1))));
    }
}

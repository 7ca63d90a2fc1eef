package dev.switchyard.server.ledger;

import dev.switchyard.core.invoice.Obstacles;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.protocol.Settings;
import java.util.concurrent.CompletableFuture;

/** The standing of an invoice with every reason, for a reader that looks at no window itself. */
public record WholeStanding(RemoteLedger ledger, Settings settings) {
    /** Only the logs know of backfills that the ledger lacks, so they speak first. */
    public CompletableFuture<InvoiceStanding> of(InvoiceStanding.Query query) {
        String tenant = query.tenant();
        return (tenant == null
                        ? ledger.backlog().logsBehind()
                        : ledger.backlog().logsBehind(tenant))
                .thenCompose(behind ->
                        inLedger(query).thenApply(standing -> behind == 0 ? standing : standing.awaitingBackfills()));
    }

    /** The history comes first, since a window can get an order until it has sealed. */
    private CompletableFuture<InvoiceStanding> inLedger(InvoiceStanding.Query query) {
        return ledger.backups()
                .history()
                .thenCompose(found -> found.map(history -> new Obstacles(history, Unfinished.NONE, settings))
                        .map(obstacles -> ledger.invoiceStanding(query)
                                .thenApply(standing -> obstacles.withWindows(standing, query.runs())))
                        .orElseGet(
                                () -> CompletableFuture.completedFuture(Unfinished.NONE.standingOf(query, 0, false))));
    }
}

package dev.switchyard.server.inbox;

import dev.switchyard.client.BatchResult;
import dev.switchyard.core.inbox.Receipt;
import dev.switchyard.core.inbox.Runs;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.server.ingest.Gateway;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stores what it can in the node's inbox, and takes the rest to their homes. */
public record StoringGateway(Gateway homes, InboxService inboxes) implements Gateway {
    @Override
    public CompletableFuture<BatchResult> submit(Bytes events, int count, @Nullable PieceTable pieces) {
        return homes.submit(events, count, pieces);
    }

    @Override
    public CompletableFuture<BatchResult> backfill(Bytes events, int count) {
        return homes.backfill(events, count);
    }

    @Override
    public CompletableFuture<BatchResult> store(Bytes events, int count, PieceTable pieces) {
        InboxMachine inbox = inboxes.open();
        if (inbox == null) {
            return submit(events, count, pieces);
        }
        long beganNs = System.nanoTime();
        CompletableFuture<Receipt> stored = new CompletableFuture<>();
        Bytes copied = inbox.store(events, count, pieces, stored);
        return stored.thenCompose(
                receipt -> withTheRest(receipt, (System.nanoTime() - beganNs) / 1000, copied, count, pieces));
    }

    private CompletableFuture<BatchResult> withTheRest(
            Receipt receipt, long storeUs, Bytes events, int count, PieceTable pieces) {
        int rest = count - receipt.stored().cardinality();
        if (rest == 0 || receipt.inDoubt()) {
            return CompletableFuture.completedFuture(new StoredResult(receipt, storeUs, count, null));
        }
        return rest == count
                ? submit(events, count, pieces)
                : submit(Runs.only(events, place -> !receipt.stored().get(place)), rest, pieces)
                        .thenApply(judged -> new StoredResult(receipt, storeUs, count, judged));
    }
}

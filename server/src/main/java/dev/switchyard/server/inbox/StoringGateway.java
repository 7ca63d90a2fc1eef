package dev.switchyard.server.inbox;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.server.ingest.Gateway;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stores what it can in an inbox, and takes the rest to their homes. */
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
        return new Storing(homes, inboxes, count, pieces).begin(events);
    }
}

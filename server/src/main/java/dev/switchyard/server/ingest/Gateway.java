package dev.switchyard.server.ingest;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.PieceTable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes events for any partition to that partition's leader. Any thread may call it, and it never blocks. */
public interface Gateway {
    /**
     * The future always completes normally, within a few seconds. It does so while it holds up the routing for the
     * whole node, so do any work in a task of its own.
     *
     * @param events a run in {@link EventFormat} of any length, which is copied: the caller may reuse its array
     * @param count how many events it has
     */
    default CompletableFuture<BatchResult> submit(Bytes events, int count) {
        return submit(events, count, null);
    }

    /** The same, for events whose rests may be packed with these pieces. */
    CompletableFuture<BatchResult> submit(Bytes events, int count, @Nullable PieceTable pieces);

    /** As {@link #submit}, but events may be answered {@code STORED}, before any home has judged them. */
    default CompletableFuture<BatchResult> store(Bytes events, int count, PieceTable pieces) {
        return submit(events, count, pieces);
    }

    /** As {@link #submit}, but an event that is too late and has never counted becomes an adjustment. */
    CompletableFuture<BatchResult> backfill(Bytes events, int count);
}

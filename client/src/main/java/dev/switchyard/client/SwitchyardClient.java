package dev.switchyard.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Sends usage events straight to the nodes that lead their partitions, or to inboxes, and sends them again until each has a verdict.
 * Threads may share one client. Futures always complete normally, on one thread of the client's.
 */
public interface SwitchyardClient extends AutoCloseable {
    static ClientBuilder builder() {
        return new ClientBuilder();
    }

    /** Blocks while the client's memory is full. Events sent one by one still travel in batches. */
    CompletableFuture<SendResult> send(UsageEvent event) throws InterruptedException;

    /** Blocks while the client's memory is full. The batch is copied, so it can be reused once this returns. */
    CompletableFuture<BatchResult> send(EventBatch batch) throws InterruptedException;

    /** Waits until every event sent before this call has its result. */
    void flush() throws InterruptedException;

    /**
     * Flushes, waits for what callbacks send meanwhile, then disconnects. Every thread that calls it waits. If one is
     * interrupted, whatever has no verdict yet gets {@code UNKNOWN}.
     */
    @Override
    void close();

    /** Disconnects after at most this long. Whatever has no verdict by then gets {@code UNKNOWN}. */
    void close(Duration patience);
}

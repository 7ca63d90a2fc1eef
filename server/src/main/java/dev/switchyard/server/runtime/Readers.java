package dev.switchyard.server.runtime;

import dev.switchyard.core.ledger.reply.Selection;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;

/**
 * The threads that encode and decode answers.
 *
 * @param prompt for whatever the guard, a window's close, an operator or one tenant waits for
 * @param bulk for reads of many rows. On a busy core these give way to acks; see node-jvm.options.
 */
public record Readers(ExecutorService prompt, ExecutorService bulk) implements AutoCloseable {
    public static Readers start(String name, int threads) {
        return new Readers(
                Pools.start(name, threads, Thread.NORM_PRIORITY),
                Pools.start("bulk-" + name, threads, Thread.MIN_PRIORITY));
    }

    public Executor of(Selection rows) {
        return of(rows.tenant() == null);
    }

    public Executor of(boolean large) {
        return large ? bulk : prompt;
    }

    @Override
    public void close() {
        prompt.shutdownNow();
        bulk.shutdownNow();
    }
}

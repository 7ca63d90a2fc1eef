package dev.switchyard.connectors;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.Undecodable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells the cluster of events that could not be decoded, for its metrics and its list of refused events. Nothing waits
 * for that, since valid events would grow late behind a slow node, and the sender has its own report or dead letters.
 */
final class InvalidReports implements AutoCloseable {
    private static final int MAX_WAITING = 10_000;
    private static final long CLOSE_PATIENCE_S = 10;

    private final Consumer<List<Undecodable>> cluster;
    private final BlockingQueue<Undecodable> waiting = new ArrayBlockingQueue<>(MAX_WAITING);
    /** One task that has not begun is enough, as it takes all that waits. */
    private final ExecutorService thread = new ThreadPoolExecutor(
            1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(1), new ThreadPoolExecutor.DiscardPolicy());

    private final Outage outage = new Outage("the cluster to list invalid events, which go unlisted meanwhile");
    private volatile boolean dropped;

    InvalidReports(Consumer<List<Undecodable>> cluster) {
        this.cluster = cluster;
    }

    void add(List<Undecodable> events) {
        if (!events.stream().allMatch(waiting::offer)) {
            dropped = true;
        }
        if (!events.isEmpty()) {
            thread.execute(this::report);
        }
    }

    @Override
    public void close() {
        thread.shutdown();
        try {
            boolean unused = thread.awaitTermination(CLOSE_PATIENCE_S, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        waiting.clear();
        thread.shutdownNow();
    }

    private void report() {
        while (!waiting.isEmpty()) {
            List<Undecodable> some = new ArrayList<>();
            waiting.drainTo(some, Undecodable.MAX_IN_A_REPORT);
            try {
                cluster.accept(some);
                if (dropped) {
                    dropped = !waiting.isEmpty();
                    outage.note("they come faster than it takes them");
                } else {
                    outage.end();
                }
            } catch (ApiException e) {
                outage.note(e.getMessage());
            }
        }
    }
}

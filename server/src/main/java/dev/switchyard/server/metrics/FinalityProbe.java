package dev.switchyard.server.metrics;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.ledger.LedgerClient;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Measures the time to final as a reader sees it, by waiting for each smallest window in turn. */
public final class FinalityProbe implements AutoCloseable {
    private static final Duration WAIT = Duration.ofSeconds(30);
    private static final long RETRY_MS = 250;

    private final LedgerClient ledger;
    private final Settings settings;
    private final NodeMetrics metrics;
    private final Clock clock;
    private volatile boolean closed;

    /** Starts at once. */
    public FinalityProbe(LedgerClient ledger, Settings settings, NodeMetrics metrics, Clock clock) {
        this.ledger = ledger;
        this.settings = settings;
        this.metrics = metrics;
        this.clock = clock;
        awaitNext();
    }

    @Override
    public void close() {
        closed = true;
    }

    private void awaitNext() {
        Window next = Window.containing(settings.smallestS(), clock.instant().getEpochSecond() - settings.graceS());
        later(dueMs(next) - clock.millis(), next);
    }

    private void later(long delayMs, Window window) {
        CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> read(window));
    }

    private void read(Window window) {
        if (closed) {
            return;
        }
        if (dueMs(window) > clock.millis() + WAIT.toMillis()) {
            awaitNext(); // The clock had jumped, and has been put right.
            return;
        }
        ledger.window(window, Selection.NONE, WAIT).whenComplete((view, failure) -> {
            if (failure != null || (view.header() == null && !view.expired())) {
                later(RETRY_MS, window);
                return;
            }
            metrics.observeTimeToFinal(Math.max(0, clock.millis() - dueMs(window)) / 1e3);
            awaitNext();
        });
    }

    private long dueMs(Window window) {
        return settings.closesAtS(window) * 1000;
    }
}

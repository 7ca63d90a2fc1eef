package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.StaleBackfills;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * How much of a node's logs a recompute still needs for its {@link StaleBackfills}, whatever the retention. Only the ledger's
 * root knows, and it is asked only after a recompute. Any thread may call it.
 */
public final class LogForMending {
    private static final long ASK_EVERY_MS = 1_000;

    private final Supplier<CompletableFuture<RemoteAdjustments.Cut>> ledger;
    private final LongSupplier nowMs;

    /** Whether a recompute has begun, and has yet to list its backfills. */
    private boolean held;

    private long readEpoch;
    private long orderedEpoch;
    private long answeredEpoch;
    private long neededAfterS = Long.MAX_VALUE;
    private long askAtMs = Long.MIN_VALUE;

    LogForMending(Supplier<CompletableFuture<RemoteAdjustments.Cut>> ledger, LongSupplier nowMs) {
        this.ledger = ledger;
        this.nowMs = nowMs;
    }

    /** The log after this time must stay. While that is not known, all of it must. */
    public synchronized long neededAfterS(Timeline timeline, Settings settings) {
        if (timeline.routing().newestNumber() > readEpoch) {
            read(timeline, settings);
        }
        if (held) {
            return 0;
        }
        if ((answeredEpoch < orderedEpoch || neededAfterS != Long.MAX_VALUE) && nowMs.getAsLong() >= askAtMs) {
            askAtMs = Long.MAX_VALUE;
            var unused = ledger.get().thenAccept(this::answered).whenComplete((done, failure) -> rest());
        }
        return answeredEpoch >= orderedEpoch ? neededAfterS : 0;
    }

    private void read(Timeline timeline, Settings settings) {
        readEpoch = timeline.routing().newestNumber();
        Collection<Epoch> orders =
                new Recomputes(timeline, settings).lastOrders().values();
        held = orders.stream()
                .map(Epoch::order)
                .anyMatch(order -> order != null && order.kind() == LedgerOrder.Kind.HOLD);
        orderedEpoch = orders.stream().mapToLong(Epoch::number).max().orElse(0);
    }

    private synchronized void answered(RemoteAdjustments.Cut cut) {
        answeredEpoch = cut.epoch();
        neededAfterS = cut.unfinished().toMend().stream()
                .mapToLong(stale -> stale.window().startS() - 1)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private synchronized void rest() {
        askAtMs = nowMs.getAsLong() + ASK_EVERY_MS;
    }
}

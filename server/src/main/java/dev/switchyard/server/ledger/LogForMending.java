package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.StaleBackfills;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * How much of a node's logs a recompute still needs for its {@link StaleBackfills}, whatever the retention. A guard's
 * repair cannot be refused, so its unsealed windows need theirs beforehand. Only the ledger's root knows, and it is asked only
 * during a guard and after a recompute. Any thread may call it.
 */
public final class LogForMending {
    private static final long ASK_EVERY_MS = 1_000;

    /** A guard's windows start from one time, and the last of them is due to seal at the other. */
    private record Guarded(long fromS, long endsAtS) {}

    private final Supplier<CompletableFuture<LedgerSummary>> ledger;
    private final LongSupplier nowMs;

    /** Whether a recompute has begun, and has yet to list its backfills. */
    private boolean held;

    private List<Guarded> guards = List.of();
    private long sealedThroughS;
    private long readEpoch;
    private long orderedEpoch;
    private long answeredEpoch;
    private long staleAfterS = Long.MAX_VALUE;
    private long askAtMs = Long.MIN_VALUE;

    LogForMending(Supplier<CompletableFuture<LedgerSummary>> ledger, LongSupplier nowMs) {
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
        long neededAfterS = Math.min(staleAfterS, guardedAfterS(settings));
        boolean known = answeredEpoch >= orderedEpoch;
        if ((!known || neededAfterS != Long.MAX_VALUE) && nowMs.getAsLong() >= askAtMs) {
            askAtMs = Long.MAX_VALUE;
            var unused = ledger.get().thenAccept(this::answered).whenComplete((done, failure) -> rest());
        }
        return known ? neededAfterS : 0;
    }

    private long guardedAfterS(Settings settings) {
        long unsealedFromS = Window.containing(
                        settings.largestS(), sealedThroughS - Math.max(settings.latenessS(), settings.graceS()))
                .startS();
        return guards.stream()
                .filter(guard -> sealedThroughS < guard.endsAtS())
                .mapToLong(guard -> Math.max(guard.fromS(), unsealedFromS) - 1)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private void read(Timeline timeline, Settings settings) {
        readEpoch = timeline.routing().newestNumber();
        Recomputes recomputes = new Recomputes(timeline, settings);
        guards = recomputes.guards().stream()
                .map(terms -> windowsOf(terms, recomputes))
                .toList();
        Collection<Epoch> orders = recomputes.lastOrders().values();
        held = orders.stream()
                .map(Epoch::order)
                .anyMatch(order -> order != null && order.kind() == LedgerOrder.Kind.HOLD);
        orderedEpoch = orders.stream().mapToLong(Epoch::number).max().orElse(0);
    }

    private static Guarded windowsOf(GuardTerms terms, Recomputes recomputes) {
        List<Epoch> epochs = recomputes.timeline().routing().epochs().stream()
                .filter(epoch -> !epoch.buckets(terms.baseLane()).isEmpty())
                .toList();
        boolean goesOn = epochs.contains(recomputes.timeline().routing().newest());
        return new Guarded(epochs.get(0).effectiveFromS(), goesOn ? Long.MAX_VALUE : recomputes.endsAtS(terms));
    }

    /** One answer has both, so a window that a repair has let seal is listed by then. */
    private synchronized void answered(LedgerSummary summary) {
        answeredEpoch = summary.epoch();
        sealedThroughS =
                Sealing.throughS(summary.sealing().sealedS(), summary.sealing().holds());
        staleAfterS = summary.toMend().stream()
                .mapToLong(stale -> stale.window().startS() - 1)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private synchronized void rest() {
        askAtMs = nowMs.getAsLong() + ASK_EVERY_MS;
    }
}

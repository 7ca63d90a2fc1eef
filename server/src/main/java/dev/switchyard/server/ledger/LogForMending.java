package dev.switchyard.server.ledger;

import dev.switchyard.core.control.GuardedLog;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LevelPatch;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How much of a node's logs a recompute still needs for its windows' backfills, whatever the retention. A guard's
 * repair cannot be refused, so its unsealed windows need theirs beforehand. Only the ledger's root knows, and it is asked only
 * during a guard, after a recompute, and after a {@link LevelPatch}, whose late starts need the log too. Any thread may call it.
 */
public final class LogForMending {
    private static final long ASK_EVERY_MS = 1_000;

    private final Supplier<CompletableFuture<LedgerSummary>> ledger;
    private final LongSupplier nowMs;

    /** Whether a recompute has begun, and has yet to list its backfills. */
    private boolean held;

    private @Nullable GuardedLog guarded;
    private List<LevelPatch> patches = List.of();
    private long sealedThroughS;
    private long readEpoch;
    private long orderedEpoch;
    private long answeredEpoch;
    private long staleAfterS = Long.MAX_VALUE;
    private long askAtMs = Long.MIN_VALUE;

    public LogForMending(Supplier<CompletableFuture<LedgerSummary>> ledger, LongSupplier nowMs) {
        this.ledger = ledger;
        this.nowMs = nowMs;
    }

    /**
     * The log after this time must stay. While that is not known, all of it must.
     *
     * @param expiredS the retention alone keeps the log after this time
     */
    public synchronized long neededAfterS(Timeline timeline, Settings settings, long expiredS) {
        if (timeline.routing().newestNumber() > readEpoch) {
            read(timeline, settings);
        }
        if (held) {
            return 0;
        }
        long neededAfterS =
                guarded == null ? staleAfterS : Math.min(staleAfterS, guarded.afterS(sealedThroughS, timeline));
        boolean mayGetOrders = false;
        for (LevelPatch patch : patches) {
            long missedUntilS = patch.missedUntilS(timeline.routing(), timeline.timeS());
            // A backfill can bring a late start at any time, and its search uses the log while that is there.
            mayGetOrders |= expiredS <= missedUntilS;
            if (sealedThroughS < settings.sealsAtS(Window.containing(settings.largestS(), missedUntilS))) {
                neededAfterS = Math.min(
                        neededAfterS,
                        Window.containing(settings.largestS(), patch.firstS()).startS() - 1);
            }
        }
        boolean known = answeredEpoch >= orderedEpoch;
        if ((!known || mayGetOrders || neededAfterS != Long.MAX_VALUE) && nowMs.getAsLong() >= askAtMs) {
            askAtMs = Long.MAX_VALUE;
            var unused = ledger.get().thenAccept(this::answered).whenComplete((done, failure) -> rest());
        }
        return known ? neededAfterS : 0;
    }

    private void read(Timeline timeline, Settings settings) {
        readEpoch = timeline.routing().newestNumber();
        Recomputes recomputes = new Recomputes(timeline, settings);
        guarded = new GuardedLog(recomputes, any -> true);
        patches = LevelPatch.allIn(timeline.routing(), settings);
        held = recomputes.holdsAny();
        orderedEpoch = recomputes.lastOrders().values().stream()
                .mapToLong(Epoch::number)
                .reduce(recomputes.mayHaveInherited() ? readEpoch : 0, Math::max);
    }

    /** One answer has both, so a window that a repair has let seal is listed by then. */
    private synchronized void answered(LedgerSummary summary) {
        answeredEpoch = summary.epoch();
        sealedThroughS =
                Sealing.throughS(summary.sealing().sealedS(), summary.sealing().holds());
        staleAfterS = summary.toMend().stream()
                .mapToLong(order -> order.target().fromS() - 1)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private synchronized void rest() {
        askAtMs = nowMs.getAsLong() + ASK_EVERY_MS;
    }
}

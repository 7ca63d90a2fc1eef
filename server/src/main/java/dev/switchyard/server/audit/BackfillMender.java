package dev.switchyard.server.audit;

import dev.switchyard.core.adjustment.StaleBackfills;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.RemoteAdjustments;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.GroupCaller;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restates each window with {@link StaleBackfills} once it has sealed. Two nodes may do so at once, which only wastes work. */
public final class BackfillMender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackfillMender.class);
    private static final long LOOK_EVERY_MS = 500;
    private static final long REST_MS = 10_000;

    private final Restatement.Services node;
    private final BooleanSupplier isOnDuty;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("mending", true));
    private long mendedEpoch;
    private long restUntilMs = Long.MIN_VALUE;

    /** @param isOnDuty true on about one node at a time */
    public BackfillMender(
            Settings settings,
            ClusterLink link,
            RemoteLedger ledger,
            GroupCaller caller,
            Executor pool,
            BooleanSupplier isOnDuty) {
        node = Restatement.Services.of(settings, link, ledger, caller, pool);
        this.isOnDuty = isOnDuty;
        thread.scheduleWithFixedDelay(this::look, LOOK_EVERY_MS, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    private void look() {
        try {
            if (Loop.nowMs() >= restUntilMs && isOnDuty.getAsBoolean() && hasNewRecompute()) {
                RemoteAdjustments.Cut cut = node.ledger().adjustments().cut().join();
                mendedEpoch = cut.mendedEpoch();
                cut.due().stream().filter(StaleBackfills.Stale::canBeMended).forEach(this::mend);
            }
        } catch (RuntimeException e) {
            LOG.debug("The ledger did not say which backfills are stale", e);
        }
    }

    private boolean hasNewRecompute() {
        return node.link().timeline().routing().epochs().stream()
                .filter(epoch -> epoch.number() > mendedEpoch)
                .map(Epoch::order)
                .anyMatch(order -> order != null && order.kind() == LedgerOrder.Kind.REPLACE);
    }

    private void mend(StaleBackfills.Stale stale) {
        Map<String, Build> builds = node.link().builds();
        String version = builds.containsKey(stale.version()) || stale.like() == null ? stale.version() : stale.like();
        Build build = builds.get(version);
        try {
            if (build == null) {
                throw new Problem(409, version + " is retired");
            }
            Restatement.mend(node, stale, version, build);
        } catch (RuntimeException e) {
            restUntilMs = Loop.nowMs() + REST_MS;
            LOG.warn(
                    "Could not restate the backfills of {}: {}",
                    stale.window(),
                    Futures.cause(e).getMessage());
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}

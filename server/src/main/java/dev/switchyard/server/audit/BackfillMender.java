package dev.switchyard.server.audit;

import dev.switchyard.core.adjustment.StaleBackfills;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.ledger.RemoteAdjustments;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.runtime.LastingFailures;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.GroupCaller;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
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
    private static final String TASK = "restate the backfills of a recomputed window, which invoices wait for";

    private final LastingFailures failures;
    private final Restatement.Services node;
    private final KeptBuilds keptBuilds;
    private final BooleanSupplier isOnDuty;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("mending", true));
    private boolean hasKeptOlderBuilds;
    private long mendedEpoch;
    private long restUntilMs = Long.MIN_VALUE;

    /** @param isOnDuty true on about one node at a time */
    public BackfillMender(
            Settings settings,
            ClusterLink link,
            RemoteLedger ledger,
            GroupCaller caller,
            Executor pool,
            LastingFailures failures,
            BooleanSupplier isOnDuty) {
        this.failures = failures;
        node = Restatement.Services.of(settings, link, ledger, caller, pool);
        keptBuilds = new KeptBuilds(link, ledger.adjustments());
        this.isOnDuty = isOnDuty;
        thread.scheduleWithFixedDelay(this::look, LOOK_EVERY_MS, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    private void look() {
        try {
            if (!isOnDuty.getAsBoolean()) {
                failures.ended(TASK);
            } else if (!hasKeptOlderBuilds) {
                keptBuilds.keepThoseOfOlderReleases();
                hasKeptOlderBuilds = true;
            } else if (Loop.nowMs() >= restUntilMs && hasNewRecompute()) {
                mendDue(node.ledger().adjustments().cut().join());
            }
        } catch (RuntimeException e) {
            LOG.debug("The ledger did not say which backfills are stale", e);
        }
    }

    private void mendDue(RemoteAdjustments.Cut cut) {
        List<StaleBackfills.Stale> waiting = cut.unfinished().toMend();
        mendedEpoch = waiting.isEmpty() ? cut.epoch() : 0;
        List<String> causes = new ArrayList<>();
        for (StaleBackfills.Stale stale :
                waiting.stream().filter(cut.due()::contains).toList()) {
            try {
                Restatement.mend(node, stale);
            } catch (RuntimeException e) {
                causes.add(stale.window() + ": " + Futures.cause(e).getMessage());
                node.ledger().adjustments().offer(stale.mendFailed()).join();
            }
        }
        if (causes.isEmpty()) {
            failures.ended(TASK);
        } else {
            restUntilMs = Loop.nowMs() + REST_MS;
            failures.failed(TASK, causes.get(0));
        }
    }

    private boolean hasNewRecompute() {
        return node.link().timeline().routing().epochs().stream()
                .filter(epoch -> epoch.number() > mendedEpoch)
                .map(Epoch::order)
                .anyMatch(order -> order != null && order.kind() == LedgerOrder.Kind.REPLACE);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}

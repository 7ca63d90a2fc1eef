package dev.switchyard.server.audit;

import dev.switchyard.core.restate.Mender;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.runtime.LastingFailures;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.transport.GroupCaller;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's {@link Mender} while that node is on duty, and shows its failures in {@code status}. */
public final class BackfillMender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackfillMender.class);
    private static final long LOOK_EVERY_MS = 500;

    private static final String TASK =
            "restate the backfills of a recomputed window, or a level's late starts, which invoices wait for";

    private final LastingFailures failures;
    private final Mender mender;
    private final BooleanSupplier isOnDuty;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("mending", true));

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
        mender = new Mender(RemoteRestating.blocking(settings, link, ledger, caller, pool, new HeapFiles()));
        this.isOnDuty = isOnDuty;
        thread.scheduleWithFixedDelay(this::look, LOOK_EVERY_MS, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    private void look() {
        try {
            if (!isOnDuty.getAsBoolean()) {
                failures.ended(TASK);
            } else if (mender.isDue(Loop.nowMs())) {
                mender.mendAll(Loop::nowMs).ifPresent(this::show);
            }
        } catch (RuntimeException e) {
            LOG.warn("Mending failed, and goes on", e);
        }
    }

    private void show(List<String> causes) {
        if (causes.isEmpty()) {
            failures.ended(TASK);
        } else {
            failures.failed(TASK, causes.get(0));
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}

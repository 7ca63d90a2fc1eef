package dev.switchyard.server.control;

import dev.switchyard.core.control.clock.ClockNews;
import dev.switchyard.core.control.clock.ClockTrouble;
import dev.switchyard.core.control.clock.RealTimeBound;
import dev.switchyard.core.control.clock.TimeWitness;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.raft.Disk;
import dev.switchyard.server.runtime.Boot;
import dev.switchyard.server.runtime.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's wall clock and its {@link TimeWitness}, which is kept on disk so that it lasts as long as the boot. */
final class NodeClock {
    private static final Logger LOG = LoggerFactory.getLogger(NodeClock.class);
    private static final long SAVE_AFTER_DRIFT_MS = 500;
    private static final long ASK_KERNEL_EVERY_MS = 5000;

    private final Path file;
    private final LongSupplier wallMs;
    private final Executor disk;
    private final TimeWitness witness;
    private final RealTimeBound realTime = new RealTimeBound();
    private @Nullable Long savedMs;
    private boolean troubled;
    private volatile boolean synchronizedClock;
    private long askedKernelAtMs = Loop.nowMs();

    record Saved(String boot, long bootedAtMs) {}

    NodeClock(Path file, LongSupplier wallMs, Executor disk) {
        this.file = file;
        this.wallMs = wallMs;
        this.disk = disk;
        witness = new TimeWitness(load(file));
        if (witnessedMs() == null) {
            askKernel();
        }
    }

    long wallMs() {
        return wallMs.getAsLong();
    }

    synchronized @Nullable Long witnessedMs() {
        Long timeMs = witness.timeMs(Boot.elapsedMs());
        realTime.witness(timeMs, Loop.nowMs());
        return timeMs;
    }

    /** Whether the kernel vouches for the wall clock. It is asked only while this node has no witness. */
    synchronized boolean isSynchronized() {
        if (witness.bootedAtMs() != null) {
            return false;
        }
        if (Loop.nowMs() - askedKernelAtMs > ASK_KERNEL_EVERY_MS) {
            askedKernelAtMs = Loop.nowMs();
            CompletableFuture.runAsync(this::askKernel);
        }
        return synchronizedClock;
    }

    /** The kernel knows nothing of a clock that a fault test has shifted. */
    private void askKernel() {
        synchronizedClock =
                Math.abs(wallMs() - System.currentTimeMillis()) < SAVE_AFTER_DRIFT_MS && KernelClock.isSynchronized();
    }

    synchronized OptionalLong latestRealTimeMs() {
        return realTime.latestMs(wallMs(), Loop.nowMs());
    }

    synchronized void hear(ClockNews news) {
        ClockTrouble told = news.trouble();
        if (told != null && !troubled) {
            LOG.warn("{}", told.message());
        }
        troubled = told != null;
        realTime.hear(news, wallMs(), Loop.nowMs());
        witness.hear(news, wallMs(), Boot.elapsedMs());
        realTime.witness(witness.timeMs(Boot.elapsedMs()), Loop.nowMs());
        Long bootedAtMs = witness.bootedAtMs();
        if (bootedAtMs != null && (savedMs == null || Math.abs(bootedAtMs - savedMs) > SAVE_AFTER_DRIFT_MS)) {
            savedMs = bootedAtMs;
            disk.execute(() -> save(new Saved(Boot.ID, bootedAtMs)));
        }
    }

    /** As control's leader has lately said. */
    synchronized @Nullable ClockTrouble trouble() {
        return realTime.trouble(Loop.nowMs());
    }

    private static @Nullable Long load(Path file) {
        try {
            Saved saved = Disk.readRecord(file, Saved.class);
            if (saved == null && Files.exists(file)) {
                // Earlier releases wrote plain JSON. A damaged record is not that either.
                saved = Json.decode(Bytes.of(Files.readAllBytes(file)), Saved.class);
            }
            return saved != null && Boot.ID.equals(saved.boot()) ? saved.bootedAtMs() : null;
        } catch (IOException | MalformedException e) {
            LOG.warn("Cannot read {}, so this node cannot vouch for how long it was down: {}", file, e.toString());
            return null;
        }
    }

    private void save(Saved saved) {
        try {
            Disk.writeRecord(file, saved);
        } catch (IOException e) {
            LOG.warn("Cannot save {}: {}", file, e.toString());
        }
    }
}

package dev.switchyard.server.control;

import dev.switchyard.core.control.clock.ClockNews;
import dev.switchyard.core.control.clock.ClockTrouble;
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
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's wall clock and its {@link TimeWitness}, which is kept on disk so that it lasts as long as the boot. */
final class NodeClock {
    private static final Logger LOG = LoggerFactory.getLogger(NodeClock.class);
    private static final long SAVE_AFTER_DRIFT_MS = 500;
    private static final long NEWS_FRESH_MS = 5000;

    private final Path file;
    private final LongSupplier wallMs;
    private final Executor disk;
    private final TimeWitness witness;
    private @Nullable Long savedMs;
    private @Nullable ClockTrouble trouble;
    private long heardAtMs;

    record Saved(String boot, long bootedAtMs) {}

    NodeClock(Path file, LongSupplier wallMs, Executor disk) {
        this.file = file;
        this.wallMs = wallMs;
        this.disk = disk;
        witness = new TimeWitness(load(file));
    }

    long wallMs() {
        return wallMs.getAsLong();
    }

    synchronized @Nullable Long witnessedMs() {
        return witness.timeMs(Boot.elapsedMs());
    }

    synchronized void hear(ClockNews news) {
        ClockTrouble told = news.trouble();
        if (told != null && trouble == null) {
            LOG.warn("{}", told.message());
        }
        trouble = told;
        heardAtMs = Loop.nowMs();
        witness.hear(news, wallMs(), Boot.elapsedMs());
        Long bootedAtMs = witness.bootedAtMs();
        if (bootedAtMs != null && (savedMs == null || Math.abs(bootedAtMs - savedMs) > SAVE_AFTER_DRIFT_MS)) {
            savedMs = bootedAtMs;
            disk.execute(() -> save(new Saved(Boot.ID, bootedAtMs)));
        }
    }

    /** As control's leader has lately said. */
    synchronized @Nullable ClockTrouble trouble() {
        return Loop.nowMs() - heardAtMs < NEWS_FRESH_MS ? trouble : null;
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

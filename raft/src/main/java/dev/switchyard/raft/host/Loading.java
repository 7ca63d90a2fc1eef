package dev.switchyard.raft.host;

import dev.switchyard.protocol.DamageException;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.raft.store.ReplicaFolder;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The part of a start that takes longer the more a replica holds: checking its snapshot, and preparing its machine. The
 * replica takes entries and votes meanwhile, so its group has all its copies again long before this is done.
 */
final class Loading {
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);

    private final Engine engine;
    private final ReplicaFolder folder;
    private final MachineDriver driver;
    private final ReplicatedMachine.@Nullable Preparation preparation;
    private final Restorer.Outcome restored;
    private volatile boolean prepared;
    private volatile boolean done;

    Loading(Engine engine, ReplicaFolder folder, MachineDriver driver, Restorer.Outcome restored) {
        this.engine = engine;
        this.folder = folder;
        this.driver = driver;
        this.restored = restored;
        preparation = awaitsSnapshot() ? null : driver.preparation();
        prepared = preparation == null && !awaitsSnapshot();
        done = prepared && !engine.snapshots().isUnchecked();
    }

    Restorer.Outcome restored() {
        return restored;
    }

    boolean awaitsSnapshot() {
        return restored == Restorer.Outcome.IDLE;
    }

    /** Whether the machine can lead. */
    boolean isPrepared() {
        return prepared;
    }

    boolean isDone() {
        return done;
    }

    /** Its group has no other leader, and so waits for it. */
    boolean isUrgent() {
        return !prepared && engine.division().getInfo().isLeader();
    }

    /** Blocks. The check comes first, because it reads the files in order and leaves them in the page cache. */
    void run() {
        RatisReplica replica = engine.replica();
        while (replica.runs(engine)) {
            try {
                load();
                replica.troubles().end(Troubles.Task.LOAD);
                return;
            } catch (IOException | UncheckedIOException e) {
                if (DamageException.isDamage(e)) {
                    if (e instanceof FileSystemException named && named.getFile() != null) {
                        engine.snapshots().blame(new File(named.getFile()).getName());
                    }
                    replica.recheck(engine, String.valueOf(e.getMessage()));
                    return;
                }
                if (replica.runs(engine)) {
                    replica.troubles().begin(Troubles.Task.LOAD, e);
                    LockSupport.parkNanos(RETRY_NS);
                }
            } catch (RuntimeException | OutOfMemoryError e) {
                if (replica.runs(engine)) {
                    replica.host().fail("Cannot load " + replica.group(), e);
                }
                return;
            }
        }
    }

    private void load() throws IOException {
        if (restored == Restorer.Outcome.SOUND) {
            if (!engine.snapshots().checkRest(driver::checksOnlyOnRead)) {
                throw new DamageException("its snapshot is damaged");
            }
            engine.replica().whileRunning(engine, () -> Files.deleteIfExists(folder.uncheckedMark()));
        }
        if (preparation != null) {
            preparation.run();
        }
        prepared = true;
        done = true;
        driver.updateLeading();
    }
}

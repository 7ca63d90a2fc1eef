package dev.switchyard.raft.host;

import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.raft.store.ReplicaFolder;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The part of a start that takes longer the more a replica holds: checking its snapshot, and preparing its machine. The
 * replica takes entries and votes meanwhile, so its group has all its copies again long before this is done.
 */
final class Loading {
    private final Engine engine;
    private final ReplicaFolder folder;
    private final MachineDriver driver;
    private final ReplicatedMachine.@Nullable Preparation preparation;
    private volatile boolean prepared;
    private volatile boolean done;

    Loading(Engine engine, ReplicaFolder folder, MachineDriver driver) {
        this.engine = engine;
        this.folder = folder;
        this.driver = driver;
        preparation = driver.preparation();
        prepared = preparation == null;
        done = prepared && !engine.snapshots().isUnchecked();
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
        try {
            if (!replica.runs(engine)) {
                return;
            }
            if (!engine.snapshots().checkRest(driver::checksOnlyOnRead)) {
                throw new IOException("its snapshot is damaged");
            }
            Files.deleteIfExists(folder.uncheckedMark());
            if (preparation != null) {
                preparation.run();
            }
            prepared = true;
            done = true;
            driver.updateLeading();
        } catch (IOException e) {
            if (replica.runs(engine)) {
                if (e instanceof FileSystemException named && named.getFile() != null) {
                    engine.snapshots().condemn(Path.of(named.getFile()));
                }
                replica.repair(engine, String.valueOf(e.getMessage()));
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            if (replica.runs(engine)) {
                replica.host().fail("Cannot load " + replica.group(), e);
            }
        }
    }
}

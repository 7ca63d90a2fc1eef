package dev.switchyard.raft.host;

import dev.switchyard.protocol.SnapshotDamageException;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.raft.store.Snapshots;
import java.io.IOException;
import java.nio.file.Files;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a replica's machine to its snapshot before each run, as far as damage allows. */
final class Restorer {
    private static final Logger LOG = LoggerFactory.getLogger(Restorer.class);

    enum Outcome {
        SOUND,
        /** The snapshot is damaged, so the run has no machine. It keeps its log, and votes, until it has a peer's. */
        IDLE,
        /** No peer had a sound one, so the machine serves what it can from the damaged one. */
        MAKING_DO
    }

    private final ReplicaFolder folder;
    private final Snapshots snapshots;
    private final MachineDriver driver;
    private boolean makesDoNext;
    private volatile long unbearableIndex = -1;

    Restorer(ReplicaFolder folder, Snapshots snapshots, MachineDriver driver) {
        this.folder = folder;
        this.snapshots = snapshots;
        this.driver = driver;
    }

    Outcome run() throws IOException {
        boolean makesDo = makesDoNext;
        makesDoNext = false;
        if (makesDo && makeDo()) {
            return Outcome.MAKING_DO;
        }
        try {
            return restoreUnlessDamaged();
        } catch (IOException e) {
            LOG.warn("Checking the snapshot of {}: {}", folder.group(), e.toString());
            if (e instanceof SnapshotDamageException damage) {
                snapshots.condemn(damage.fileName());
            }
            snapshots.load();
            return restoreUnlessDamaged();
        }
    }

    private Outcome restoreUnlessDamaged() throws IOException {
        boolean damaged = snapshots.damagedFile() != null;
        if (!damaged && !snapshots.isUnchecked()) {
            Files.deleteIfExists(folder.uncheckedMark());
        } else if (!Disk.exists(folder.uncheckedMark())) {
            Files.createFile(folder.uncheckedMark());
        }
        if (damaged) {
            driver.idle();
            return Outcome.IDLE;
        }
        long index = snapshots.last().index();
        driver.restore(index < 0 ? null : snapshots.filesOf(index), index);
        return Outcome.SOUND;
    }

    boolean mayMakeDo() {
        String damaged = snapshots.damagedFile();
        return damaged != null
                && unbearableIndex != snapshots.last().index()
                && driver.created().bearsDamage(damaged);
    }

    /** Between two runs. */
    void makeDoNext() {
        makesDoNext = true;
    }

    private boolean makeDo() {
        long index = snapshots.last().index();
        try {
            if (snapshots.isIntactBut(driver.created()::bearsDamage)) {
                driver.restoreDamaged(snapshots.filesOf(index), index);
                return true;
            }
        } catch (IOException e) {
            LOG.warn("{} cannot run on its damaged snapshot: {}", folder.group(), e.toString());
        }
        unbearableIndex = index;
        return false;
    }
}

package dev.switchyard.raft.host;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Salvageable;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.store.SnapshotCopy;
import dev.switchyard.raft.store.Snapshots;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last resort, when no replica has a sound snapshot: has the machine make one from its own and a peer's. The replica
 * serves meanwhile, and its own is set aside only once the new one has passed its checks. The others then copy that.
 */
final class Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);
    private static final long FIRST_PAUSE_NS = TimeUnit.SECONDS.toNanos(5);
    /** Each try copies whole snapshots. */
    private static final long LONGEST_PAUSE_NS = TimeUnit.HOURS.toNanos(1);

    private final RatisReplica replica;
    private final MachineDriver driver;
    private final Snapshots snapshots;
    private volatile boolean underWay;
    private long pauseNs = FIRST_PAUSE_NS;
    private long dueNs = System.nanoTime();

    Salvage(RatisReplica replica, MachineDriver driver, Snapshots snapshots) {
        this.replica = replica;
        this.driver = driver;
        this.snapshots = snapshots;
    }

    /** While it is, the snapshot and the log after it must stay. */
    boolean isUnderWay() {
        return underWay;
    }

    /** Blocks. False if it has not replaced the snapshot. */
    synchronized boolean attempt(Engine engine) {
        if (engine.loading().restored() != Restorer.Outcome.MAKING_DO
                || System.nanoTime() - dueNs < 0
                || !(driver.created() instanceof Salvageable machine)
                || !machine.canSalvage(snapshots.last().index())) {
            return false;
        }
        underWay = true;
        try {
            for (String node : engine.memberNodes()) {
                if (!node.equals(replica.host().node()) && attemptWith(node, machine)) {
                    pauseNs = FIRST_PAUSE_NS;
                    return true;
                }
            }
            dueNs = System.nanoTime() + pauseNs;
            pauseNs = Math.min(LONGEST_PAUSE_NS, 2 * pauseNs);
            return false;
        } finally {
            underWay = false;
        }
    }

    private boolean attemptWith(String node, Salvageable machine) {
        try {
            salvage(node, machine);
        } catch (IOException | UncheckedIOException | CompletionException e) {
            LOG.warn("Could not mend the snapshot of {} from {}'s: {}", replica.group(), node, e.toString());
        }
        return snapshots.damagedFile() == null;
    }

    private void salvage(String node, Salvageable machine) throws IOException {
        Manifest own = Objects.requireNonNull(snapshots.latest());
        long index = own.last().index();
        Manifest theirs =
                replica.host().peers().anySnapshot(node, replica.group()).join().manifest();
        if (theirs == null) {
            throw new IOException("it has none");
        }
        // Windows are stored anew, and compacted, beside the peer's copy.
        File disk = snapshots.filesOf(index).toFile();
        if (disk.getUsableSpace() < bytesOf(theirs) + 2 * bytesOf(own) + Disk.roomyBytes(disk)) {
            throw new IOException("this disk has no room for both and a new one");
        }
        var offer = new Peers.SnapshotOffer(replica.group(), replica.id(), node, theirs);
        Path copy = new SnapshotCopy(replica.host().peers(), offer, snapshots).run(machine::bearsDamage);
        Path draft = copy;
        try {
            draft = snapshots.newDraft();
            machine.salvage(snapshots.filesOf(index), Snapshots.filesIn(copy), Snapshots.filesIn(draft));
            replace(draft, snapshots.describe(draft, own.last(), LogEntryProto.parseFrom(own.configuration())));
        } finally {
            Disk.delete(copy);
            Disk.delete(draft);
        }
    }

    private void replace(Path draft, Manifest manifest) {
        // Whichever run it is, since each read that meets the damage ends one.
        replica.restartIfRunning(replica.running(), () -> {
            if (snapshots.last().equals(manifest.last()) && Disk.exists(draft)) {
                snapshots.replace(draft, manifest);
                LOG.info("Mended the snapshot of {} from a peer's, which was damaged elsewhere", replica.group());
            }
        });
    }

    private static long bytesOf(Manifest snapshot) {
        return snapshot.files().stream().mapToLong(Manifest.Part::size).sum();
    }
}

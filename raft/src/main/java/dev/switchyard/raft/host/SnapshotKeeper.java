package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.store.Bookmarks;
import dev.switchyard.raft.store.LogArchive;
import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.SnapshotCopy;
import dev.switchyard.raft.store.Snapshots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a replica's snapshots and bookmarks, serves its snapshot to peers, and takes its leader's when its log is too short. */
final class SnapshotKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotKeeper.class);

    private final RatisReplica replica;
    private final AtomicBoolean copying = new AtomicBoolean();
    private volatile String lastCopyFailure = "";

    SnapshotKeeper(RatisReplica replica) {
        this.replica = replica;
    }

    CompletableFuture<Void> trim(long index, Replica.SnapshotWriter writer) throws IOException {
        Engine engine = replica.running();
        // Until its files are checked, the log may be needed to rebuild one.
        if (index <= engine.snapshots().last().index() || !engine.loading().isDone()) {
            return CompletableFuture.completedFuture(null);
        }
        if (index > engine.machine().readableIndex()) {
            throw new IllegalArgumentException("entry " + index + " has not been applied");
        }
        Position last = engine.requirePosition(index);
        LogEntryProto configuration = engine.machine().configurationAt(index);
        Path draft = engine.snapshots().newDraft();
        try {
            writer.writeTo(Snapshots.filesIn(draft));
        } catch (IOException | RuntimeException e) {
            Disk.delete(draft);
            throw e;
        }
        return replica.host().runInBackground(() -> finishTrim(engine, draft, last, configuration));
    }

    private synchronized void finishTrim(Engine engine, Path draft, Position last, LogEntryProto configuration)
            throws IOException {
        Snapshots snapshots = engine.snapshots();
        try {
            Manifest manifest = snapshots.describe(draft, last, configuration);
            replica.whileRunning(engine, () -> {
                snapshots.publish(draft, manifest, false);
                if (!snapshots.isBeingCopied()) {
                    engine.division().getRaftLog().purge(snapshots.last().index());
                    engine.stored().archive().dropThrough(snapshots.last().index());
                    snapshots.deleteOlder();
                }
            });
        } finally {
            Disk.delete(draft);
        }
    }

    /** Blocks. */
    synchronized void bookmark(long index, Bytes state, Set<Long> wanted) throws IOException {
        Engine engine = replica.running();
        if (index > engine.machine().readableIndex()) {
            throw new IllegalArgumentException("entry " + index + " has not been applied");
        }
        replica.whileRunning(engine, () -> {
            Bookmarks bookmarks = engine.stored().bookmarks();
            bookmarks.write(new Bookmarks.Bookmark(
                    engine.requirePosition(index), engine.machine().configurationAt(index), state));
            bookmarks.thin(index, wanted);
            if (!engine.snapshots().isBeingCopied()) {
                archiveBefore(engine, index);
            }
        });
    }

    private static void archiveBefore(Engine engine, long index) throws IOException {
        StoredLog stored = engine.stored();
        long after =
                Math.max(engine.snapshots().last().index(), stored.archive().lastIndex());
        List<LogArchive.Filed> closed = new ArrayList<>();
        for (LogFile file : stored.recent().segments()) {
            // A listing can miss a file that is being renamed, and the archive must have no gap.
            if (file.holds(after + 1) && file.last() < index) {
                closed.add(new LogArchive.Filed(
                        file, engine.requirePosition(file.last()).term()));
                after = file.last();
            }
        }
        if (!closed.isEmpty()) {
            stored.archive().add(closed);
            engine.division().getRaftLog().purge(after);
        }
    }

    /** The leader repeats its offer with each heartbeat, so one may be passed over. */
    void offer(Peers.SnapshotOffer offer) {
        Engine engine = replica.serving();
        Semaphore turns = replica.host().bulk().snapshotCopies();
        if (!lacks(engine, offer.manifest()) || !replica.gate().isOpen() || !turns.tryAcquire()) {
            return;
        }
        if (!copying.compareAndSet(false, true)) {
            turns.release();
            return;
        }
        replica.host().runInBackground(() -> install(engine, offer)).whenComplete((done, failure) -> {
            String cause = failure == null ? "" : failure.toString();
            if (failure != null && !cause.equals(lastCopyFailure)) {
                LOG.warn("Could not copy {} from {}: {}", offer.group(), offer.from(), cause);
            }
            lastCopyFailure = cause;
            copying.set(false);
            turns.release();
        });
    }

    private static boolean lacks(Engine engine, Manifest snapshot) {
        return engine.division().getRaftLog().getLastCommittedIndex()
                < snapshot.last().index();
    }

    private void install(Engine engine, Peers.SnapshotOffer offer) throws IOException {
        Manifest manifest = offer.manifest();
        Path draft = new SnapshotCopy(replica.host().peers(), offer, engine.snapshots()).run();
        if (lacks(engine, manifest)) {
            // A log that holds the snapshot's last entry may go on to later ones that this replica has acknowledged.
            replica.restartIfRunning(engine, () -> {
                boolean replacesLog = !engine.holds(manifest.last());
                engine.snapshots().publish(draft, manifest, replacesLog);
                if (replacesLog) {
                    // What it held past that entry was never committed, so the gate must not take it for lost.
                    replica.promises().noteLog(manifest.last());
                }
            });
        }
        Disk.delete(draft);
    }

    Bytes read(Peers.SnapshotRead request) throws IOException {
        Engine engine = replica.running();
        Snapshots snapshots = engine.snapshots();
        boolean present = Files.exists(snapshots.filesOf(request.index()).resolve(request.file()));
        if (present && request.offset() != SnapshotCopy.SUSPECT) {
            return snapshots.readChunk(request.index(), request.file(), request.offset());
        }
        if (!snapshots.isIntact(request.index())) {
            replica.repair(engine, "its snapshot is damaged");
        }
        return Bytes.EMPTY;
    }
}

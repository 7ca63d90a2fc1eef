package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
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
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a replica's snapshots and bookmarks, and serves its snapshot to peers. */
final class SnapshotKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotKeeper.class);
    /** A snapshot that would keep more of its bytes than this stays as it is. */
    private static final double WORTH_SHRINKING_TO = 0.95;

    private final RatisReplica replica;

    final PurgeLag purgeLag = new PurgeLag();

    SnapshotKeeper(RatisReplica replica) {
        this.replica = replica;
    }

    CompletableFuture<Void> trim(long index, Replica.SnapshotWriter writer) {
        Engine engine = replica.running();
        // Until its files are checked, the log may be needed to rebuild one.
        if (index <= engine.snapshots().last().index() || !engine.loading().isDone() || isSalvaged(engine)) {
            return CompletableFuture.completedFuture(null);
        }
        return HostContext.attempt(() -> beginTrim(engine, index, writer)).whenComplete((done, failure) -> {
            if (replica.runs(engine)) {
                replica.troubles().note(Troubles.Task.TRIM, failure);
                if (failure != null && DamageException.isDamage(failure)) {
                    // The log has not been trimmed, so it can make the file again.
                    replica.recheck(engine, "a file for its next snapshot is damaged");
                }
            }
        });
    }

    /** The old one is set aside, and goes once two peers are known to be sound. */
    CompletableFuture<Void> shrink(long index, Replica.SnapshotWriter writer) throws IOException {
        Engine engine = replica.running();
        Snapshots snapshots = engine.snapshots();
        Manifest old = snapshots.latest();
        if (old == null || index != old.last().index()) {
            return trim(index, writer);
        }
        if (!engine.loading().isDone() || snapshots.damagedFile() != null) {
            return CompletableFuture.failedFuture(new IOException("its snapshot is unchecked or damaged"));
        }
        Path draft = draft(snapshots, writer);
        return replica.host().runInBackground(() -> finishShrinking(engine, draft, old));
    }

    private synchronized void finishShrinking(Engine engine, Path draft, Manifest old) throws IOException {
        Snapshots snapshots = engine.snapshots();
        try {
            Manifest smaller = snapshots.describe(draft, old.last(), LogEntryProto.parseFrom(old.configuration()));
            if (bytesOf(smaller) < WORTH_SHRINKING_TO * bytesOf(old)
                    && old.last().equals(snapshots.last())) {
                LOG.info("Making the snapshot of {} again without what has expired, for room", replica.group());
                replica.restartIfRunning(engine, () -> snapshots.replace(draft, smaller));
            }
        } finally {
            Disk.delete(draft);
        }
    }

    private static long bytesOf(Manifest snapshot) {
        return snapshot.files().stream().mapToLong(Manifest.Part::size).sum();
    }

    /** Whether this replica or a peer is reading its damaged snapshot, which a new one would delete. */
    private boolean isSalvaged(Engine engine) {
        return engine.snapshots().damagedFile() != null
                && (replica.salvage().isUnderWay() || engine.snapshots().isBeingCopied());
    }

    private CompletableFuture<Void> beginTrim(Engine engine, long index, Replica.SnapshotWriter writer)
            throws IOException {
        if (index > engine.machine().readableIndex()) {
            throw new IllegalArgumentException("entry " + index + " has not been applied");
        }
        Position last = engine.requirePosition(index);
        LogEntryProto configuration = engine.machine().configurationAt(index);
        Path draft = draft(engine.snapshots(), writer);
        return replica.host().runInBackground(() -> finishTrim(engine, draft, last, configuration));
    }

    private static Path draft(Snapshots snapshots, Replica.SnapshotWriter writer) throws IOException {
        Path draft = snapshots.newDraft();
        try {
            writer.writeTo(Snapshots.filesIn(draft));
        } catch (IOException | RuntimeException e) {
            Disk.delete(draft);
            throw e;
        }
        return draft;
    }

    private synchronized void finishTrim(Engine engine, Path draft, Position last, LogEntryProto configuration)
            throws IOException {
        Snapshots snapshots = engine.snapshots();
        try {
            Manifest manifest = snapshots.describe(draft, last, configuration);
            replica.whileRunning(engine, () -> {
                snapshots.publish(draft, manifest, false);
                if (!snapshots.isBeingCopied()) {
                    long dueIndex = purgeLag.dueAfter(snapshots.last().index(), Loops.nowMs());
                    if (dueIndex >= 0) {
                        engine.division().getRaftLog().purge(dueIndex);
                        engine.stored().archive().dropThrough(dueIndex);
                    }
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

    /** Fails if this replica knows its own to be damaged. */
    Peers.SoundSnapshot sound() {
        Snapshots snapshots = replica.serving().snapshots();
        if (snapshots.damagedFile() != null) {
            throw new RpcException(RpcException.Kind.FAILED, "its snapshot is damaged too");
        }
        return new Peers.SoundSnapshot(snapshots.latest());
    }

    Bytes read(Peers.SnapshotRead request) throws IOException {
        Engine engine = replica.running();
        Snapshots snapshots = engine.snapshots();
        if (request.offset() != SnapshotCopy.SUSPECT) {
            try {
                return snapshots.readChunk(request.index(), request.file(), request.offset());
            } catch (IOException e) {
                DamageException.require(e);
            }
        }
        // If it is not, the fetcher takes it from here.
        boolean unused = snapshots.isIntact(request.index());
        return Bytes.EMPTY;
    }
}

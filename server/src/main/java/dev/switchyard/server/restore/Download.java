package dev.switchyard.server.restore;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.restore.DownloadProgress;
import dev.switchyard.core.restore.GroupArchive;
import dev.switchyard.core.restore.GroupCut;
import dev.switchyard.core.restore.RestorePlan;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.core.restore.StoredFile;
import dev.switchyard.core.restore.StoredPiece;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.store.LoadedReplica;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.server.control.LoadedControl;
import dev.switchyard.storage.identity.DiskIdentityStore;
import dev.switchyard.storage.objects.ObjectStores;
import dev.switchyard.transport.Futures;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches this node's groups of one plan, many objects at once, and makes replicas of them. A later run keeps the groups, files of entries
 * and pieces that this one has finished.
 */
final class Download implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Download.class);

    /** Each holds an object of up to 20 MiB, and two copies of it. */
    private static final int AT_ONCE =
            (int) Math.max(2, Math.min(32, Runtime.getRuntime().maxMemory() / (192 << 20)));

    /** A log's entries take that many times their size, once their identities are in files too. */
    private static final int ROOM_FOR_ENTRIES = 2;

    /** What a node has to spare. */
    record Room(long diskBytes, long identities) {}

    /** One group, and what the archive has of it. */
    private record Part(
            GroupId group, GroupCut cut, List<String> nodes, List<StoredFile> files, List<GroupArchive.Run> runs) {
        long snapshotBytes() {
            return files.stream()
                    .flatMap(file -> file.getPiecesList().stream())
                    .mapToLong(StoredPiece::getLength)
                    .sum();
        }

        long entryBytes() {
            return runs.stream().mapToLong(GroupArchive.Run::bytes).sum();
        }
    }

    private final Heir heir;
    private final RestoreFolder folder;
    private final String node;
    private final StateArchive archive;
    private final ExecutorService pool =
            Executors.newFixedThreadPool(AT_ONCE, new DefaultThreadFactory("restore-download", true));
    private final AtomicLong bytes = new AtomicLong();
    private volatile long totalBytes;
    private volatile String waitingFor = "";
    private @Nullable CompletableFuture<Void> running;

    Download(Heir heir, RestoreFolder folder) {
        this.heir = heir;
        this.folder = folder;
        node = folder.founded().self().name();
        archive = new StateArchive(ObjectStores.openPatiently(heir.plan().getUrl(), why -> waitingFor = why));
    }

    RestorePlan plan() {
        return heir.plan();
    }

    /** The first call begins it, and it changes nothing. It stops unless the archive has all that this node needs, and the node has room. */
    synchronized DownloadProgress check(Room room) {
        if (running == null) {
            running = parts().thenCompose(parts -> {
                requireRoom(parts, room);
                return all(parts.stream()
                        .map(part -> task(() -> archive.of(part.cut).keysOf(part.cut))));
            });
        }
        return progressOf(running);
    }

    private static void requireRoom(List<Part> parts, Room room) {
        long neededBytes = parts.stream()
                .mapToLong(part ->
                        part.snapshotBytes() + (part.group.isPartition() ? ROOM_FOR_ENTRIES : 1) * part.entryBytes())
                .sum();
        if (neededBytes > room.diskBytes) {
            throw ArchiveException.lasting(
                    "it needs %,d MB of disk for its groups, and has %,d to spare; found the cluster with more nodes, or larger disks"
                            .formatted(neededBytes / 1_000_000, Math.max(0, room.diskBytes) / 1_000_000));
        }
        long identities =
                parts.stream().mapToLong(part -> part.cut.getIdentities()).sum();
        if (identities > room.identities) {
            throw ArchiveException.lasting(
                    "it would have to remember %,d identities, and has memory for %,d; found the cluster with more nodes, or more memory"
                            .formatted(identities, room.identities));
        }
    }

    private CompletableFuture<List<Part>> parts() {
        Map<GroupId, List<String>> placement = heir.placement();
        List<CompletableFuture<Part>> parts = new ArrayList<>();
        for (GroupCut cut : heir.plan().getCut().getGroupsList()) {
            GroupId group = new GroupId(cut.getGroup());
            List<String> nodes = placement.getOrDefault(group, List.of());
            if (nodes.contains(node)) {
                GroupArchive own = archive.of(cut);
                parts.add(CompletableFuture.supplyAsync(
                        () -> new Part(group, cut, nodes, own.files(cut.getSnapshot()), own.runsOf(cut)), pool));
            }
        }
        return all(parts.stream())
                .thenApply(listed -> parts.stream().map(CompletableFuture::join).toList());
    }

    /** The first call begins it. */
    synchronized DownloadProgress progress() {
        if (running == null) {
            running = parts().thenCompose(parts -> {
                totalBytes = parts.stream()
                        .mapToLong(part -> part.snapshotBytes() + part.entryBytes())
                        .sum();
                return all(parts.stream().map(part -> inPool(() -> load(part)).thenCompose(loading -> loading)));
            });
        }
        return progressOf(running);
    }

    private DownloadProgress progressOf(CompletableFuture<Void> work) {
        DownloadProgress.Builder progress = DownloadProgress.newBuilder()
                .setBytes(bytes.get())
                .setTotalBytes(totalBytes)
                .setProblem(waitingFor);
        return work.isDone()
                ? work.handle((done, failure) -> failure == null
                                ? progress.setDone(true).clearProblem().build()
                                : stoppedBy(failure))
                        .join()
                : progress.build();
    }

    static DownloadProgress stoppedBy(Throwable failure) {
        Throwable cause = Futures.cause(failure);
        DownloadProgress.Builder stopped = DownloadProgress.newBuilder().setStopped(true);
        if (cause instanceof ArchiveException known) {
            known.changedKey().ifPresent(stopped::setChangedKey);
            return stopped.setProblem(String.valueOf(known.getMessage())).build();
        }
        LOG.warn("The restore has stopped", cause);
        return stopped.setProblem(cause.toString()).build();
    }

    private CompletableFuture<Void> load(Part part) throws IOException {
        LoadedReplica replica = new LoadedReplica(
                new ReplicaFolder(folder.replicas().resolve(part.group.toString()), part.group), node, part.nodes);
        if (replica.isWhole()) {
            advance(part.snapshotBytes() + part.entryBytes());
            return CompletableFuture.completedFuture(null);
        }
        Path files = folder.downloads().resolve(part.group.toString());
        Disk.createFolder(files);
        List<CompletableFuture<?>> steps = new ArrayList<>();
        for (StoredFile file : part.files) {
            fetch(part, file, files, steps);
        }
        if (part.group.equals(GroupId.CONTROL)) {
            return all(steps.stream()).thenCompose(fetched -> task(() -> finishControl(part, files, replica)));
        }
        Map<Long, Long> written = replica.stretches();
        part.runs.forEach(run -> steps.add(task(() -> fetch(part, run, replica, written))));
        return all(steps.stream()).thenCompose(fetched -> task(() -> finish(part, files, replica)));
    }

    private void fetch(Part part, StoredFile file, Path files, List<CompletableFuture<?>> steps) throws IOException {
        // The manifest allows only a plain name.
        Path path = files.resolve(new Manifest.Part(file.getName(), 0, 0).name());
        if (!Disk.exists(path)) {
            Files.createFile(path);
        }
        long earlierBytes = Files.size(path);
        long offset = 0;
        for (StoredPiece piece : file.getPiecesList()) {
            long at = offset;
            steps.add(task(() -> fetch(part, piece, path, at, at + piece.getLength() <= earlierBytes)));
            offset += piece.getLength();
        }
    }

    private void fetch(Part part, StoredPiece piece, Path path, long offset, boolean mayBeThere) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            byte[] there = new byte[mayBeThere ? piece.getLength() : 0];
            file.seek(offset);
            file.readFully(there);
            if (!mayBeThere || !Tokens.sha256(Bytes.of(there)).equals(piece.getSha256())) {
                Bytes fetched = archive.of(part.cut).read(piece);
                file.seek(offset);
                file.write(fetched.array(), fetched.offset(), fetched.length());
            }
        }
        advance(piece.getLength());
    }

    private void fetch(Part part, GroupArchive.Run run, LoadedReplica replica, Map<Long, Long> written)
            throws IOException {
        long next = run.fromIndex();
        for (Long last = written.get(next); last != null && next <= run.throughIndex(); last = written.get(next)) {
            next = last + 1;
        }
        if (next <= run.throughIndex()) {
            replica.add(
                    next,
                    archive.of(part.cut).read(run).stream()
                            .skip(next - run.fromIndex())
                            .map(entry ->
                                    entry.isEmpty() ? entry : heir.revival().loaded(part.group, entry))
                            .toList());
        }
        advance(run.bytes());
    }

    private void finish(Part part, Path files, LoadedReplica replica) throws IOException {
        if (!part.group.isPartition()) {
            replica.add(part.cut.getIndex() + 1, List.of(heir.revival().ledgerEntry()));
        }
        Replica.SnapshotWriter links = into -> {
            for (Path file : Disk.list(files)) {
                Files.createLink(into.resolve(file.getFileName()), file);
            }
        };
        long index = part.cut.getSnapshot().getIndex();
        replica.finish(index < 0 ? null : new ReplicaHost.Seed(index, links, DiskIdentityStore::checksOnRead, false));
    }

    private void finishControl(Part part, Path files, LoadedReplica replica) throws IOException {
        LoadedControl control = new LoadedControl(
                heir.revival(),
                part.cut.getSnapshot().getIndex() < 0 ? null : files,
                folder.downloads().resolve("chunks"));
        for (GroupArchive.Run run : part.runs) {
            for (Bytes entry : archive.of(part.cut).read(run)) {
                if (!entry.isEmpty()) {
                    control.replay(entry);
                }
            }
            advance(run.bytes());
        }
        replica.finish(new ReplicaHost.Seed(
                part.cut.getIndex() + 1, into -> control.finish(heir.tokens(), into), file -> false, false));
    }

    private void advance(long more) {
        bytes.addAndGet(more);
        waitingFor = "";
    }

    private interface Work<T> {
        T run() throws IOException;
    }

    private CompletableFuture<Void> task(Disk.Step step) {
        return inPool(() -> {
                    step.run();
                    return true;
                })
                .thenAccept(done -> {});
    }

    private <T> CompletableFuture<T> inPool(Work<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.run();
                    } catch (IOException e) {
                        throw ArchiveException.lasting("it cannot write to its disk: " + e);
                    }
                },
                pool);
    }

    private static CompletableFuture<Void> all(Stream<? extends CompletableFuture<?>> steps) {
        return CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new));
    }

    /** Returns once nothing writes any more. */
    @Override
    public void close() {
        pool.shutdownNow();
        archive.store().close();
        try {
            pool.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}

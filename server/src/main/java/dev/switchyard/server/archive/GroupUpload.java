package dev.switchyard.server.archive;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.restore.GroupArchive;
import dev.switchyard.core.restore.GroupCall;
import dev.switchyard.core.restore.LocalSnapshot;
import dev.switchyard.core.restore.StoredSnapshot;
import dev.switchyard.core.restore.UploadProgress;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.store.LinkedSnapshot;
import dev.switchyard.raft.store.ReplicaFolder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Uploads one group's snapshots and entries from this node's replica, each kind one at a time. Any thread may call it. */
final class GroupUpload {
    /** A longer upload goes on beside the cuts, which keep the older snapshot meanwhile. */
    private static final long SNAPSHOT_WAIT_MS = 200;

    private static final long ENTRIES_WAIT_MS = 1500;

    private record Upload<T>(GroupCall call, Pace pace, CompletableFuture<T> result) {
        /** Whether it ends within that time, well or not. */
        CompletableFuture<Boolean> endsWithin(long waitMs) {
            return result.handle((made, failure) -> true).completeOnTimeout(false, waitMs, TimeUnit.MILLISECONDS);
        }
    }

    private final String node;
    private final ReplicaFolder folder;
    private final Path links;
    private final Executor threads;

    private @Nullable Upload<StoredSnapshot> snapshot;
    private @Nullable Upload<UploadProgress.Stage> entries;

    GroupUpload(String node, ReplicaFolder folder, Path links, Executor threads) {
        this.node = node;
        this.folder = folder;
        this.links = links;
        this.threads = threads;
    }

    /** Each upload's result is given once, to a call like the one that began it. Any other call begins the next once that has ended. */
    private <T> Upload<T> nextAfter(@Nullable Upload<T> last, GroupCall call, Function<Pace, T> work) {
        if (last != null && (!last.result.isDone() || last.call.equals(call))) {
            return last;
        }
        Pace pace = new Pace();
        return new Upload<>(call, pace, CompletableFuture.supplyAsync(() -> work.apply(pace), threads));
    }

    private synchronized <T> CompletableFuture<T> take(Upload<T> ended) {
        snapshot = ended.equals(snapshot) ? null : snapshot;
        entries = ended.equals(entries) ? null : entries;
        return ended.result;
    }

    /**
     * See {@link Cutter.Groups#snapshot}. If the same base comes again after a result was given, no cut has taken that, perhaps because the
     * log no longer reaches back to it. So a newer one is due.
     */
    synchronized CompletableFuture<StoredSnapshot> snapshot(GroupCall call, Supplier<GroupArchive> archive) {
        Upload<StoredSnapshot> under = nextAfter(snapshot, call, pace -> upload(archive.get(), call.getBase(), pace));
        snapshot = under;
        return under.endsWithin(SNAPSHOT_WAIT_MS)
                .thenCompose(ended -> ended && under.call.equals(call)
                        ? take(under)
                        : CompletableFuture.completedFuture(call.getBase()));
    }

    private StoredSnapshot upload(GroupArchive archive, StoredSnapshot base, Pace pace) {
        try {
            if (LinkedSnapshot.newestIndex(folder) <= base.getIndex()) {
                return base;
            }
            try (LinkedSnapshot linked = LinkedSnapshot.of(folder, links)) {
                List<Manifest.Part> parts = linked.manifest().files();
                long totalBytes = parts.stream().mapToLong(Manifest.Part::size).sum();
                List<LocalSnapshot.File> files = new ArrayList<>();
                long bytes = 0;
                for (Manifest.Part part : parts) {
                    long before = bytes;
                    String mark = markOf(linked.files().resolve(part.name()));
                    files.add(new File(linked.files(), part, mark, at -> pace.reached(before + at, totalBytes)));
                    bytes += part.size();
                }
                LocalSnapshot local = new LocalSnapshot(linked.manifest().last().index(), files);
                return archive.putSnapshot(base, local).toBuilder()
                        .setNode(node)
                        .build();
            }
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    /** Snapshots share their older files as links, and never change one. */
    private String markOf(Path file) throws IOException {
        BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
        return String.join(
                " ",
                node,
                file.getFileName().toString(),
                "" + found.fileKey(),
                "" + found.size(),
                "" + found.lastModifiedTime());
    }

    private final class File implements LocalSnapshot.File {
        private final Path files;
        private final Manifest.Part part;
        private final String mark;
        private final LongConsumer reached;

        File(Path files, Manifest.Part part, String mark, LongConsumer reached) {
            this.reached = reached;
            this.files = files;
            this.part = part;
            this.mark = mark;
        }

        @Override
        public String name() {
            return part.name();
        }

        @Override
        public long length() {
            return part.size();
        }

        @Override
        public String mark() {
            return mark;
        }

        @Override
        public Bytes read(long offset, int length) {
            reached.accept(offset);
            try (RandomAccessFile in =
                    new RandomAccessFile(files.resolve(part.name()).toFile(), "r")) {
                if (offset == 0) {
                    part.checkIn(files); // Or the archive's hash would vouch for damage.
                }
                byte[] bytes = new byte[length];
                in.seek(offset);
                in.readFully(bytes);
                return Bytes.of(bytes);
            } catch (IOException e) {
                throw unreadable(e);
            }
        }
    }

    /** An upload whose caller has given up goes on, and the next passes over what that has done. */
    synchronized CompletableFuture<UploadProgress> entries(
            GroupCall call, Supplier<GroupArchive> archive, Replica replica) {
        Upload<UploadProgress.Stage> under =
                nextAfter(entries, call, pace -> upload(archive.get(), call, replica, pace));
        entries = under;
        return under.endsWithin(ENTRIES_WAIT_MS)
                .thenCompose(ended -> ended && under.call.equals(call)
                        ? take(under)
                        : CompletableFuture.completedFuture(UploadProgress.Stage.UPLOADING))
                .thenApply(stage -> UploadProgress.newBuilder()
                        .setStage(stage)
                        .setDueInS(stage == UploadProgress.Stage.TRIMMED ? snapshotDueInS() : under.pace.dueInS())
                        .build());
    }

    private synchronized long snapshotDueInS() {
        return snapshot == null || snapshot.result.isDone() ? 0 : snapshot.pace.dueInS();
    }

    private UploadProgress.Stage upload(GroupArchive archive, GroupCall call, Replica replica, Pace pace) {
        long afterIndex = call.getAfterIndex();
        try {
            archive.putEntries(afterIndex, call.getThroughIndex(), (from, through, maxBytes) -> {
                pace.reached(from - afterIndex - 1, through - afterIndex);
                return read(replica, from, through, maxBytes);
            });
            return UploadProgress.Stage.DONE;
        } catch (UncheckedIOException e) {
            if (isInSnapshot(afterIndex + 1)) {
                return UploadProgress.Stage.TRIMMED;
            }
            throw unreadable(e);
        }
    }

    private boolean isInSnapshot(long index) {
        try {
            return index <= LinkedSnapshot.newestIndex(folder);
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    /** With an empty entry wherever the log has one of its own, so that all keep their indexes. */
    private List<Bytes> read(Replica replica, long fromIndex, long throughIndex, int maxBytes) {
        List<Bytes> found = new ArrayList<>();
        try {
            for (long bytes = 0; fromIndex + found.size() <= throughIndex && bytes < maxBytes; ) {
                List<Replica.Entry> more = replica.read(fromIndex + found.size(), (int) (maxBytes - bytes));
                if (more.isEmpty()) {
                    throw new IOException("it has not applied entry " + throughIndex);
                }
                for (Replica.Entry entry : more) {
                    while (fromIndex + found.size() <= Math.min(entry.index(), throughIndex)) {
                        found.add(fromIndex + found.size() == entry.index() ? entry.bytes() : Bytes.EMPTY);
                    }
                    bytes += entry.bytes().length();
                }
            }
            return found;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ArchiveException unreadable(Exception cause) {
        return ArchiveException.unreachable(folder.group() + " cannot be read on " + node + ": " + cause.getMessage());
    }
}

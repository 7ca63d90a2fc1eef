package dev.switchyard.raft.store;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;

/** Links to the files of a replica's newest snapshot, which stay while the replica goes on to later ones. */
public record LinkedSnapshot(Manifest manifest, Path files) implements AutoCloseable {
    /** -1 if the replica has none. */
    public static long newestIndex(ReplicaFolder replica) throws IOException {
        return newest(replica)
                .map(path -> Long.parseLong(path.getFileName().toString()))
                .orElse(-1L);
    }

    /**
     * It throws if the replica has none, or replaces it meanwhile.
     *
     * @param into a folder on the same file system, which is emptied first
     */
    public static LinkedSnapshot of(ReplicaFolder replica, Path into) throws IOException {
        Path snapshot = newest(replica)
                .orElseThrow(() -> new NoSuchFileException(replica.snapshots().toString()));
        Manifest manifest = Disk.readRecord(snapshot.resolve("manifest"), Manifest.class);
        if (manifest == null) {
            throw new IOException(snapshot + " is damaged, or has just been replaced");
        }
        Disk.delete(into);
        Files.createDirectories(into);
        for (Manifest.Part part : manifest.files()) {
            Files.createLink(
                    into.resolve(part.name()), Snapshots.filesIn(snapshot).resolve(part.name()));
        }
        return new LinkedSnapshot(manifest, into);
    }

    private static Optional<Path> newest(ReplicaFolder replica) throws IOException {
        return Disk.list(replica.snapshots()).stream()
                .filter(path -> path.getFileName().toString().matches("\\d+"))
                .max(Comparator.naturalOrder());
    }

    @Override
    public void close() throws IOException {
        Disk.delete(files);
    }
}

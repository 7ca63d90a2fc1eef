package dev.switchyard.raft.store;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Exclusion;
import dev.switchyard.raft.message.ReplicaId;
import java.io.IOException;
import java.nio.file.Path;

/** Where a replica keeps its last {@link Exclusion}. The gate treats a missing or damaged file as it does an old disk. */
public record ExclusionFile(ReplicaFolder folder, ReplicaId owner) {
    /** A node that has left a group may return under another id. */
    private record Stored(ReplicaId owner, Exclusion exclusion) {}

    public Exclusion read() throws IOException {
        Stored stored = Disk.readRecord(path(), Stored.class);
        return stored != null && stored.owner.equals(owner) ? stored.exclusion : Exclusion.NONE;
    }

    public void write(Exclusion exclusion) throws IOException {
        Disk.writeRecord(path(), new Stored(owner, exclusion));
    }

    private Path path() {
        return folder.path().resolve("exclusion");
    }
}

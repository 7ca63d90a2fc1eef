package dev.switchyard.raft.store;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Exclusion;
import dev.switchyard.raft.message.ReplicaId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Where a replica keeps its last {@link Exclusion}. The gate treats a missing or damaged file as it does an old disk.
 *
 * <p>A pledge has a file of its own, and its withdrawal is stored beside it beforehand. So withdrawing only deletes a file, which
 * a full disk allows. Declining a pledge is prepared in the same way.
 */
public record ExclusionFile(ReplicaFolder folder, ReplicaId owner) {
    /** A node that has left a group may return under another id. */
    private record Stored(ReplicaId owner, Exclusion exclusion) {}

    public Exclusion read() throws IOException {
        return read(Disk.exists(pledge()) ? pledge() : withoutPledge());
    }

    private Exclusion read(Path file) throws IOException {
        Stored stored = Disk.readRecord(file, Stored.class);
        return stored != null && stored.owner.equals(owner) ? stored.exclusion : Exclusion.NONE;
    }

    public void write(Exclusion exclusion) throws IOException {
        if (exclusion.stands()) {
            Disk.writeRecord(pledge(), new Stored(owner, exclusion));
            fallBackTo(exclusion.at(Exclusion.Stage.WITHDRAWN));
        } else {
            fallBackTo(exclusion);
            Files.deleteIfExists(pledge());
            Disk.sync(folder.path());
        }
    }

    /** @param ended what is stored now */
    public void prepareToDecline(Exclusion ended) throws IOException {
        if (!Disk.exists(pledge()) || !read(pledge()).equals(ended)) {
            Disk.writeRecord(pledge(), new Stored(owner, ended));
        }
        fallBackTo(ended.declined());
    }

    private void fallBackTo(Exclusion exclusion) throws IOException {
        if (!read(withoutPledge()).equals(exclusion)) {
            Disk.writeRecord(withoutPledge(), new Stored(owner, exclusion));
        }
    }

    private Path pledge() {
        return folder.path().resolve("pledge");
    }

    private Path withoutPledge() {
        return folder.path().resolve("exclusion");
    }
}

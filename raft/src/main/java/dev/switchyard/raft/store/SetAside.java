package dev.switchyard.raft.store;

import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a replica puts the files that it can no longer use. They may be the last copy until it is current again. */
public record SetAside(Path folder) {
    private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);

    /** Moves a file or a folder here. */
    public void take(Path path) throws IOException {
        Disk.rename(path, newPlace(path));
    }

    /** Gives a file a second name here, under which it outlasts being replaced. */
    void link(Path file) throws IOException {
        Files.createLink(newPlace(file), file);
        Disk.sync(folder);
    }

    private Path newPlace(Path path) throws IOException {
        Disk.createFolder(folder);
        Path place = folder.resolve(path.getFileName());
        for (int copy = 2; Disk.exists(place); copy++) {
            place = folder.resolve(path.getFileName() + "." + copy);
        }
        LOG.info("Keeping {} as {} until the replica is current", path, place);
        return place;
    }

    public boolean isEmpty() throws IOException {
        return !Disk.exists(folder);
    }

    public void clear() throws IOException {
        Disk.delete(folder);
    }
}

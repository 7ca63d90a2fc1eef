package dev.switchyard.server.runtime;

import dev.switchyard.raft.Disk;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's private folder in memory, which outlives its process and ends with the boot. Losing it costs only a wait. */
public final class BootFolder {
    private static final Logger LOG = LoggerFactory.getLogger(BootFolder.class);
    private static final String DATA_LINK = "data";

    private BootFolder() {}

    /** Null if this machine has no such place. */
    public static @Nullable Path open(String clusterId, String node, Path data) {
        try {
            Path root = Path.of("/dev/shm", "switchyard-" + System.getProperty("user.name"));
            Files.createDirectories(
                    root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            if (!Files.getOwner(root, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))) {
                throw new IOException(root + " belongs to another user");
            }
            Path own = Files.createDirectories(root.resolve(Boot.ID + "-" + clusterId + "-" + node));
            Files.deleteIfExists(own.resolve(DATA_LINK));
            Files.createSymbolicLink(own.resolve(DATA_LINK), data.toAbsolutePath());
            sweep(root, clusterId);
            return own;
        } catch (IOException e) {
            LOG.warn("After a restart, this node will wait for all its peers: {}", e.toString());
            return null;
        }
    }

    /** A number that is the same for all processes that find this folder, and is lost with it. */
    public static int tokenOf(@Nullable Path folder) {
        int drawn = new SecureRandom().nextInt();
        if (folder == null) {
            return drawn;
        }
        try {
            Path file = folder.resolve("token");
            if (Files.notExists(file)) {
                Files.writeString(file, Integer.toString(drawn), StandardOpenOption.CREATE_NEW);
            }
            return Integer.parseInt(Files.readString(file));
        } catch (IOException | NumberFormatException e) {
            LOG.warn("After a restart during a split, this node will wait for all its peers: {}", e.toString());
            return drawn;
        }
    }

    /** Deletes what other clusters have left whose data is gone. */
    private static void sweep(Path root, String clusterId) {
        try {
            for (Path other : Disk.list(root)) {
                Path link = other.resolve(DATA_LINK);
                if (!other.toString().contains(clusterId) && Files.isSymbolicLink(link) && Files.notExists(link)) {
                    Folders.delete(other);
                }
            }
        } catch (IOException | UncheckedIOException raced) {
            LOG.debug("Another node sweeps {} too", root, raced);
        }
    }
}

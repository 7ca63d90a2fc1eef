package dev.switchyard.raft;

import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a full disk, which is worth waiting for, from a broken one. */
public final class DiskRoom {
    private static final Logger LOG = LoggerFactory.getLogger(DiskRoom.class);

    /** The system's words for a full file system, a spent quota, and a process's limit on the size of files. */
    private static final List<String> ERRORS = List.of("No space left on device", "quota exceeded", "File too large");

    /** With less, a replica that opened would only close again. */
    private static final int PROBE_BYTES = 1 << 20;

    private static final long RETRY_MS = 500;

    private DiskRoom() {}

    /**
     * Whether the disk has refused a change for lack of room. A sync that fails never counts, whatever its reason: the system
     * may have dropped what it could not write, and would then call the next sync a success.
     */
    public static boolean ranOut(Throwable failure) {
        for (Throwable cause = failure;
                cause != null && !(cause instanceof SyncFailedException);
                cause = cause.getCause()) {
            // Java and RocksDB give the system's error only as text, at the end of a message.
            String message = String.valueOf(cause.getMessage());
            if (cause.getCause() == null
                    && ERRORS.stream().anyMatch(error -> message.endsWith(error) || message.endsWith(error + ")"))) {
                return true;
            }
        }
        return false;
    }

    /** Makes the folder, and blocks until it takes a new file. */
    public static void await(Path folder) throws IOException, InterruptedException {
        for (boolean told = false; ; told = true) {
            try {
                Files.createDirectories(folder);
                require(folder);
                return;
            } catch (IOException e) {
                if (!ranOut(e)) {
                    throw e;
                }
                if (!told) {
                    LOG.warn("The disk of {} is full. The node starts by itself once there is room", folder);
                }
            }
            Thread.sleep(RETRY_MS);
        }
    }

    /** Throws unless the folder takes a new file. It writes one, since the count of free bytes shows no quota. */
    public static void require(Path folder) throws IOException {
        Path probe = folder.resolve("room");
        try {
            Files.write(probe, new byte[PROBE_BYTES]);
        } finally {
            Files.deleteIfExists(probe);
        }
    }
}

package dev.switchyard.raft.host;

import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.store.Snapshots;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a replica's snapshot again once a day. Old files are seldom read otherwise, and damage must be met while it is
 * on one replica only. One thread calls it.
 */
final class SnapshotScrub {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotScrub.class);
    static final long EVERY_NS = TimeUnit.DAYS.toNanos(1);
    static final long FIRST_AFTER_NS = TimeUnit.HOURS.toNanos(1);

    private final Snapshots snapshots;
    private final LongSupplier nanoTime;
    /** By name, since snapshots follow each other faster than one is read. */
    private final Set<String> unread = new HashSet<>();

    private long dueNs;

    SnapshotScrub(Snapshots snapshots, LongSupplier nanoTime) {
        this.snapshots = snapshots;
        this.nanoTime = nanoTime;
        dueNs = nanoTime.getAsLong() + FIRST_AFTER_NS;
    }

    /** Checks whole files until about that many bytes are read, and returns how many were. */
    long check(long budgetBytes) {
        Manifest manifest = snapshots.latest();
        if (manifest == null || snapshots.damagedFile() != null) {
            return 0;
        }
        if (unread.isEmpty() && nanoTime.getAsLong() - dueNs >= 0) {
            dueNs = nanoTime.getAsLong() + EVERY_NS;
            manifest.files().forEach(part -> unread.add(part.name()));
        }
        if (unread.isEmpty()) {
            return 0;
        }
        long bytes = 0;
        try {
            for (Manifest.Part part : manifest.files()) {
                if (bytes >= budgetBytes) {
                    return bytes;
                }
                if (unread.remove(part.name())) {
                    bytes += part.size();
                    snapshots.inspect(manifest.last().index(), part, false);
                }
            }
            unread.clear(); // The latest snapshot no longer has the rest.
        } catch (IOException e) {
            LOG.debug("Passing over a file until the next round", e);
        }
        return bytes;
    }
}

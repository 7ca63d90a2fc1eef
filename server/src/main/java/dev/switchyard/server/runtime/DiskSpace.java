package dev.switchyard.server.runtime;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.protocol.GroupId;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches the data folder's disk. Ingest stops first as it fills, which keeps room for ticks, commits and commands. */
public final class DiskSpace {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
    private static final long MAX_RESERVE_BYTES = 2L << 30;

    private final File folder;
    private volatile boolean low;
    private volatile boolean roomy;
    private volatile Map<GroupId, Long> replicaBytes;

    public DiskSpace(Path folder, Loop loop) {
        this.folder = folder.toFile();
        replicaBytes = ReplicaSizes.under(this.folder);
        loop.execute(() -> watch(loop));
        loop.every(10_000, () -> replicaBytes = ReplicaSizes.under(this.folder));
    }

    /** For control, which places replicas by it. */
    public Heartbeat.Disk report() {
        return new Heartbeat.Disk(low, freeBytes(), reserveBytes(), replicaBytes);
    }

    public boolean isLow() {
        return low;
    }

    /** Whether it is far enough from {@link #isLow} to keep what only saves time. */
    public boolean isRoomy() {
        return roomy;
    }

    public long freeBytes() {
        return folder.getUsableSpace();
    }

    /** What is free beyond the point where it stops being roomy. */
    public long spareBytes() {
        return freeBytes() - 2 * reserveBytes();
    }

    private long reserveBytes() {
        return Math.min(MAX_RESERVE_BYTES, totalBytes() / 10);
    }

    public long totalBytes() {
        return folder.getTotalSpace();
    }

    /** The size of the files under a subfolder. Files that vanish meanwhile count as empty. */
    public long bytesIn(String subfolder) {
        return sizeOf(new File(folder, subfolder));
    }

    private static long sizeOf(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(DiskSpace::sizeOf).sum();
    }

    private void watch(Loop loop) {
        loop.after(spareBytes() > MAX_RESERVE_BYTES ? 1000 : 200, () -> watch(loop));
        look();
    }

    private void look() {
        long reserve = reserveBytes();
        long free = freeBytes();
        roomy = free > 2 * reserve;
        boolean nowLow = free < (low ? reserve + reserve / 4 : reserve);
        if (nowLow && !low) {
            LOG.warn(
                    "Less than {} MiB is free under {}: events are refused until there is room", reserve >> 20, folder);
        }
        low = nowLow;
    }
}

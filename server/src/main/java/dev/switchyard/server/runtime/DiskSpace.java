package dev.switchyard.server.runtime;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Disk;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches the data folder's disk. Ingest stops first as it fills, which keeps room for ticks, commits and commands. */
public final class DiskSpace {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
    private static final long AMPLE_BYTES = 2L << 30;
    private static final long WEIGH_EVERY_MS = 30_000;

    private final File folder;
    private volatile boolean low;
    private volatile boolean roomy;
    private volatile Heartbeat.Disk report;
    private long freeWhenWeighed;
    private long weighAtMs = Long.MIN_VALUE;

    public DiskSpace(Path folder, Loop loop) {
        this.folder = folder.toFile();
        report = new Heartbeat.Disk(false, freeBytes(), reserveBytes(), Map.of());
        loop.execute(() -> watch(loop));
    }

    /** For control, which places replicas by it. */
    public Heartbeat.Disk report() {
        return report;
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
        return freeBytes() - Disk.roomyBytes(folder);
    }

    private long reserveBytes() {
        return Disk.reserveBytes(folder);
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
        loop.after(spareBytes() > AMPLE_BYTES ? 1000 : 200, () -> watch(loop));
        look();
    }

    private void look() {
        long reserve = reserveBytes();
        long free = freeBytes();
        roomy = free > Disk.roomyBytes(folder);
        boolean nowLow = free < (low ? reserve + reserve / 4 : reserve);
        if (nowLow && !low) {
            LOG.warn(
                    "Less than {} MiB is free under {}: events are refused until there is room", reserve >> 20, folder);
        }
        low = nowLow;
        report = new Heartbeat.Disk(low, free, reserve, replicaBytes(free, reserve));
    }

    /** They must keep in step with the free space, or control would count the arrived part of a copy twice. */
    private Map<GroupId, Long> replicaBytes(long free, long reserve) {
        if (Loop.nowMs() < weighAtMs && Math.abs(free - freeWhenWeighed) < reserve / 8) {
            return report.replicaBytes();
        }
        weighAtMs = Loop.nowMs() + WEIGH_EVERY_MS;
        freeWhenWeighed = free;
        return ReplicaSizes.under(folder);
    }
}

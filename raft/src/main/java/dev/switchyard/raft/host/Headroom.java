package dev.switchyard.raft.host;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Disk;
import java.io.File;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Keeps the entries that leaders send from filling this node's disk, which would stop all its replicas. */
final class Headroom {
    /** More than a few ticks. Those must go on for as long as they can, since they lead to the trims that make room. */
    private static final long BULKY_BYTES = 16 << 10;

    private static final long LOOK_EVERY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LongSupplier freeBytes;
    private final LongSupplier reserveBytes;
    private long free;
    private long reserve;
    private long lookedNs = System.nanoTime() - LOOK_EVERY_NS;

    Headroom(File folder) {
        this(folder::getUsableSpace, () -> Disk.reserveBytes(folder));
    }

    Headroom(LongSupplier freeBytes, LongSupplier reserveBytes) {
        this.freeBytes = freeBytes;
        this.reserveBytes = reserveBytes;
    }

    /** Leaders refuse events at the whole reserve, so a follower gets this far only if its disk is fuller than theirs. */
    synchronized boolean admits(GroupId group, long bytes) {
        if (System.nanoTime() - lookedNs >= LOOK_EVERY_NS) {
            lookedNs = System.nanoTime();
            free = freeBytes.getAsLong();
            reserve = reserveBytes.getAsLong();
        }
        boolean fits = free - bytes >= reserve / (group.isPartition() && bytes > BULKY_BYTES ? 2 : 16);
        free -= fits ? bytes : 0;
        return fits;
    }
}

package dev.switchyard.raft.host;

import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** Keeps the entries that leaders send from filling this node's disk, which would stop all its replicas. */
final class Headroom {
    /** More than a tick. Those must go on for as long as they can, since they lead to the trims that make room. */
    private static final long BULKY_BYTES = 16 << 10;

    private static final long LAST_BYTES = 32 << 20;
    private static final long LOOK_EVERY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LongSupplier freeBytes;
    private final LongSupplier reserveBytes;
    private long free;
    private long reserve;
    private long lookedNs = System.nanoTime() - LOOK_EVERY_NS;

    Headroom(LongSupplier freeBytes, LongSupplier reserveBytes) {
        this.freeBytes = freeBytes;
        this.reserveBytes = reserveBytes;
    }

    /** Whether it is into its reserve, at which leaders stop taking events. */
    synchronized boolean isLow() {
        look();
        return free < reserve;
    }

    /** Whether it takes no entry at all. */
    synchronized boolean isFull() {
        look();
        return free < floorBytes(false, true);
    }

    /** @param needed whether the group cannot commit without a follower whose disk is low */
    synchronized boolean admits(GroupId group, List<LogEntryProto> entries, boolean needed) {
        long bytes = 0;
        boolean bulky = false;
        for (LogEntryProto entry : entries) {
            bytes += entry.getSerializedSize();
            bulky |= (group.isPartition() || group.isInbox()) && entry.getSerializedSize() > BULKY_BYTES;
        }
        look();
        boolean fits = free - bytes >= floorBytes(bulky, needed || group.equals(GroupId.CONTROL));
        free -= fits ? bytes : 0;
        return fits;
    }

    /** A copy that its group can do without stops early, and leaves the room to those that theirs cannot. */
    private long floorBytes(boolean bulky, boolean needed) {
        if (needed) {
            return Math.min(reserve / 16, LAST_BYTES) / (bulky ? 1 : 8);
        }
        return reserve / (bulky ? 2 : 16);
    }

    private void look() {
        if (System.nanoTime() - lookedNs >= LOOK_EVERY_NS) {
            lookedNs = System.nanoTime();
            free = freeBytes.getAsLong();
            reserve = reserveBytes.getAsLong();
        }
    }
}

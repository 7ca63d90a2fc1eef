package dev.switchyard.server.partition;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * What the full logs that this node leads have taken from inboxes all the same. Those events are promised, and only the passing of
 * log time frees room, so refusing them at once would gain nothing. Any thread may call it.
 */
final class Overdraft {
    /** So many bytes hold at most 140 million events, whose identities take an eighth of what a machine's memory has in reserve. */
    private static final long MOST_BYTES = Long.getLong("switchyard.overdraftBytes", 4L << 30);

    /** An inbox's share. */
    private static final int DISK_PART = 16;

    /** The leaders on three nodes may write to one disk, and most of its reserve must stay for ticks and trims. */
    private static final int RESERVE_PART = 8;

    private final Map<Integer, Long> bytesByLog = new HashMap<>();
    private volatile long allBytes;

    /** For a log that has no memory for more identities. */
    static long ofMemory(long diskBytes) {
        return Math.min(MOST_BYTES, diskBytes / DISK_PART);
    }

    /** For a log whose disks are into their reserve. */
    static long ofDisk(long reserveBytes) {
        return Math.min(MOST_BYTES, reserveBytes / RESERVE_PART);
    }

    /** @param leads whether a log is still led here */
    synchronized boolean tryTake(int log, int bytes, long limitBytes, IntPredicate leads) {
        List.copyOf(bytesByLog.keySet()).stream()
                .filter(other -> !leads.test(other))
                .forEach(this::settle);
        if (allBytes + bytes > limitBytes) {
            return false;
        }
        bytesByLog.merge(log, (long) bytes, Long::sum);
        allBytes += bytes;
        return true;
    }

    /** The log has room again. */
    void settle(int log) {
        if (allBytes > 0) {
            synchronized (this) {
                allBytes -= bytesByLog.getOrDefault(log, 0L);
                bytesByLog.remove(log);
            }
        }
    }
}

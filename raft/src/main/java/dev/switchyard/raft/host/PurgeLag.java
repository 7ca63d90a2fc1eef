package dev.switchyard.raft.host;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Says how far a log is dropped at each snapshot, so that its readers may be a while behind. */
final class PurgeLag {
    private record Snapshot(long index, long madeMs) {}

    private final Deque<Snapshot> young = new ArrayDeque<>();
    private long lagMs;

    synchronized void set(Duration lag) {
        lagMs = lag.toMillis();
    }

    /** The index of the newest snapshot that has become old enough since the last call; -1 if none has. */
    synchronized long dueAfter(long snapshotIndex, long nowMs) {
        young.add(new Snapshot(snapshotIndex, nowMs));
        long dueIndex = -1;
        while (!young.isEmpty() && nowMs - young.element().madeMs >= lagMs) {
            dueIndex = young.remove().index;
        }
        return Math.min(dueIndex, snapshotIndex);
    }
}

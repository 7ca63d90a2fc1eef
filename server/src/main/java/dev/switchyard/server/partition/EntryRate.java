package dev.switchyard.server.partition;

import java.util.ArrayDeque;
import java.util.Deque;

/** How fast a log grows. It goes by log time, so a replica that catches up or replays reads the same as its leader. */
final class EntryRate {
    /** Several of the flushes at which identities are counted, so that both rates are of about the same time. */
    private static final int FLUSHES = 4;

    private record Mark(long timeS, long bytes) {}

    private final long spanS;
    private final Deque<Mark> marks = new ArrayDeque<>();
    private long bytes;
    private volatile double bytesPerS;

    EntryRate(long flushS) {
        spanS = FLUSHES * flushS;
    }

    /** @param timeS the log's, after the entry */
    void applied(int entryBytes, long timeS) {
        bytes += entryBytes;
        if (timeS == 0 || (!marks.isEmpty() && marks.getLast().timeS >= timeS)) {
            return;
        }
        marks.addLast(new Mark(timeS, bytes));
        while (marks.getFirst().timeS < timeS - spanS) {
            marks.removeFirst();
        }
        Mark first = marks.getFirst();
        bytesPerS = (double) (bytes - first.bytes) / Math.max(1, timeS - first.timeS);
    }

    /** Any thread may ask. */
    double bytesPerS() {
        return bytesPerS;
    }
}

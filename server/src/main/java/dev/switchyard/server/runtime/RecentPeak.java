package dev.switchyard.server.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/** The highest of the readings of some time past. */
final class RecentPeak {
    private record Reading(long value, long atMs) {}

    private final long spanMs;
    /** Each is lower and later than the one before. */
    private final Deque<Reading> peaks = new ArrayDeque<>();

    RecentPeak(long spanMs) {
        this.spanMs = spanMs;
    }

    long with(long value, long nowMs) {
        while (!peaks.isEmpty() && peaks.getLast().value <= value) {
            peaks.removeLast();
        }
        peaks.add(new Reading(value, nowMs));
        while (nowMs - peaks.getFirst().atMs > spanMs) {
            peaks.removeFirst();
        }
        return peaks.getFirst().value;
    }
}

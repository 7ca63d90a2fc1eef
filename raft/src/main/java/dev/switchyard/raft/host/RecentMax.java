package dev.switchyard.raft.host;

/** The largest value of the last 10 to 20 s. */
final class RecentMax {
    static final long SPAN_MS = 10_000;

    private long span;
    private long current;
    private long previous;

    void note(long value, long nowMs) {
        age(nowMs);
        current = Math.max(current, value);
    }

    long get(long nowMs) {
        age(nowMs);
        return Math.max(current, previous);
    }

    private void age(long nowMs) {
        long now = Math.floorDiv(nowMs, SPAN_MS);
        if (now != span) {
            previous = now == span + 1 ? current : 0;
            current = 0;
            span = now;
        }
    }
}

package dev.switchyard.storage.identity;

/** Bounds, both included, on the times of some events. */
record EventTimes(long earliestS, long latestS) {
    static final EventTimes NONE = new EventTimes(Long.MAX_VALUE, Long.MIN_VALUE);
    static final EventTimes ANY = new EventTimes(Long.MIN_VALUE, Long.MAX_VALUE);

    EventTimes and(EventTimes other) {
        return new EventTimes(Math.min(earliestS, other.earliestS), Math.max(latestS, other.latestS));
    }
}

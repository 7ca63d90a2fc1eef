package dev.switchyard.storage.identity;

import java.util.List;
import java.util.Objects;

/**
 * How many of a store's newest volumes on disk each {@link Sweep} covers, and what one more would cost. A resend with a new
 * time looks like any new event, so to catch it every event must pay for a read of each.
 */
final class SweepDepth {
    /** Two reads from the page cache. */
    private static final double QUICK_LOOKUP_NANOS = 3000;
    /** A shorter burst is slowed, and loses no depth. */
    private static final double AVERAGED_S = 60;

    private final Volumes volumes;
    private int allowed;

    private long expiredThrough = -1;
    private double eventsPerS;
    private double lookupNanos = QUICK_LOOKUP_NANOS;

    // Since the last count of served seconds.
    private long events;
    private long lookups;
    private long nanos;

    SweepDepth(Volumes volumes) {
        this.volumes = volumes;
    }

    void allow(int most) {
        allowed = most;
    }

    /** How many of the oldest volumes on disk are searched only by an event's time. */
    int unswept() {
        return Math.max(0, volumes.onDisk().size() - Math.max(needed(), allowed));
    }

    /** {@code lateness} needs the generations after this log index. */
    void expiredThrough(long logIndex) {
        expiredThrough = logIndex;
    }

    /** How many of the newest volumes on disk {@code lateness} needs. They are swept whatever that costs. */
    int needed() {
        List<Volume> onDisk = volumes.onDisk();
        int first = onDisk.size();
        while (first > 0
                && Objects.requireNonNull(onDisk.get(first - 1).last().generationEnd())
                                .index()
                        > expiredThrough) {
            first--;
        }
        return onDisk.size() - first;
    }

    List<Volume> swept() {
        return volumes.onDisk().subList(unswept(), volumes.onDisk().size());
    }

    void added(int count) {
        events += count;
    }

    void ran(Sweep sweep) {
        lookups += sweep.lookups();
        nanos += sweep.nanos();
    }

    /** With no look-up to go by, it comes to hope for a quick disk again, or it would never try one. */
    void served(long seconds) {
        if (seconds <= 0) {
            return;
        }
        double weight = Math.min(1, seconds / AVERAGED_S);
        eventsPerS += weight * ((double) events / seconds - eventsPerS);
        lookupNanos += weight * ((lookups == 0 ? QUICK_LOOKUP_NANOS : (double) nanos / lookups) - lookupNanos);
        events = 0;
        lookups = 0;
        nanos = 0;
    }

    /**
     * How much of a thread it would take a leader to sweep one volume for every event.
     *
     * @param leastEventsPerS by what it holds, which tells a store that has just started
     */
    double threadsPerVolume(double leastEventsPerS) {
        return Math.max(eventsPerS, leastEventsPerS) * lookupNanos / 1e9;
    }
}

package dev.switchyard.core.archive;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Settings;
import java.time.Instant;

/**
 * Some buckets' events with times from {@code earliestS} through {@code latestS}.
 *
 * @param firstLoggedS those that were logged earlier are not wanted
 * @param lastInTimeS after this log time they could only be backfilled
 */
public record WantedEvents(BucketSet buckets, long earliestS, long latestS, long firstLoggedS, long lastInTimeS) {
    public static WantedEvents of(BucketSet buckets, long earliestS, long latestS, Settings settings) {
        return new WantedEvents(
                buckets,
                earliestS,
                latestS,
                Math.max(0, earliestS - settings.maxFutureS() - 1),
                latestS + settings.latenessS() + 1);
    }

    /** The earliest time of which all events were logged at this log time or later. */
    public static Instant firstWholeTime(long loggedS, Settings settings) {
        return Instant.ofEpochSecond(loggedS + settings.maxFutureS() + 1);
    }

    public WantedEvents loggedFrom(long loggedS) {
        return new WantedEvents(buckets, earliestS, latestS, Math.max(firstLoggedS, loggedS), lastInTimeS);
    }
}

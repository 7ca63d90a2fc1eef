package dev.switchyard.core.listing;

import dev.switchyard.core.archive.WantedEvents;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One tenant's events whose own times lie in {@code [from, to)}. A meter or an id narrows them. */
public record EventQuery(
        String tenant,
        Instant from,
        Instant to,
        @Nullable String meter,
        @Nullable String id) {
    /** Those among which they are. */
    public WantedEvents among(Settings settings) {
        return WantedEvents.of(bucket(), from.getEpochSecond(), to.getEpochSecond(), settings);
    }

    BucketSet bucket() {
        return BucketSet.of(IntStream.of(Partitioner.bucket(tenant)));
    }

    boolean matches(BlockReader event) {
        Instant time = event.time();
        return !time.isBefore(from)
                && time.isBefore(to)
                && tenant.equals(event.tenant())
                && (meter == null || meter.equals(event.meter()))
                && (id == null || id.equals(event.id()));
    }
}

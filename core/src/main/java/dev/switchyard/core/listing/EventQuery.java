package dev.switchyard.core.listing;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** One tenant's events whose own times lie in {@code [from, to)}. A meter or an id narrows them. */
public record EventQuery(
        String tenant,
        Instant from,
        Instant to,
        @Nullable String meter,
        @Nullable String id) {
    /** None of them was accepted before this log time. */
    public long firstLoggedS(Settings settings) {
        return Math.max(0, from.getEpochSecond() - settings.maxFutureS() - 1);
    }

    /** After this log time they could only be backfilled. */
    public long lastInTimeS(Settings settings) {
        return to.getEpochSecond() + settings.latenessS() + 1;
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

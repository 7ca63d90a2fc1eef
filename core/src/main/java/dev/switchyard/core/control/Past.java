package dev.switchyard.core.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.switchyard.core.timeline.Timeline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the time of a restored cluster began. Its logs and its ledger get no tick until a restore asks for one, so that one from an
 * archive can take them through the lost cluster's last windows, step by step.
 *
 * @param backup the SHA-256 of the history that belongs with it
 * @param ticks the lost cluster's; none after a restore from a file
 * @param fedThroughS the logs get no later tick for now
 * @param turns in those ticks
 */
public record Past(
        String backup,
        List<Timeline.Run> ticks,
        long fedThroughS,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Turn> turns) {
    /** In the place of a time, once the logs follow the present. */
    public static final long ALL = Long.MAX_VALUE;

    static final Past NONE = new Past("", List.of(), ALL);

    public Past(String backup, List<Timeline.Run> ticks, long fedThroughS) {
        this(backup, ticks, fedThroughS, List.of());
    }

    /** The ticks and epochs that the logs and the ledger may have. */
    public static Timeline fed(Timeline known, @Nullable Past past) {
        if (known.routing().neverOpened() && (past == null || !past.ticks.isEmpty())) {
            return Timeline.EMPTY;
        }
        return past == null ? known : known.until(past.fedThroughS);
    }

    /** Whether the logs are behind the present on purpose. Only a restore may then give them events. */
    public static boolean holds(Timeline known, @Nullable Past past) {
        return past == null ? known.routing().neverOpened() : past.fedThroughS != ALL;
    }

    /** Whether a restore from an archive has begun and not ended. The ledger has its part before the logs have all backfills. */
    public static boolean isUnderWay(@Nullable Past past) {
        return past != null && past.fedThroughS != ALL;
    }

    public static Timeline before(Timeline own, @Nullable Past past) {
        return past == null ? own : own.beginningWith(past.ticks);
    }
}

package dev.switchyard.chaos.history;

import dev.switchyard.chaos.history.Entry.Event;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an event of the one type that has meter definitions. They follow from its id and value, so a record need
 * not hold them. Each is missing now and then.
 */
public record Gauge(
        @Nullable BigDecimal level,
        @Nullable String region,
        @Nullable String user) {
    public static final String TYPE = "gauge";

    /** Each meter is named by this and its aggregate. */
    public static final String METER_PREFIX = "gauge-";

    public static final String LEVEL = METER_PREFIX + "level";

    /** The stock job's setting {@code meters}. */
    public static final String DEFINITIONS = """
            [{"name": "gauge-sum", "type": "gauge", "value": "level", "by": ["region"]},
             {"name": "gauge-max", "type": "gauge", "value": "level", "aggregate": "max", "by": ["region"]},
             {"name": "gauge-min", "type": "gauge", "value": "level", "aggregate": "min"},
             {"name": "gauge-latest", "type": "gauge", "value": "level", "aggregate": "latest"},
             {"name": "gauge-level", "type": "gauge", "value": "level", "aggregate": "level", "key": "user", "by": ["region"]},
             {"name": "gauge-distinct", "type": "gauge", "value": "user", "aggregate": "distinct", "by": ["region"]}]""";

    private static final List<String> REGIONS = List.of("eu", "us-east");
    private static final int USERS = 12;

    public static Gauge of(Event event) {
        int hash = event.identity().id().hashCode();
        int region = Math.floorMod(hash, 5);
        int user = Math.floorMod(event.value().intValue() + hash / 35, USERS + 1);
        return new Gauge(
                hash % 7 == 0 ? null : event.value(),
                region == 4 ? null : REGIONS.get(region % 2),
                user == USERS ? null : "user-" + user);
    }

    /** The {@code data} of an event of any type, but for its value. */
    public static Map<String, Object> dataOf(Event event) {
        Map<String, Object> data = new HashMap<>();
        if (event.identity().meter().equals(TYPE)) {
            Gauge gauge = of(event);
            data.computeIfAbsent("level", unused -> gauge.level);
            data.computeIfAbsent("region", unused -> gauge.region);
            data.computeIfAbsent("user", unused -> gauge.user);
        }
        return data;
    }
}

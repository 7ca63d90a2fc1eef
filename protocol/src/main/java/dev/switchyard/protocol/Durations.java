package dev.switchyard.protocol;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Spans of time as people write them: {@code 500ms}, {@code 2s}, {@code 1h30m}, {@code 30d}. */
public final class Durations {
    private static final Pattern PART = Pattern.compile("(\\d{1,9})(ms|s|m|h|d)");
    private static final Pattern WHOLE = Pattern.compile("0|(" + PART + "){1,5}");
    private static final Pattern MONTHS = Pattern.compile("M(?![sS])");
    private static final Map<String, Long> UNIT_MS =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    private Durations() {}

    public static Duration parse(String text) {
        String spelled = text.strip().toLowerCase(Locale.ROOT);
        if (!WHOLE.matcher(spelled).matches()) {
            throw new IllegalArgumentException("'" + text + "' is not a duration such as 500ms, 2s, 15m, 1h or 30d");
        }
        if (MONTHS.matcher(text).find()) {
            throw new IllegalArgumentException(
                    "'" + text + "' could mean months or minutes; write days, as in 180d, or minutes, as in 6m");
        }
        Duration total = Duration.ZERO;
        for (Matcher part = PART.matcher(spelled); part.find(); ) {
            total = total.plusMillis(
                    Long.parseLong(part.group(1)) * Objects.requireNonNull(UNIT_MS.get(part.group(2))));
        }
        return total;
    }

    public static long parseSeconds(String text) {
        Duration duration = parse(text);
        if (duration.toMillisPart() != 0) {
            throw new IllegalArgumentException("'" + text + "' is not a whole number of seconds");
        }
        return duration.toSeconds();
    }

    /** In the largest unit that divides it. */
    public static String format(long seconds) {
        if (seconds == 0 || seconds % 60 != 0) {
            return seconds + "s";
        }
        if (seconds % 3600 != 0) {
            return seconds / 60 + "m";
        }
        return seconds % 86_400 != 0 ? seconds / 3600 + "h" : seconds / 86_400 + "d";
    }
}

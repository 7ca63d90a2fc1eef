package dev.switchyard.conversion.control;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How long data is kept.
 *
 * @param logS how long accepted events stay in the partition logs, for audits, after no worker needs them
 * @param windowsS by window size, how long a window is kept after it seals; a size that is absent is kept for ever
 * @param rememberS how long an identity is remembered as room allows; never less than {@code lateness}
 */
record Retention(long logS, Map<Long, Long> windowsS, long rememberS) {
    private static final long DEFAULT_REMEMBER_S = 86_400;

    /** Releases before 0.3 stored no {@code remember_s}. */
    @JsonCreator
    static Retention read(
            @JsonProperty("log_s") long logS,
            @JsonProperty("windows_s") Map<Long, Long> windowsS,
            @JsonProperty("remember_s") @Nullable Long rememberS) {
        return new Retention(logS, windowsS, Objects.requireNonNullElse(rememberS, DEFAULT_REMEMBER_S));
    }
}

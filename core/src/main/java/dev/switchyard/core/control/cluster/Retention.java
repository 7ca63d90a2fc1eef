package dev.switchyard.core.control.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.switchyard.protocol.Settings;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How long data is kept.
 *
 * @param logS how long accepted events stay in the partition logs, for audits, after no worker needs them
 * @param windowsS by window size, how long a window is kept after it seals; a size that is absent is kept for ever
 * @param rememberS how long an identity is remembered; never less than {@code lateness}
 * @param rememberSetBy who chose that
 */
public record Retention(long logS, Map<Long, Long> windowsS, long rememberS, SetBy rememberSetBy) {
    public enum SetBy {
        @JsonProperty("operator")
        OPERATOR,
        /** Up to 0.4 the span was kept only as room allowed. Control has yet to fit it to the nodes. */
        @JsonProperty("older_release")
        OLDER_RELEASE,
        /** The nodes could not have kept what the older release was set to. */
        @JsonProperty("upgrade")
        UPGRADE
    }

    private static final long DEFAULT_REMEMBER_S = 86_400;
    private static final long DEFAULT_SMALL_WINDOWS_S = 35 * 86_400;

    public Retention(long logS, Map<Long, Long> windowsS) {
        this(logS, windowsS, DEFAULT_REMEMBER_S);
    }

    public Retention(long logS, Map<Long, Long> windowsS, long rememberS) {
        this(logS, windowsS, rememberS, SetBy.OPERATOR);
    }

    /** Releases before 0.3 stored no {@code remember_s}, and those before 0.5 no {@code remember_set_by}. */
    @JsonCreator
    static Retention read(
            @JsonProperty("log_s") long logS,
            @JsonProperty("windows_s") Map<Long, Long> windowsS,
            @JsonProperty("remember_s") @Nullable Long rememberS,
            @JsonProperty("remember_set_by") @Nullable SetBy rememberSetBy) {
        return new Retention(
                logS,
                windowsS,
                Objects.requireNonNullElse(rememberS, DEFAULT_REMEMBER_S),
                Objects.requireNonNullElse(rememberSetBy, SetBy.OLDER_RELEASE));
    }

    /** Keeps hours and the largest size for ever, and the log until the largest window can be audited when sealed. */
    public static Retention defaults(Settings settings) {
        Map<Long, Long> windowsS = settings.windowsS().stream()
                .filter(sizeS -> sizeS < 3600 && sizeS < settings.largestS())
                .collect(Collectors.toMap(sizeS -> sizeS, sizeS -> DEFAULT_SMALL_WINDOWS_S));
        return new Retention(Math.max(600, 2 * settings.largestS() + settings.latenessS()), windowsS);
    }
}

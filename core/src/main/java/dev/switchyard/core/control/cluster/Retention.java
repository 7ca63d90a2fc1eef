package dev.switchyard.core.control.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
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
 * @param archive an {@link ArchiveUrl}; null if there is none
 * @param archiveS how long events stay in it; null for ever
 */
public record Retention(
        long logS,
        Map<Long, Long> windowsS,
        long rememberS,
        SetBy rememberSetBy,
        @Nullable String archive,
        @Nullable Long archiveS) {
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

    /** With no archive. */
    public Retention(long logS, Map<Long, Long> windowsS, long rememberS, SetBy rememberSetBy) {
        this(logS, windowsS, rememberS, rememberSetBy, null, null);
    }

    public Retention withArchive(@Nullable String url, @Nullable Long keptS) {
        return new Retention(logS, windowsS, rememberS, rememberSetBy, url, keptS);
    }

    /** A recompute must catch up with the live log, so it reads no archive. With one, the log therefore keeps all unsealed windows. */
    public long keptLogS(Settings settings) {
        return archive == null ? logS : Math.max(logS, unsealedS(settings));
    }

    /** A restore needs the events of all unsealed windows, and of all identities. Windows that seal late keep theirs for longer. */
    public long keptArchiveS(Settings settings) {
        return archiveS == null
                ? Long.MAX_VALUE
                : Math.max(Math.max(archiveS, rememberS), 2 * unsealedS(settings) + settings.maxFutureS());
    }

    private static long unsealedS(Settings settings) {
        return settings.sealsAtS(new Window(settings.largestS(), 0)) + 2 * settings.flushS();
    }

    /** Releases before 0.3 stored no {@code remember_s}, and those before 0.5 no {@code remember_set_by}. */
    @JsonCreator
    static Retention read(
            @JsonProperty("log_s") long logS,
            @JsonProperty("windows_s") Map<Long, Long> windowsS,
            @JsonProperty("remember_s") @Nullable Long rememberS,
            @JsonProperty("remember_set_by") @Nullable SetBy rememberSetBy,
            @JsonProperty("archive") @Nullable String archive,
            @JsonProperty("archive_s") @Nullable Long archiveS) {
        return new Retention(
                logS,
                windowsS,
                Objects.requireNonNullElse(rememberS, DEFAULT_REMEMBER_S),
                Objects.requireNonNullElse(rememberSetBy, SetBy.OLDER_RELEASE),
                archive,
                archiveS);
    }

    /** Keeps hours and the largest size for ever, and the log until the largest window can be audited when sealed. */
    public static Retention defaults(Settings settings) {
        Map<Long, Long> windowsS = settings.windowsS().stream()
                .filter(sizeS -> sizeS < 3600 && sizeS < settings.largestS())
                .collect(Collectors.toMap(sizeS -> sizeS, sizeS -> DEFAULT_SMALL_WINDOWS_S));
        return new Retention(Math.max(600, 2 * settings.largestS() + settings.latenessS()), windowsS);
    }
}

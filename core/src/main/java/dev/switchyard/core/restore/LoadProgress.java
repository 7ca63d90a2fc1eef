package dev.switchyard.core.restore;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How far a cluster has come with loading an archive's state, for {@code switchyard restore}.
 *
 * @param cut the number of the one that is loaded; null before one is chosen
 * @param bytes of all nodes together
 * @param problem why it waits, has stopped or was refused
 * @param silentNode one that does not answer, if it waits for that
 */
public record LoadProgress(
        Stage stage,
        @Nullable String url,
        @Nullable Long cut,
        @Nullable String clusterId,
        @Nullable Instant archivedThrough,
        long bytes,
        long totalBytes,
        @Nullable String problem,
        @Nullable String silentNode) {
    public enum Stage {
        /** Nothing is under way. */
        @JsonProperty("none")
        NONE,
        @JsonProperty("checking")
        CHECKING,
        /** The first node finds no cut, or cannot look. An archive of release 0.6 or earlier has none. */
        @JsonProperty("no_state")
        NO_STATE,
        /** Nothing has changed. */
        @JsonProperty("refused")
        REFUSED,
        @JsonProperty("downloading")
        DOWNLOADING,
        /** It goes on when it is asked again, also with another cut. */
        @JsonProperty("stopped")
        STOPPED,
        /** The nodes start again, and their groups go through their entries. */
        @JsonProperty("starting")
        STARTING,
        @JsonProperty("done")
        DONE
    }

    public static LoadProgress at(Stage stage) {
        return new LoadProgress(stage, null, null, null, null, 0, 0, null, null);
    }

    public static LoadProgress of(Stage stage, RestorePlan plan) {
        StateCut cut = plan.getCut();
        return new LoadProgress(
                stage,
                plan.getUrl(),
                cut.getNumber(),
                Revival.charterOf(cut).clusterId(),
                Instant.ofEpochSecond(cut.getArchivedThroughS()),
                0,
                0,
                null,
                null);
    }

    public LoadProgress with(long done, long total) {
        return new LoadProgress(stage, url, cut, clusterId, archivedThrough, done, total, problem, silentNode);
    }

    public LoadProgress because(String cause) {
        return new LoadProgress(stage, url, cut, clusterId, archivedThrough, bytes, totalBytes, cause, null);
    }

    public LoadProgress waitingFor(String node) {
        return new LoadProgress(
                stage, url, cut, clusterId, archivedThrough, bytes, totalBytes, node + " does not answer", node);
    }
}

package dev.switchyard.connectors;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.adjustment.RestatedSpan;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far restating had come in a period at one moment. By it, a reader makes sure that it got all of a run or none. */
public record Restating(ClusterApi api, Instant from, Instant to, List<RestatedSpan> spans) {
    private static final Duration RECHECK = Duration.ofMillis(250);

    public static Restating now(ClusterApi api, Instant from, Instant to) {
        return new Restating(
                api,
                from,
                to,
                Stream.of(api.get("/v1/restated-spans", RestatedSpan[].class))
                        .filter(span -> span.fromS() < to.getEpochSecond() && span.untilS() > from.getEpochSecond())
                        .toList());
    }

    /** Refuses if a run has not finished by the end of the wait. */
    public Restating awaitFinished(Duration wait) throws InterruptedException {
        long beganNs = System.nanoTime();
        Restating state = this;
        for (String problem = unfinished(); problem != null; problem = state.unfinished()) {
            if (System.nanoTime() - beganNs >= wait.toNanos()) {
                throw Failure.refused("nothing was exported: " + problem);
            }
            Thread.sleep(RECHECK.toMillis());
            state = now(api, from, to);
        }
        return state;
    }

    /** Call it after the last read. */
    public void requireNoneSince() {
        String problem = unfinished();
        if (problem != null) {
            throw Failure.unknown("the totals are not complete: " + problem);
        }
        if (!now(api, from, to).spans.equals(spans)) {
            throw Failure.unknown(
                    "`restate` ran meanwhile, so the totals may mix old and restated windows: run this again");
        }
    }

    private @Nullable String unfinished() {
        return spans.stream()
                .filter(span -> !span.finished())
                .findFirst()
                .map(span -> RestatedSpan.unfinished(span.fromS(), span.untilS()))
                .orElse(null);
    }
}

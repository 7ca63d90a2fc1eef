package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A log opens only with the next tick, and a script that goes on to send should not meet a closed one. */
final class Opening {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration RECHECK = Duration.ofMillis(100);

    private Opening() {}

    /** The opening is decided already, so it is no failure if a log is slow to follow, or cannot be asked. */
    static void await(ClusterApi api) {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (mayBeClosed(api) && System.nanoTime() - deadlineNs < 0) {
            LockSupport.parkNanos(RECHECK.toNanos());
        }
    }

    private static boolean mayBeClosed(ClusterApi api) {
        try {
            return api.get("/v1/closed-logs", JsonNode.class).path("closed").asInt() > 0;
        } catch (ApiException e) {
            return true;
        }
    }
}

package dev.switchyard.server.ingest;

import dev.switchyard.protocol.cloudevents.InvalidEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where the HTTP port leaves the events that it cannot decode, so that the operator can list them. */
@FunctionalInterface
public interface InvalidEvents {
    /**
     * It copies their texts and never blocks. The future always completes normally.
     *
     * @param dropped how many others their sender has left out
     */
    CompletableFuture<Void> keep(List<InvalidEvent> events, int dropped);
}

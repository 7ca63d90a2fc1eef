package dev.switchyard.routing;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Takes events into the cluster. Any thread may call it. */
public interface Router extends AutoCloseable {
    /**
     * Copies the events and returns without waiting. The future always completes normally, mostly on the router's loop and
     * under its monitor, so move on from there before doing any work.
     *
     * @param size how many results there are: the run's events and the refused ones
     * @param refused by index, the results that are invalid already and have no event in the run
     */
    CompletableFuture<BatchResult> submit(Bytes run, int size, Map<Integer, String> refused);

    /** Answers unknown for whatever has no verdict, now and from now on. */
    @Override
    void close();
}

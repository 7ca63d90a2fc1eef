package dev.switchyard.routing;

import dev.switchyard.protocol.Verdicts;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes runs to one node. */
@FunctionalInterface
public interface Carrier {
    /** Returns a future for each run, in order, which may fail with an {@link RpcException}. */
    List<CompletableFuture<Verdicts>> carry(String address, List<Run> runs);
}

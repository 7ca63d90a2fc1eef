package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Request and reply to other processes. Calls made by one thread to one address arrive in order, over one connection
 * that is opened on demand. A call may overtake those that took an earlier connection or a detour. Futures complete on a network thread or the caller's, and fail with {@link RpcException}.
 */
public interface Rpc extends AutoCloseable {
    /**
     * Sends one request, of at most 256 MiB.
     *
     * @param address {@code host:port}
     * @param method 1-19 raft, 20-39 control, 40-59 ledger and workers, 60-79 ingest, 80-99 operations, 250-252 detours
     * @param body the parts are sent one after another as a single body
     */
    CompletableFuture<Bytes> call(String address, int method, Duration timeout, Bytes... body);

    /**
     * As {@link #call}. A loop of {@link Network#withOwnConnections} uses a connection of its own for it, which saves
     * waking two threads. So use it for few addresses, and for calls whose order does not matter.
     */
    default CompletableFuture<Bytes> callOnThisLoop(String address, int method, Duration timeout, Bytes... body) {
        return call(address, method, timeout, body);
    }

    @Override
    void close();
}

package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import java.util.concurrent.CompletableFuture;

/** Serves one method. It is called on a network thread, in each connection's order, and must not block. */
@FunctionalInterface
public interface RpcHandler {
    /** An {@link RpcException}, thrown or in the future, reaches the caller with its kind and message. */
    CompletableFuture<Bytes> handle(Bytes body);

    /** Where the next body, of so many bytes, is to go. A handler that knows when it is done with one can use it again. */
    default byte[] arrayFor(int bytes) {
        return new byte[bytes];
    }
}

package dev.switchyard.server.ledger;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.transport.GroupCaller;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** Calls the leaders of the ledger's groups. Large replies are decoded on the executor, not on a network thread. */
record LedgerCalls(GroupCaller caller, Executor decoders) {
    /** Long enough to outlast an election. */
    static final Duration PATIENCE = Duration.ofSeconds(5);

    static final Consumer<Encoder> NO_BODY = out -> {};

    private static final int SMALL_REPLY_BYTES = 32 * 1024;

    <T> CompletableFuture<T> call(GroupId group, int method, Consumer<Encoder> body, Function<Bytes, T> decode) {
        return call(group, method, body, 0, decode);
    }

    /** The leader may take {@code waitMs} longer. */
    <T> CompletableFuture<T> call(
            GroupId group, int method, Consumer<Encoder> body, long waitMs, Function<Bytes, T> decode) {
        Encoder request = LedgerWire.request(group).putBytes(caller.voucher(group));
        body.accept(request);
        return caller.call(group, method, PATIENCE.plusMillis(waitMs), request.bytes())
                .thenCompose(reply -> reply.length() < SMALL_REPLY_BYTES
                        ? CompletableFuture.completedFuture(decode.apply(reply))
                        : CompletableFuture.supplyAsync(() -> decode.apply(reply), decoders));
    }

    /** All at once. The answers are in the groups' order. */
    <T> CompletableFuture<List<T>> callEach(
            List<GroupId> groups, int method, Consumer<Encoder> body, Function<Bytes, T> decode) {
        List<CompletableFuture<T>> calls =
                groups.stream().map(group -> call(group, method, body, decode)).toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> calls.stream().map(CompletableFuture::join).toList());
    }
}

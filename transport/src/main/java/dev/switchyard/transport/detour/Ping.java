package dev.switchyard.transport.detour;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException.Kind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One round trip to an address, whose outcome a later tick looks at. */
final class Ping {
    private static final Duration TIMEOUT = Duration.ofMillis(1_500);

    private final CompletableFuture<Boolean> answered;

    private Ping(CompletableFuture<Boolean> answered) {
        this.answered = answered;
    }

    static Ping direct(Rpc rpc, String address) {
        return new Ping(rpc.call(address, Forwarded.PING, TIMEOUT).handle((reply, failure) -> showsReach(failure)));
    }

    /** A refusal may be that of the node between, so only a reply counts. */
    static Ping through(Rpc rpc, String via, String address) {
        Bytes[] request = Forwarded.encode(address, Forwarded.PING, TIMEOUT);
        return new Ping(rpc.call(via, Forwarded.FORWARD, TIMEOUT, request).handle((reply, failure) -> failure == null));
    }

    /** Whether a call that ended so has been to its address and back. */
    static boolean showsReach(@Nullable Throwable failure) {
        Kind kind = failure == null ? null : Failures.of(failure).kind();
        return kind != Kind.UNREACHABLE && kind != Kind.NO_REPLY;
    }

    boolean isAnswered() {
        return answered.getNow(false);
    }

    boolean hasFailed() {
        return !answered.getNow(true);
    }
}

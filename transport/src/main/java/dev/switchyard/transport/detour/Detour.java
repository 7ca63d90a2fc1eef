package dev.switchyard.transport.detour;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.DirectRpc;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The calls to one address that go through one other node, and the probes that find when they need not. */
final class Detour {
    private static final long PROBE_EVERY_MS = 500;

    /** A probe that takes this much longer than the quickest was lost, and got through when TCP sent it again. */
    private static final long RESENT_MS = 150;

    final String via;
    private final String address;
    private final DirectRpc probes;
    private final Set<CompletableFuture<Bytes>> open = ConcurrentHashMap.newKeySet();
    private @Nullable Ping probe;
    private long probedMs;
    private long cutMs;
    private long answeredMs;
    private long quickestMs = Long.MAX_VALUE;

    Detour(String address, String via, DirectRpc probes, long nowMs) {
        this.address = address;
        this.via = via;
        this.probes = probes;
        cutMs = answeredMs = probedMs = nowMs;
    }

    @SuppressWarnings("CollectionUndefinedEquality") // A call is equal only to itself.
    CompletableFuture<Bytes> call(Rpc rpc, int method, Duration timeout, Bytes[] body) {
        CompletableFuture<Bytes> reply =
                rpc.call(via, Forwarded.FORWARD, timeout, Forwarded.encode(address, method, timeout, body));
        open.add(reply);
        reply.whenComplete((bytes, failure) -> open.remove(reply));
        return reply;
    }

    /** Has the callers try again now, rather than wait for a node between that has frozen. */
    void abandon() {
        RpcException failure =
                new RpcException(RpcException.Kind.NO_REPLY, address + ": no longer answers through " + via);
        open.forEach(call -> call.completeExceptionally(failure));
    }

    /** Call it at each tick. Returns for how long every direct probe has been answered at once; 0 if the last one was not. */
    long probe(long nowMs) {
        if (probe != null && probe.isAnswered()) {
            quickestMs = Math.min(quickestMs, nowMs - probedMs);
            cutMs = nowMs - probedMs >= quickestMs + RESENT_MS ? nowMs : cutMs;
            answeredMs = nowMs;
            probe = null;
        } else if (probe != null && probe.hasFailed()) {
            probes.disconnect(address, "the link is cut"); // TCP would wait ever longer between its tries.
            cutMs = nowMs;
            probe = null;
        }
        if (probe == null && nowMs - probedMs >= PROBE_EVERY_MS) {
            probe = Ping.direct(probes, address);
            probedMs = nowMs;
        }
        return Math.max(0, answeredMs - cutMs);
    }
}

package dev.switchyard.server.ingest;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.routing.Claim;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcHandler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves {@link IngestProtocol#WATCH} on one port: tells watchers when this node's replicas see another leader. */
final class LeaderReports implements RpcHandler {
    private static final int MAX_WATCHERS = 100_000;

    private final Deque<Watcher> watchers = new ArrayDeque<>();
    private Bytes report = Claim.encode(List.of());
    private long digest = Claim.digest(report);

    private record Watcher(CompletableFuture<Bytes> reply, long untilMs) {}

    @Override
    public synchronized CompletableFuture<Bytes> handle(Bytes body) {
        if (IngestProtocol.open(body).getFixed() != digest) {
            return CompletableFuture.completedFuture(report);
        }
        if (watchers.size() >= MAX_WATCHERS) {
            throw new RpcException(RpcException.Kind.FAILED, "this node has too many watchers");
        }
        Watcher watcher = new Watcher(new CompletableFuture<>(), Loops.nowMs() + IngestProtocol.WATCH_HOLD.toMillis());
        watchers.add(watcher);
        return watcher.reply;
    }

    synchronized void publish(List<Claim> claims) {
        report = Claim.encode(claims);
        long before = digest;
        digest = Claim.digest(report);
        if (digest != before) {
            release(Long.MAX_VALUE);
        }
    }

    /** Answers the watchers whose time is up. */
    synchronized void release(long nowMs) {
        while (!watchers.isEmpty() && watchers.element().untilMs <= nowMs) {
            watchers.remove().reply.complete(report);
        }
    }
}

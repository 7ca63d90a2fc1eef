package dev.switchyard.simulator.node;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.Replica;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries one machine's calls to groups' leaders over the simulated network, so that the node's own code can make them. */
record Calls(Cluster cluster, Machine from) implements GroupCaller {
    private static final long RETRY_MS = 150;

    /** Longer than a log waits for its backfills before it answers. */
    private static final long LEAST_TRY_MS = 2500;

    /** A node waits minutes for a replay, which is longer than a whole run. */
    private static final long MOST_PATIENCE_MS = 16_000;

    private record Call(GroupId group, int method, Bytes body, long eachTryMs, long untilMs) {}

    private record Reply(@Nullable Bytes body, @Nullable Throwable failure) {}

    @Override
    public CompletableFuture<Bytes> call(GroupId group, int method, Duration timeout, Bytes... parts) {
        Encoder body = new Encoder();
        for (Bytes part : parts) {
            body.putRaw(part);
        }
        long patienceMs = Math.min(timeout.toMillis(), MOST_PATIENCE_MS);
        CompletableFuture<Bytes> result = new CompletableFuture<>();
        attempt(
                new Call(group, method, body.bytes(), Math.max(LEAST_TRY_MS, patienceMs / 2), nowMs() + patienceMs),
                result);
        return result;
    }

    private void attempt(Call call, CompletableFuture<Bytes> result) {
        if (nowMs() >= call.untilMs) {
            result.completeExceptionally(
                    new RpcException(RpcException.Kind.NO_REPLY, call.group + " did not answer in time"));
            return;
        }
        Runnable again = () -> from.after(RETRY_MS, () -> attempt(call, result));
        Replica.anyLeader(cluster.replicasOf(call.group), from.world)
                .ifPresentOrElse(
                        leader -> from.<Reply>call(
                                leader.machine,
                                call.eachTryMs,
                                reply -> serve(cluster.nodeOn(leader.machine), call, reply),
                                reply -> take(reply, result, again),
                                again),
                        again);
    }

    private static void serve(Node node, Call call, Consumer<Reply> reply) {
        var unused = CompletableFuture.completedFuture(call.body)
                .thenCompose(body -> node.port().answer(call.method, body))
                .whenComplete((body, failure) -> reply.accept(new Reply(body, failure)));
    }

    private static void take(Reply reply, CompletableFuture<Bytes> result, Runnable again) {
        if (reply.failure == null) {
            result.complete(reply.body);
        } else if (!(Futures.cause(reply.failure) instanceof RpcException failure)) {
            throw new IllegalStateException("a node failed to answer a call", Futures.cause(reply.failure));
        } else if (failure.kind() == RpcException.Kind.FAILED) {
            result.completeExceptionally(failure);
        } else {
            again.run();
        }
    }

    @Override
    public long nowMs() {
        return from.world.nowMs();
    }

    @Override
    public CompletableFuture<Void> pause(long spanMs) {
        // A node tries again sooner, which would only make the run slow.
        return from.pause(Math.max(spanMs, RETRY_MS));
    }

    /** A real node's client of the ledger, on that machine. */
    static RemoteLedger ledger(Cluster cluster, Machine machine) {
        NoThreads atOnce = new NoThreads(Runnable::run);
        return new RemoteLedger(cluster.charter.settings(), new Calls(cluster, machine), new Readers(atOnce, atOnce));
    }
}

package dev.switchyard.server.ingest;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.routing.LeaderDirectory;
import dev.switchyard.routing.Leaders;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls a group's leader, and moves a call that is still unanswered as soon as the group has another. */
public final class LeaderCaller implements GroupCaller, AutoCloseable {
    private static final long RETRY_MS = 50;

    private final Rpc rpc;
    private final String ownAddress;
    private final LeaderDirectory directory;
    private final Set<Call> calls = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService loop = Loops.start("leader-caller");
    private volatile @Nullable OwnReplicas own;

    public LeaderCaller(Rpc rpc, NodeConfig config) {
        this.rpc = rpc;
        ownAddress = config.self().peerAddress();
        Stream<String> founders = config.charter().founders().stream().map(Member::peerAddress);
        Stream<String> others = Stream.concat(config.seeds().stream(), Stream.of(ownAddress));
        directory = new LeaderDirectory(
                rpc, Stream.concat(founders, others).distinct().toList());
        directory.onChange(() -> calls.forEach(Call::send));
        // Asking keeps a long call's group watched. And with this timer ahead, that of a call does not wake the thread.
        var unused = loop.scheduleWithFixedDelay(
                () -> calls.forEach(call -> directory.leader(call.group)), 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public void use(OwnReplicas replicas) {
        own = replicas;
    }

    @Override
    public Bytes voucher(GroupId group) {
        OwnReplicas replicas = own;
        return replicas == null ? Bytes.EMPTY : replicas.voucher(group);
    }

    /**
     * When time runs out, the failure's kind is {@code UNREACHABLE} if no attempt can have had an effect, and otherwise
     * {@code NO_REPLY}.
     */
    @Override
    public CompletableFuture<Bytes> call(GroupId group, int method, Duration timeout, Bytes... body) {
        Call call = new Call(group, method, Loops.nowMs() + timeout.toMillis(), body);
        calls.add(call);
        ScheduledFuture<?> expiry = loop.schedule(call::expire, timeout.toMillis(), TimeUnit.MILLISECONDS);
        call.result.whenComplete((reply, failure) -> {
            calls.remove(call);
            expiry.cancel(false);
        });
        if (loop.isShutdown()) {
            call.expire();
        }
        call.send();
        return call.result;
    }

    /** The node's one directory, which its gateway shares. */
    public Leaders leaders() {
        return directory;
    }

    @Override
    public void close() {
        directory.close();
        loop.shutdownNow();
        calls.forEach(Call::expire);
    }

    private final class Call {
        final CompletableFuture<Bytes> result = new CompletableFuture<>();
        private final GroupId group;
        private final int method;
        private final long deadlineMs;
        private final Bytes[] body;
        /** The nodes that have the request and have not answered. A deposed leader's answer is still true. */
        private final Set<String> asked = ConcurrentHashMap.newKeySet();
        /** Attempts that are not known to have done nothing. */
        private final AtomicInteger doubtful = new AtomicInteger();

        Call(GroupId group, int method, long deadlineMs, Bytes[] body) {
            this.group = group;
            this.method = method;
            this.deadlineMs = deadlineMs;
            this.body = body;
        }

        void send() {
            String leader = directory.leader(group);
            long leftMs = deadlineMs - Loops.nowMs();
            if (leader != null && leftMs > 0 && asked.add(leader) && begin()) {
                attempt(leader, Duration.ofMillis(leftMs)).whenComplete((reply, failure) -> {
                    if (failure == null) {
                        result.complete(reply);
                    } else {
                        failed(leader, Failures.of(failure));
                    }
                });
            }
        }

        private CompletableFuture<Bytes> attempt(String leader, Duration timeout) {
            OwnReplicas replicas = own;
            if (replicas != null && leader.equals(ownAddress) && body.length == 1 && replicas.leads(group)) {
                return replicas.call(method, body[0]);
            }
            return group.equals(GroupId.LEDGER)
                    ? rpc.callOnThisLoop(leader, method, timeout, body)
                    : rpc.call(leader, method, timeout, body);
        }

        /** Counts the attempt before it looks for expiry, so that none leaves after "no effect" was reported. */
        private boolean begin() {
            return doubtful.getAndUpdate(count -> count < 0 ? count : count + 1) >= 0 && !result.isDone();
        }

        private void failed(String node, RpcException failure) {
            Kind kind = failure.kind();
            if (kind == Kind.UNREACHABLE || kind == Kind.NOT_LEADER) {
                doubtful.decrementAndGet();
            } else if (kind != Kind.NO_REPLY && !isReplaced(node)) {
                result.completeExceptionally(failure);
                return;
            }
            loop.schedule(
                    () -> {
                        asked.remove(node);
                        send();
                    },
                    RETRY_MS,
                    TimeUnit.MILLISECONDS);
        }

        private boolean isReplaced(String node) {
            return !node.equals(directory.leader(group));
        }

        void expire() {
            result.completeExceptionally(
                    doubtful.getAndSet(-1) == 0
                            ? new RpcException(Kind.UNREACHABLE, group + " has no leader that can be reached")
                            : new RpcException(Kind.NO_REPLY, "the leader of " + group + " did not answer in time"));
        }
    }
}

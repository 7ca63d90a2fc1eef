package dev.switchyard.transport.detour;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.transport.DirectRpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Nodes that echo, forward and hold calls, in simulated time. A link that is cut loses what is sent meanwhile. */
final class FakeNetwork {
    static final int ECHO = 1;
    static final int LONG_POLL = 2;
    static final int POLL_MS = 10_000;

    final Set<List<String>> cuts = new HashSet<>();
    final Set<String> dead = new HashSet<>();
    final Map<String, Long> frozenUntilMs = new HashMap<>();
    final SplittableRandom random;
    int oneWayMs = 1;
    int pings;
    long nowMs;

    private record Event(long atMs, long order, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
    private long order;

    FakeNetwork(long seed) {
        random = new SplittableRandom(seed);
    }

    void cut(String from, String to) {
        cuts.add(List.of(from, to));
    }

    void after(long delayMs, Runnable task) {
        events.add(new Event(nowMs + delayMs, order++, task));
    }

    void every(long periodMs, String node, Runnable task) {
        after(
                periodMs,
                () -> on(node, () -> {
                    task.run();
                    every(periodMs, node, task);
                }));
    }

    void run(long spanMs) {
        long endMs = nowMs + spanMs;
        while (!events.isEmpty() && events.element().atMs <= endMs) {
            nowMs = events.element().atMs;
            events.remove().task.run();
        }
        nowMs = endMs;
    }

    private void on(String node, Runnable task) {
        long frozenMs = frozenUntilMs.getOrDefault(node, 0L) - nowMs;
        if (frozenMs > 0) {
            after(frozenMs, task);
        } else {
            task.run();
        }
    }

    private void send(String from, String to, long queuedMs, Runnable arrival) {
        if (!cuts.contains(List.of(from, to))) {
            after(queuedMs + oneWayMs + random.nextInt(3), () -> on(to, arrival));
        }
    }

    private CompletableFuture<Bytes> serve(String node, int method, Bytes body) {
        if (method == Forwarded.FORWARD) {
            Forwarded call = Forwarded.decode(body);
            return new Caller(node).call(call.address(), call.method(), call.timeout(), call.body());
        }
        CompletableFuture<Bytes> reply = new CompletableFuture<>();
        after(method == LONG_POLL ? POLL_MS : 0, () -> reply.complete(body));
        return reply;
    }

    /** One set of connections. */
    final class Caller implements DirectRpc {
        private final String self;
        private final Map<String, List<CompletableFuture<Bytes>>> open = new HashMap<>();

        /** How long its calls wait behind what it has sent before. */
        final Map<String, Long> queuedMs = new HashMap<>();

        Caller(String self) {
            this.self = self;
        }

        @Override
        public CompletableFuture<Bytes> call(String address, int method, Duration timeout, Bytes... parts) {
            pings += method == Forwarded.PING ? 1 : 0;
            if (dead.contains(address)) {
                return CompletableFuture.failedFuture(new RpcException(Kind.UNREACHABLE, "refused"));
            }
            var body = new Encoder();
            List.of(parts).forEach(body::putRaw);
            CompletableFuture<Bytes> reply = new CompletableFuture<>();
            open.computeIfAbsent(address, first -> new ArrayList<>()).add(reply);
            after(timeout.toMillis(), () -> reply.completeExceptionally(new RpcException(Kind.NO_REPLY, "late")));
            send(
                    self,
                    address,
                    queuedMs.getOrDefault(address, 0L),
                    () -> serve(address, method, body.bytes())
                            .whenComplete((bytes, failure) -> send(address, self, 0, () -> {
                                boolean unused =
                                        failure == null ? reply.complete(bytes) : reply.completeExceptionally(failure);
                            })));
            return reply;
        }

        @Override
        public void disconnect(String address, String why) {
            List<CompletableFuture<Bytes>> calls = open.put(address, new ArrayList<>());
            if (calls != null) {
                calls.forEach(call -> call.completeExceptionally(new RpcException(Kind.NO_REPLY, why)));
            }
        }

        @Override
        public void close() {}
    }
}

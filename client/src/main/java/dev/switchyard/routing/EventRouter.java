package dev.switchyard.routing;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.LogQueue.Flight;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.Loops;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes events to their partitions' leaders. The submitting thread sorts a run by partition, and touches no
 * partition's state. The router's own thread works in rounds: each sends what has arrived since the last, as one request
 * for each node.
 */
public final class EventRouter implements AutoCloseable {
    private static final int MAX_REQUEST_BYTES = 2 << 20;

    // The gap between rounds grows with the last round's cost, so that neither many nodes nor many small
    // submissions can raise the rate of requests much above 1,000 a second.
    private static final long GAP_PER_REQUEST_MICROS = 1_000;
    private static final long GAP_PER_RUN_MICROS = 100;
    private static final long MIN_GAP_MICROS = 10_000;
    private static final long MAX_GAP_MICROS = 100_000;

    private final Partitioner partitioner;
    private final Leaders leaders;
    private final Carrier carrier;
    private final RoutingPolicy policy;
    private final List<LogQueue> routes;
    private final Queue<Split> arrivals = new ConcurrentLinkedQueue<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicBoolean running = new AtomicBoolean();
    private final ScheduledExecutorService loop = Loops.start("router");
    private volatile boolean closed;

    public EventRouter(Partitioner partitioner, Leaders leaders, Carrier carrier, RoutingPolicy policy) {
        this.leaders = leaders;
        this.carrier = carrier;
        this.policy = policy;
        this.partitioner = partitioner;
        routes = IntStream.range(0, partitioner.logs())
                .mapToObj(partition -> new LogQueue(partition, policy, heldBytes))
                .toList();
    }

    /**
     * Copies the events and returns without blocking. The future always completes normally, mostly on the router's
     * thread.
     *
     * @param size how many results there are: the run's events and the refused ones
     * @param refused by index, the results that are invalid already and have no event in the run
     */
    public CompletableFuture<BatchResult> submit(Bytes run, int size, Map<Integer, String> refused) {
        Delivery delivery = new Delivery(size, refused);
        if (heldBytes.get() >= policy.maxBytes()) {
            delivery.refuse(Setback.OVERLOADED);
        } else {
            enqueue(new Split(run, delivery, partitioner, routes.size()));
        }
        return delivery.done;
    }

    /** The bytes of the events that await a verdict. */
    public long heldBytes() {
        return heldBytes.get();
    }

    /** Answers unknown for whatever has no verdict, now and from now on. */
    @Override
    public void close() {
        loop.execute(() -> {
            closed = true;
            refuseArrivals();
            routes.forEach(LogQueue::close);
            loop.shutdown();
        });
    }

    private void enqueue(Split split) {
        if (split.shares() == 0) {
            split.delivery.settle(0);
            return;
        }
        heldBytes.addAndGet(split.array.length);
        arrivals.add(split);
        if (closed) {
            refuseArrivals();
        } else {
            wake();
        }
    }

    private void refuseArrivals() {
        for (Split split = arrivals.poll(); split != null; split = arrivals.poll()) {
            heldBytes.addAndGet(-split.array.length);
            split.delivery.refuse(Setback.CLOSED);
        }
    }

    private void takeArrivals(long nowMs) {
        for (Split split = arrivals.poll(); split != null; split = arrivals.poll()) {
            for (int share = 0; share < split.shares(); share++) {
                routes.get(split.partition(share)).intake.add(split, share, nowMs);
            }
        }
    }

    private void wake() {
        if (heldBytes.get() > 0 && !running.get() && running.compareAndSet(false, true)) {
            loop.execute(this::round);
        }
    }

    private void round() {
        if (closed) {
            return;
        }
        if (heldBytes.get() == 0) {
            running.set(false);
            wake();
            return;
        }
        long gapMicros = 0;
        try {
            for (Map.Entry<String, List<Flight>> node : departures().entrySet()) {
                sendAll(node.getKey(), node.getValue());
                gapMicros += GAP_PER_REQUEST_MICROS
                        + GAP_PER_RUN_MICROS * node.getValue().size();
            }
        } catch (RuntimeException bug) {
            routes.forEach(LogQueue::close); // Whatever they hold is answered unknown, and nobody waits for ever.
            throw bug;
        } finally {
            loop.schedule(
                    this::round, Math.max(MIN_GAP_MICROS, Math.min(MAX_GAP_MICROS, gapMicros)), TimeUnit.MICROSECONDS);
        }
    }

    private Map<String, List<Flight>> departures() {
        long nowMs = Loops.nowMs();
        takeArrivals(nowMs);
        Map<String, List<Flight>> byNode = new HashMap<>();
        Consumer<Flight> gather = flight -> byNode.computeIfAbsent(flight.address, unused -> new ArrayList<>())
                .add(flight);
        for (LogQueue route : routes) {
            if (!route.intake.isIdle()) {
                route.advance(leaders.leader(route.group), nowMs, gather);
            }
        }
        return byNode;
    }

    private void sendAll(String address, List<Flight> flights) {
        int from = 0;
        int bytes = 0;
        for (int to = 1; to <= flights.size(); to++) {
            bytes += flights.get(to - 1).chunk.size();
            if (to == flights.size() || bytes >= MAX_REQUEST_BYTES || to - from == Run.MAX_PER_REQUEST) {
                send(address, flights.subList(from, to));
                from = to;
                bytes = 0;
            }
        }
    }

    private void send(String address, List<Flight> flights) {
        List<Run> runs = flights.stream()
                .map(flight -> new Run(flight.route.group.value(), flight.chunk.bytes()))
                .toList();
        List<CompletableFuture<Verdicts>> answers;
        try {
            answers = carrier.carry(address, runs);
        } catch (RuntimeException e) {
            answers = Collections.nCopies(runs.size(), CompletableFuture.failedFuture(e));
        }
        for (int run = 0; run < flights.size(); run++) {
            Flight flight = flights.get(run);
            answers.get(run).whenComplete((verdicts, failure) -> loop.execute(() -> land(flight, verdicts, failure)));
        }
    }

    private static void land(Flight flight, Verdicts verdicts, @Nullable Throwable failure) {
        if (failure == null) {
            flight.route.answered(flight, verdicts, Loops.nowMs());
        } else {
            flight.route.failed(flight, Setback.of(Failures.of(failure)), Loops.nowMs());
        }
    }
}

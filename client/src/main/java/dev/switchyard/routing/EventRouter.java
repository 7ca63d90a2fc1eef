package dev.switchyard.routing;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Widths;
import dev.switchyard.routing.LogQueue.Flight;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.TaskLoop;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes events to their logs' leaders. The submitting thread copies each event once, into its log's open chunk. An event
 * loop works in rounds: each sends what has gathered since the last, as one request for each node. The router's monitor
 * guards the queues.
 */
public final class EventRouter implements Router {
    /** Enough for a verdict, if the node only seems cut off because its neighbours are down. */
    private static final long CUT_OFF_PATIENCE_MS = 300;
    /** A node that has just started may not know of a split yet. */
    private static final int LAYOUTS_TO_SHRINK = 3;

    private static final long CHASE_EVERY_MS = 3;

    private final Leaders leaders;
    private final Carrier carrier;
    private final RoutingPolicy policy;
    private final ScheduledExecutorService loop;
    private final List<LogQueue> queues = new ArrayList<>();
    private final AtomicLong heldBytes = new AtomicLong();
    /** Has no log that lacks a queue. */
    private volatile Partitioner partitioner;

    private BooleanSupplier senderWaits = () -> false;
    private BooleanSupplier cutOff = () -> false;
    private final RoundBeat beat = new RoundBeat(Runtime.getRuntime().availableProcessors(), Tempo.LEAST_MS);
    /** Whether a round is set for the next beat. There is one for as long as any event is held. */
    private boolean beating;

    private boolean chasing;
    private int smallerLayoutsInARow;
    private boolean closed;

    /** @param loop best the one that the carrier's sockets use */
    public EventRouter(
            Partitioner partitioner,
            Leaders leaders,
            Carrier carrier,
            RoutingPolicy policy,
            ScheduledExecutorService loop) {
        this.partitioner = partitioner;
        this.leaders = leaders;
        this.carrier = carrier;
        this.policy = policy;
        this.loop = loop;
        growTo(partitioner.logs());
    }

    /** Takes note of a split. Events that wait for a log that has lost them are sorted again once it says so. */
    public synchronized void growTo(int logs) {
        int count = Math.min(logs, partitioner.partitions());
        while (queues.size() < count) {
            queues.add(new LogQueue(queues.size(), policy, heldBytes));
        }
        if (count > partitioner.logs()) {
            sortFromNowBy(partitioner.withLogs(count));
        }
    }

    /** Likewise, of wider buckets. */
    private void follow(Verdicts turnedAway) {
        growTo(turnedAway.logs());
        Widths widths = turnedAway.widths(partitioner.widths());
        if (!widths.equals(partitioner.widths())) {
            sortFromNowBy(partitioner.with(widths));
        }
    }

    /**
     * Takes note of a node's layout, since a cluster that is founded again has none of its splits. Too few logs never make
     * an event count twice: a log that has split turns it away.
     */
    public synchronized void reconsider(Layout layout) {
        int logs = layout.partitioner().logs();
        boolean smaller = logs < partitioner.logs()
                && partitioner.withLogs(logs).with(Widths.NONE).equals(layout.partitioner())
                && anyIsLed(0, logs)
                && !anyIsLed(logs, partitioner.logs());
        smallerLayoutsInARow = smaller ? smallerLayoutsInARow + 1 : 0;
        if (smallerLayoutsInARow == LAYOUTS_TO_SHRINK) {
            smallerLayoutsInARow = 0;
            sortFromNowBy(layout.partitioner());
        }
    }

    @Override
    public CompletableFuture<BatchResult> submit(Bytes run, int size, Map<Integer, String> refused) {
        return submit(run, size, refused, null);
    }

    /** The same, for a run whose rests may be packed with these pieces. */
    public CompletableFuture<BatchResult> submit(
            Bytes run, int size, Map<Integer, String> refused, @Nullable PieceTable pieces) {
        Delivery delivery = new Delivery(size, refused);
        if (heldBytes.get() >= policy.maxBytes()) {
            delivery.refuse(Setback.OVERLOADED);
        } else {
            Partitioner known = partitioner;
            Split split = new Split(run, delivery, known, pieces);
            synchronized (this) {
                enqueue(partitioner.equals(known) ? split : new Split(run, delivery, partitioner, pieces));
            }
        }
        return delivery.done;
    }

    /** From now on, a stalled log's events end as unknown whenever a sender waits for the memory that they hold. */
    public synchronized void shedStalledWhen(BooleanSupplier waitsForMemory) {
        senderWaits = waitsForMemory;
    }

    /** While this holds, events soon end as unknown, so that their senders try another node. */
    public synchronized void giveUpSoonWhen(BooleanSupplier isCutOff) {
        cutOff = isCutOff;
    }

    /** The bytes of the events that await a verdict. */
    public long heldBytes() {
        return heldBytes.get();
    }

    @Override
    public synchronized void close() {
        closed = true;
        giveUpOnAll();
    }

    /** Events that are held reach their new queues only later, so those are told now what must not be overtaken. */
    private void sortFromNowBy(Partitioner next) {
        partitioner = next;
        if (policy.resendsAll()) {
            for (LogQueue queue : queues) {
                for (Chunk chunk : queue.fixOrder()) {
                    chunk.sortBy(next).forEach((log, part) -> queues.get(log).expect(part));
                }
            }
        }
    }

    private boolean anyIsLed(int fromLog, int toLog) {
        return queues.subList(fromLog, toLog).stream().anyMatch(queue -> leaders.leader(queue.group) != null);
    }

    private synchronized void giveUpOnAll() {
        queues.forEach(queue -> queue.giveUpOnAll(Setback.CLOSED));
    }

    private synchronized void enqueue(Split split) {
        if (closed || split.shares() == 0) {
            split.delivery.refuse(Setback.CLOSED);
            return;
        }
        boolean wasIdle = heldBytes.get() == 0;
        long nowMs = Loops.nowMs();
        for (int share = 0; share < split.shares(); share++) {
            queues.get(split.partition(share)).intake.add(split, share, nowMs);
        }
        arrived(split.endSlot(split.shares() - 1), wasIdle, nowMs);
    }

    /** Takes on events of any logs, which no inbox has stored. */
    synchronized void adopt(Chunk mixed) {
        boolean wasIdle = heldBytes.get() == 0;
        sortAgain(mixed);
        arrived(mixed.count(), wasIdle, Loops.nowMs());
    }

    /** Events that wait for a log that has stalled. */
    record Stranded(LogQueue queue, Chunk chunk) {
        boolean stillWaits(long nowMs) {
            return queue.progress.isStalled(nowMs) && queue.holds(chunk);
        }
    }

    synchronized List<Stranded> stranded(long nowMs) {
        return queues.stream()
                .filter(queue -> queue.progress.isStalled(nowMs))
                .flatMap(queue -> queue.fixOrder().stream().map(chunk -> new Stranded(queue, chunk)))
                .toList();
    }

    /** Takes an inbox's verdicts, unless their log has answered first. What is not stored goes on waiting. */
    synchronized void settleStored(Stranded events, Verdicts verdicts) {
        boolean anyStored = IntStream.range(0, events.chunk.count()).anyMatch(i -> verdicts.get(i) == Verdict.STORED);
        if (anyStored && events.queue.holds(events.chunk)) {
            events.queue.release(events.chunk);
            sortAgain(events.chunk.settleKnown(verdicts.codes(), verdicts.loggedAtS()));
        }
    }

    private void arrived(int events, boolean wasIdle, long nowMs) {
        if (beat.arrived(events, wasIdle, nowMs)) {
            loop.execute(TaskLoop.guarded(this::round));
        }
        if (!beating) {
            awaitBeat(0);
        }
    }

    private synchronized void awaitBeat(long afterMs) {
        beating = heldBytes.get() > 0;
        if (beating) {
            long wallUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
            long waitUs = beat.nextMs(wallUs / 1000 + afterMs) * 1000 - wallUs;
            loop.schedule(TaskLoop.guarded(this::onBeat), waitUs, TimeUnit.MICROSECONDS);
        }
    }

    private void onBeat() {
        try {
            round();
        } finally {
            awaitBeat(1); // A timer may fire a little early by the wall clock.
        }
    }

    private void round() {
        Map<String, List<Flight>> sent = send(this::departures);
        if (!sent.isEmpty()) {
            synchronized (this) {
                beat.called(
                        sent.size(), sent.values().stream().mapToInt(List::size).sum());
            }
        }
    }

    private Map<String, List<Flight>> send(Supplier<Map<String, List<Flight>>> departures) {
        try {
            Map<String, List<Flight>> byNode = departures.get();
            byNode.forEach((node, flights) ->
                    Run.inRequests(flights, flight -> flight.chunk.run().length(), some -> send(node, some)));
            return byNode;
        } catch (RuntimeException bug) {
            giveUpOnAll(); // Nobody waits for ever.
            throw bug;
        }
    }

    /** A handover takes less than a beat, so what its leader has turned away waits for none. */
    private void chaseSoon() {
        if (!chasing) {
            chasing = true;
            loop.schedule(TaskLoop.guarded(() -> send(this::chasers)), CHASE_EVERY_MS, TimeUnit.MILLISECONDS);
        }
    }

    private synchronized Map<String, List<Flight>> chasers() {
        long nowMs = Loops.nowMs();
        List<LogQueue> turnedAway = queues.stream()
                .limit(partitioner.logs())
                .filter(queue -> queue.awaitsSuccessor(nowMs))
                .toList();
        chasing = false;
        if (!turnedAway.isEmpty()) {
            chaseSoon();
        }
        return advance(turnedAway, nowMs);
    }

    private synchronized Map<String, List<Flight>> departures() {
        beat.departed();
        long nowMs = Loops.nowMs();
        for (int gone = partitioner.logs(); gone < queues.size(); gone++) {
            queues.get(gone).withdrawAll().forEach(this::sortAgain);
        }
        if (senderWaits.getAsBoolean()) {
            shedStalled(nowMs);
        }
        return advance(queues, nowMs);
    }

    private Map<String, List<Flight>> advance(List<LogQueue> some, long nowMs) {
        Map<String, List<Flight>> byNode = new HashMap<>();
        Consumer<Flight> gather = flight -> byNode.computeIfAbsent(flight.address, unused -> new ArrayList<>())
                .add(flight);
        for (LogQueue queue : some) {
            if (!queue.intake.isIdle()) {
                if (cutOff.getAsBoolean()) {
                    queue.giveUpOnOlder(nowMs - CUT_OFF_PATIENCE_MS, Setback.NO_LEADER);
                }
                queue.handoverGraceMs = leaders.handoverGraceMs();
                queue.advance(leaders.leader(queue.group), nowMs, gather);
            }
        }
        return byNode;
    }

    /** If no log answers, the room would help no event, and the sender does better to wait. */
    private void shedStalled(long nowMs) {
        if (queues.stream().anyMatch(queue -> queue.progress.answers(nowMs) && leaders.leader(queue.group) != null)) {
            queues.stream()
                    .filter(queue -> queue.progress.isStalled(nowMs))
                    .forEach(queue -> queue.giveUpOnAll(Setback.STALLED));
        }
    }

    private void send(String address, List<Flight> flights) {
        List<Run> runs = flights.stream()
                .map(flight -> new Run(flight.queue.group.value(), flight.chunk.run()))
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

    private void sortAgain(Chunk chunk) {
        chunk.sortBy(partitioner).forEach((log, part) -> queues.get(log).adopt(part));
    }

    private synchronized void land(Flight flight, Verdicts verdicts, @Nullable Throwable failure) {
        if (failure == null && verdicts.outcome() == Verdicts.Outcome.SPLIT) {
            follow(verdicts);
            if (flight.queue.withdraw(flight)) {
                sortAgain(flight.chunk);
            }
        } else if (failure == null) {
            flight.queue.answered(flight, verdicts, Loops.nowMs());
        } else {
            flight.queue.failed(flight, Setback.of(Failures.of(failure)), Loops.nowMs());
        }
        if (flight.queue.awaitsSuccessor(Loops.nowMs())) {
            chaseSoon();
        }
    }
}

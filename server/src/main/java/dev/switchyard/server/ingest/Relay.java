package dev.switchyard.server.ingest;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import dev.switchyard.protocol.Waits;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.Grid;
import dev.switchyard.routing.Leaders;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.routing.Run;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.TaskLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The middle step in the {@link Grid}. It gathers many senders' runs, and calls each of their leaders once a beat. It never
 * looks into a run or sends one twice, so a sender gets the answer that it would have had from the leader, and decides what
 * to do about it.
 */
final class Relay implements PartitionIngress {
    /** One leader may hold this part of the room, so that one which has stopped cannot crowd out the rest. */
    private static final int ONE_LEADER_IN = 4;

    /**
     * No sender waits for what inboxes deliver, so a leader gets all of a round in one call from each relay, and writes one entry.
     * The beat keeps clear of the tick, when windows close.
     */
    private static final long DELIVERIES_BEAT_MS = 200;

    private static final long DELIVERIES_AFTER_TICK_MS = 150;

    /** A beat, a leader's gathering and its commit. An earlier answer would only make the inbox ask again. */
    static final long DELIVERIES_HOLD_MS = 500;

    private static final long NEVER = Long.MAX_VALUE;

    /** What all relays of a node share. */
    record Host(String address, Leaders leaders, Supplier<Grid> grid, long maxBytes, ScheduledExecutorService loop) {}

    private final Host host;
    /** Null if runs for this node's own logs wait for the beat too. */
    private final @Nullable PartitionIngress here;

    private final LongUnaryOperator nextBeatMs;
    private final Carrier elsewhere;
    private final Map<String, Long> bytesByLeader = new HashMap<>();
    /** Only the loop touches it. */
    private final List<Passage> sent = new ArrayList<>();

    private List<Passage> gathered = new ArrayList<>();
    private long heldBytes;
    private boolean beating;

    private static final class Passage {
        final CompletableFuture<Verdicts> answer = new CompletableFuture<>();
        final Run run;
        final String leader;
        final long gatheredMs = Loops.nowMs();
        long deposedMs = NEVER;

        Passage(Run run, String leader) {
            this.run = run;
            this.leader = leader;
        }

        Verdicts timed(Verdicts said, long sentMs) {
            Waits waits = said.waits();
            return waits == null ? said : said.with(waits.relayed(sentMs - gatheredMs, Loops.nowMs() - sentMs, leader));
        }
    }

    Relay(Host host, PartitionIngress here, Carrier elsewhere) {
        this(host, here, elsewhere, wallMs -> host.grid.get().nextRelayBeatMs(wallMs));
    }

    /** @param toLeaders must reach this node too */
    static Relay forDeliveries(Host host, Carrier toLeaders) {
        return new Relay(
                host,
                null,
                toLeaders,
                wallMs -> wallMs + Math.floorMod(DELIVERIES_AFTER_TICK_MS - wallMs - 1, DELIVERIES_BEAT_MS) + 1);
    }

    private Relay(Host host, @Nullable PartitionIngress here, Carrier elsewhere, LongUnaryOperator nextBeatMs) {
        this.host = host;
        this.nextBeatMs = nextBeatMs;
        this.here = here;
        this.elsewhere = elsewhere;
    }

    @Override
    public CompletableFuture<Verdicts> submit(int partition, Bytes events) {
        String leader = host.leaders.leader(GroupId.partition(partition));
        if (leader == null) {
            return CompletableFuture.completedFuture(Verdicts.of(Outcome.NOT_LEADER));
        }
        return here != null && leader.equals(host.address)
                ? here.submit(partition, events)
                : gather(new Passage(new Run(partition, events), leader));
    }

    synchronized long heldBytes() {
        return heldBytes;
    }

    private synchronized CompletableFuture<Verdicts> gather(Passage passage) {
        if (heldBytes >= host.maxBytes
                || bytesByLeader.getOrDefault(passage.leader, 0L) >= host.maxBytes / ONE_LEADER_IN) {
            return CompletableFuture.completedFuture(Verdicts.of(Outcome.OVERLOADED));
        }
        hold(passage, 1);
        gathered.add(passage);
        if (!beating) {
            awaitBeat();
        }
        return passage.answer.whenComplete((verdicts, never) -> hold(passage, -1));
    }

    private synchronized void hold(Passage passage, long sign) {
        long bytes = sign * passage.run.events().length();
        heldBytes += bytes;
        bytesByLeader.merge(passage.leader, bytes, Long::sum);
    }

    private synchronized void awaitBeat() {
        beating = true;
        // A timer may fire a little early by the wall clock.
        long wallMs = System.currentTimeMillis();
        long waitMs = nextBeatMs.applyAsLong(wallMs + 1) - wallMs;
        host.loop.schedule(TaskLoop.guarded(this::onBeat), waitMs, TimeUnit.MILLISECONDS);
    }

    private synchronized List<Passage> takeGathered() {
        List<Passage> taken = gathered;
        gathered = new ArrayList<>(taken.size());
        beating = false;
        if (!taken.isEmpty() || !sent.isEmpty()) {
            awaitBeat();
        }
        return taken;
    }

    private void onBeat() {
        long nowMs = Loops.nowMs();
        sent.removeIf(passage -> passage.answer.isDone());
        List<Passage> leaving = takeGathered();
        sent.forEach(passage -> abandonIfDeposed(passage, nowMs));
        sent.addAll(leaving);
        Map<String, List<Passage>> byLeader = new HashMap<>();
        leaving.forEach(passage -> byLeader.computeIfAbsent(passage.leader, unused -> new ArrayList<>())
                .add(passage));
        byLeader.forEach((leader, all) ->
                Run.inRequests(all, passage -> passage.run.events().length(), some -> send(leader, some)));
    }

    /** The sender watches only its relays, so it cannot know that a frozen leader has been replaced. */
    private void abandonIfDeposed(Passage passage, long nowMs) {
        String leader = host.leaders.leader(GroupId.partition(passage.run.partition()));
        if (leader != null && !leader.equals(passage.leader)) {
            passage.deposedMs = Math.min(passage.deposedMs, nowMs);
            if (nowMs - passage.deposedMs >= host.leaders.handoverGraceMs()) {
                passage.answer.complete(Verdicts.of(Outcome.IN_DOUBT));
            }
        }
    }

    private void send(String leader, List<Passage> passages) {
        long sentMs = Loops.nowMs();
        List<CompletableFuture<Verdicts>> answers = elsewhere.carry(
                leader, passages.stream().map(passage -> passage.run).toList());
        for (int run = 0; run < passages.size(); run++) {
            Passage passage = passages.get(run);
            answers.get(run)
                    .whenComplete((verdicts, failure) -> passage.answer.complete(
                            failure == null ? passage.timed(verdicts, sentMs) : Verdicts.of(outcomeOf(failure))));
        }
    }

    private static Outcome outcomeOf(Throwable failure) {
        return switch (Failures.of(failure).kind()) {
            case UNREACHABLE, NOT_LEADER, DENIED -> Outcome.NOT_LEADER;
            case NO_REPLY, FAILED -> Outcome.IN_DOUBT;
        };
    }
}

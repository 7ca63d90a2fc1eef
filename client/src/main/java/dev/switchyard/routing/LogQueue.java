package dev.switchyard.routing;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Waits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One log's chunks from intake to verdict: what is in flight, and what is sent again when. */
final class LogQueue {
    private static final long FIRST_PAUSE_MS = 10;
    private static final long MAX_LEADERLESS_PAUSE_MS = 80;
    private static final long MAX_PAUSE_MS = 1_000;
    /** Past this wait for a verdict, new events gather for a quarter of the excess before they leave. */
    private static final long PROMPT_MS = 200;

    /** An event that is early by log time is unknown until a later tick. */
    private static final long UNJUDGED_PAUSE_MS = 250;
    /** A node that has just started may not know a good token yet. */
    private static final long DENIED_PATIENCE_MS = 5_000;

    /** A log that takes nothing for longer is not in a planned handover. */
    private static final long HANDOVER_MS = 120;

    private static final long NEVER = Long.MAX_VALUE;

    final GroupId group;
    final Intake intake;
    final LogProgress progress = new LogProgress();
    long handoverGraceMs = Leaders.HANDOVER_GRACE_MS;

    private final RoutingPolicy policy;
    private final SendWindow window;
    private final Set<Flight> flights = new LinkedHashSet<>();
    private final Queue<Chunk> again = new PriorityQueue<>(Comparator.comparingLong(chunk -> chunk.sequence));
    private final Deque<Resting> resting = new ArrayDeque<>();
    private final Repeats repeats = new Repeats();
    /** Events that wait for an earlier chunk's verdicts, in their order. */
    private final Deque<Chunk> repeating = new ArrayDeque<>();

    private @Nullable String leader;
    private long leaderSinceMs;
    private long pauseMs;
    private long pausedUntilMs;

    /** When it was first turned away since its last verdict. */
    private long turnedAwayMs = NEVER;

    private Setback lastSetback = Setback.NO_LEADER;

    /** One attempt. Each is equal only to itself, so the answer to an abandoned one is ignored. */
    static final class Flight implements SendWindow.Sent {
        final LogQueue queue;
        final Chunk chunk;
        final String address;
        final long sentMs;

        Flight(LogQueue queue, Chunk chunk, String address, long sentMs) {
            this.sentMs = sentMs;
            this.queue = queue;
            this.chunk = chunk;
            this.address = address;
        }

        @Override
        public int bytes() {
            return chunk.size();
        }

        @Override
        public long sentMs() {
            return sentMs;
        }
    }

    private record Resting(Chunk chunk, long untilMs) {}

    LogQueue(int log, RoutingPolicy policy, AtomicLong routerBytes) {
        this.policy = policy;
        window = new SendWindow(policy);
        group = GroupId.partition(log);
        intake = new Intake(routerBytes, policy.maxPartitionBytes());
    }

    /** Gives up on what is overdue, takes back what an old leader holds, and hands out what can leave now. */
    void advance(@Nullable String newestLeader, long nowMs, Consumer<Flight> departures) {
        progress.waits(nowMs);
        window.forgetLost(nowMs);
        if (newestLeader != null && !newestLeader.equals(leader)) {
            leader = newestLeader;
            leaderSinceMs = nowMs;
            window.leaderChanged();
            pauseMs = 0;
            pausedUntilMs = 0;
        }
        while (!resting.isEmpty() && resting.element().untilMs <= nowMs) {
            again.add(resting.remove().chunk);
        }
        long overdueMs = nowMs - policy.patienceMs();
        boolean graceOver = nowMs - leaderSinceMs >= handoverGraceMs;
        recall(flight -> flight.chunk.createdMs <= overdueMs || (graceOver && !flight.address.equals(leader)));
        releaseRepeating();
        giveUpOnWaiting(overdueMs, newestLeader == null ? Setback.NO_LEADER : lastSetback);
        if (newestLeader != null && nowMs >= pausedUntilMs) {
            depart(newestLeader, nowMs, departures);
        }
        if (window.isFull()) {
            giveUpOnWaiting(nowMs - policy.maxQueuedMs(), Setback.OVERLOADED);
        }
    }

    void answered(Flight flight, Verdicts verdicts, long nowMs) {
        Chunk chunk = flight.chunk;
        if (flights.contains(flight)) {
            Waits waits = Objects.requireNonNullElse(verdicts.waits(), Waits.NONE);
            chunk.travelled(new Journey.Leg(group.value(), flight.address, flight.sentMs, nowMs, waits));
        }
        if (verdicts.outcome() == Verdicts.Outcome.MALFORMED) {
            byte[] codes = new byte[chunk.count()];
            Arrays.fill(codes, Verdict.INVALID.code());
            judged(flight, codes, 0, nowMs);
        } else if (verdicts.outcome() == Verdicts.Outcome.JUDGED && verdicts.codes().length == chunk.count()) {
            if (!verdicts.details().isEmpty() && flights.contains(flight)) {
                chunk.explain(verdicts.details());
            }
            judged(flight, verdicts.codes(), verdicts.loggedAtS(), nowMs);
        } else {
            failed(flight, Setback.of(verdicts.outcome()), nowMs);
        }
    }

    void failed(Flight flight, Setback setback, long nowMs) {
        if (!land(flight)) {
            return;
        }
        lastSetback = setback;
        if (setback.kind() == Setback.Kind.NOT_TAKEN) {
            turnedAwayMs = Math.min(turnedAwayMs, nowMs);
        }
        pauseMs = resends(setback) ? pauseMs : 0;
        // Where the refusal is passed on instead, a pause would only make the next one slow.
        if (resends(setback) && flight.address.equals(leader) && nowMs >= pausedUntilMs) {
            long longestMs = setback.kind() != Setback.Kind.NOT_TAKEN
                    ? MAX_PAUSE_MS
                    : mayBeHandingOver(nowMs) ? FIRST_PAUSE_MS : MAX_LEADERLESS_PAUSE_MS;
            pauseMs = Math.min(longestMs, Math.max(FIRST_PAUSE_MS, 2 * pauseMs));
            pausedUntilMs = nowMs + ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1);
        }
        resendOrGiveUp(flight.chunk, setback);
        if (setback.kind() == Setback.Kind.DENIED) {
            giveUpOnWaiting(nowMs - DENIED_PATIENCE_MS, setback);
        }
    }

    /** Whether it holds events that a leader has only just turned away. */
    boolean awaitsSuccessor(long nowMs) {
        return !again.isEmpty() && mayBeHandingOver(nowMs);
    }

    private boolean mayBeHandingOver(long nowMs) {
        return turnedAwayMs != NEVER && nowMs - turnedAwayMs < HANDOVER_MS;
    }

    /** Lets go of a chunk that its log did not look at, having split. Returns false if the attempt was given up. */
    boolean withdraw(Flight flight) {
        boolean flying = land(flight);
        intake.hold(flying ? -flight.chunk.size() : 0);
        return flying;
    }

    boolean holds(Chunk chunk) {
        return again.contains(chunk)
                || repeating.contains(chunk)
                || flights.stream().anyMatch(flight -> flight.chunk.equals(chunk));
    }

    /** Lets go of a chunk that it {@link #holds}, and ignores any answer to it. */
    void release(Chunk chunk) {
        again.remove(chunk);
        repeating.remove(chunk);
        flights.removeIf(flight -> flight.chunk.equals(chunk));
        intake.hold(-chunk.size());
    }

    /** Lets go of every chunk, since the log does not exist. */
    List<Chunk> withdrawAll() {
        recallAll();
        List<Chunk> chunks = new ArrayList<>();
        while (!again.isEmpty()) {
            chunks.add(again.remove());
        }
        for (Chunk chunk = intake.take(Long.MAX_VALUE); chunk != null; chunk = intake.take(Long.MAX_VALUE)) {
            chunks.add(chunk);
        }
        chunks.forEach(chunk -> intake.hold(-chunk.size()));
        return chunks;
    }

    /** Gives the gathered chunks their turns now. Returns the unanswered chunks, those that wait for another last, and keeps them. */
    List<Chunk> fixOrder() {
        for (Chunk chunk = intake.take(Long.MAX_VALUE); chunk != null; chunk = intake.take(Long.MAX_VALUE)) {
            Chunk free = repeats.enter(chunk, repeating::add);
            if (free.count() > 0) {
                again.add(free);
            }
        }
        List<Chunk> chunks = new ArrayList<>(again);
        flights.forEach(flight -> chunks.add(flight.chunk));
        resting.forEach(rest -> chunks.add(rest.chunk));
        chunks.addAll(repeating);
        return chunks;
    }

    /** Has repeats of these events wait for them, whichever queue holds them. */
    void expect(Chunk part) {
        repeats.adopt(part);
    }

    /** Takes a part of a chunk that was withdrawn. */
    void adopt(Chunk part) {
        intake.hold(part.size());
        repeats.adopt(part);
        (part.awaited.isEmpty() ? again : repeating).add(part);
    }

    void giveUpOnOlder(long createdByMs, Setback setback) {
        recall(flight -> flight.chunk.createdMs <= createdByMs);
        giveUpOnWaiting(createdByMs, setback);
    }

    void giveUpOnAll(Setback setback) {
        recallAll();
        giveUpOnWaiting(Long.MAX_VALUE, setback);
    }

    private void recallAll() {
        recall(flight -> true);
        resting.forEach(rest -> again.add(rest.chunk));
        resting.clear();
        again.addAll(repeating);
        repeating.clear();
    }

    private void depart(String address, long nowMs, Consumer<Flight> departures) {
        // A request costs as much as hundreds of events, so a leader that is behind gets fewer and larger ones.
        long waitedMs = flights.isEmpty() ? 0 : nowMs - flights.iterator().next().sentMs;
        long gatherMs = Math.max(0, waitedMs - PROMPT_MS) / 4;
        // After a setback, one chunk at a time finds out whether the leader is back.
        while (!window.isFull() && (pauseMs == 0 || flights.isEmpty())) {
            Chunk chunk = again.isEmpty() ? intake.takeGathered(gatherMs, nowMs) : again.remove();
            if (chunk == null) {
                return;
            }
            // A gateway's requests have no order among themselves.
            if (chunk.turn == null && (policy.resendsAll() || chunk.holdsPart)) {
                chunk = repeats.enter(chunk, repeating::add);
                if (chunk.count() == 0) {
                    continue;
                }
            }
            Flight flight = new Flight(this, chunk, address, nowMs);
            flights.add(flight);
            window.sent(flight);
            departures.accept(flight);
        }
    }

    private void releaseRepeating() {
        for (int left = repeating.size(); left > 0; left--) {
            Chunk chunk = repeating.remove();
            if (chunk.awaitsAny(turn -> turn.lost)) {
                giveUp(chunk, lastSetback);
            } else {
                (chunk.awaitsAny(turn -> turn.unsettled > 0) ? repeating : again).add(chunk);
            }
        }
    }

    private boolean land(Flight flight) {
        window.ended(flight);
        return flights.remove(flight);
    }

    private void judged(Flight flight, byte[] codes, long loggedAtS, long nowMs) {
        window.judged(flight, nowMs);
        if (!land(flight)) {
            return;
        }
        progress.judged(nowMs);
        turnedAwayMs = NEVER;
        pauseMs = 0;
        // If events run out of time behind a leader that answers, it cannot keep up.
        lastSetback = Setback.OVERLOADED;
        Chunk chunk = flight.chunk;
        intake.hold(-chunk.size());
        if (chunk.turn != null) {
            chunk.turn.noteVerdicts(chunk.bytes(), codes);
        }
        if (policy.resendsAll() && hasUnknown(codes)) {
            Chunk rest = chunk.settleKnown(codes, loggedAtS);
            intake.hold(rest.size());
            resting.add(new Resting(rest, nowMs + UNJUDGED_PAUSE_MS));
        } else {
            chunk.settle(codes, loggedAtS);
        }
        if (chunk.turn != null && intake.isIdle()) {
            repeats.clear();
        }
        // An attempt that was given up may still be read by whoever has it.
        if (!chunk.inDoubt) {
            intake.reuse(chunk);
        }
    }

    private static boolean hasUnknown(byte[] codes) {
        for (byte code : codes) {
            if (code == Verdict.UNKNOWN.code()) {
                return true;
            }
        }
        return false;
    }

    private void recall(Predicate<Flight> which) {
        for (Flight flight : flights.toArray(Flight[]::new)) {
            if (which.test(flight) && flights.remove(flight)) {
                lastSetback = Setback.UNCONFIRMED;
                resendOrGiveUp(flight.chunk, Setback.UNCONFIRMED);
            }
        }
    }

    private void resendOrGiveUp(Chunk chunk, Setback setback) {
        chunk.inDoubt |= setback.kind() == Setback.Kind.IN_DOUBT;
        if (resends(setback)) {
            again.add(chunk);
        } else {
            giveUp(chunk, setback);
        }
    }

    private boolean resends(Setback setback) {
        return policy.resendsAll() || setback.kind() == Setback.Kind.NOT_TAKEN;
    }

    private void giveUpOnWaiting(long createdByMs, Setback setback) {
        while (!again.isEmpty() && again.element().createdMs <= createdByMs) {
            Chunk chunk = again.remove();
            boolean unjudged = chunk.inDoubt && setback.kind() == Setback.Kind.OVERLOADED;
            giveUp(chunk, unjudged ? Setback.UNCONFIRMED : setback);
        }
        for (Chunk chunk = intake.take(createdByMs); chunk != null; chunk = intake.take(createdByMs)) {
            giveUp(chunk, setback);
        }
    }

    private void giveUp(Chunk chunk, Setback setback) {
        intake.hold(-chunk.size());
        chunk.giveUp(setback);
    }
}

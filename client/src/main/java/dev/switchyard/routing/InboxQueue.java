package dev.switchyard.routing;

import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Events on their way to inboxes, in <em>parcels</em> that mix all logs. An inbox never refuses an event, so whatever none has
 * stored goes on to its log, whose verdict it gets. Not thread-safe.
 */
final class InboxQueue {
    /** Small sends leave together, at most this often. Each parcel costs its node a commit. */
    static final long GATHER_MS = 5;

    /** One of this size is worth its own request. */
    private static final int LARGE_BYTES = 16 << 10;

    private static final int MOST_NODES_TRIED = 3;

    /** A node that has answered nothing for so long is not slow but gone, and the limit on hedges does not apply. */
    static final long SILENT_MS = 1_000;

    private static final int SILENT_HEDGE_TIMES = 4;

    /** One parcel to one node. */
    record Attempt(Parcel parcel, InboxChoice.Pick pick) {
        Run run() {
            return new Run(0, parcel.chunk.run());
        }
    }

    static final class Parcel implements SendWindow.Sent {
        private final Chunk chunk;
        private final long sentMs;
        private final List<String> tried = new ArrayList<>();
        private final List<InboxChoice.Pick> awaited = new ArrayList<>();
        private long lastSentMs;

        private Parcel(Chunk chunk, long sentMs) {
            this.chunk = chunk;
            this.sentMs = sentMs;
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

    private final Intake intake = new Intake(new AtomicLong(), Long.MAX_VALUE);
    private final Set<Parcel> flying = new LinkedHashSet<>();
    private final RoutingPolicy policy;
    private final SendWindow window;
    private final InboxChoice nodes;
    private final Consumer<Attempt> departures;
    private final Consumer<Chunk> homes;
    private long departedMs = -GATHER_MS;
    private long gatheredBytes;

    /** @param homes takes the events that are not stored */
    InboxQueue(RoutingPolicy policy, InboxChoice nodes, Consumer<Attempt> departures, Consumer<Chunk> homes) {
        this.policy = policy;
        this.nodes = nodes;
        this.departures = departures;
        this.homes = homes;
        window = new SendWindow(policy);
    }

    /** @param whole has one share */
    void add(Split whole, long nowMs) {
        intake.add(whole, 0, nowMs);
        gatheredBytes += whole.offsets[whole.endSlot(0)];
        departIfDue(nowMs);
    }

    boolean isIdle() {
        return intake.isIdle();
    }

    /** Call it every {@link #GATHER_MS} unless it is idle. */
    void advance(long nowMs) {
        giveUpOnOlder(nowMs - policy.patienceMs(), Setback.UNSTORED);
        long hedgeAfterMs = nodes.hedgeAfterMs();
        long silentMs = Math.max(SILENT_MS, SILENT_HEDGE_TIMES * hedgeAfterMs);
        for (Parcel parcel : flying) {
            if (nowMs - parcel.lastSentMs >= hedgeAfterMs && parcel.tried.size() < MOST_NODES_TRIED) {
                sendAgainIfAllowed(parcel, silentMs, nowMs);
            }
        }
        departIfDue(nowMs);
    }

    void answered(Attempt attempt, StoreProtocol.Reply reply, long nowMs) {
        Verdicts verdicts = reply.verdicts();
        if (verdicts.outcome() == Verdicts.Outcome.IN_DOUBT) {
            failed(attempt, Setback.UNSTORED, nowMs);
            return;
        }
        Parcel parcel = attempt.parcel;
        if (verdicts.outcome() != Verdicts.Outcome.JUDGED || verdicts.codes().length != parcel.chunk.count()) {
            nodes.turnedAway(attempt.pick, reply.busyPercent(), nowMs);
            tryElsewhere(attempt, Setback.of(verdicts.outcome()), nowMs);
            return;
        }
        nodes.stored(attempt.pick, reply.busyPercent(), nowMs);
        parcel.awaited.remove(attempt.pick);
        if (!flying.contains(parcel)) {
            return;
        }
        window.judged(parcel, nowMs);
        Chunk chunk = land(parcel);
        if (areAllStored(verdicts.codes())) {
            chunk.settle(verdicts.codes(), verdicts.loggedAtS());
        } else {
            Chunk rest = chunk.settleKnown(verdicts.codes(), verdicts.loggedAtS());
            rest.inDoubt = chunk.inDoubt;
            homes.accept(rest);
        }
        // Another attempt may still be read by whoever has it.
        if (!chunk.inDoubt) {
            intake.reuse(chunk);
        }
        departIfDue(nowMs);
    }

    void failed(Attempt attempt, Setback setback, long nowMs) {
        nodes.failed(attempt.pick, nowMs);
        tryElsewhere(attempt, setback, nowMs);
    }

    private void tryElsewhere(Attempt attempt, Setback setback, long nowMs) {
        Parcel parcel = attempt.parcel;
        parcel.awaited.remove(attempt.pick);
        if (flying.contains(parcel)) {
            parcel.chunk.inDoubt |= setback.kind() == Setback.Kind.IN_DOUBT;
            if (parcel.awaited.isEmpty()) {
                sendOrTakeHome(
                        parcel,
                        parcel.tried.size() < MOST_NODES_TRIED ? nodes.instead(parcel.tried, nowMs) : null,
                        nowMs);
            }
        }
    }

    void giveUpOnOlder(long createdByMs, Setback setback) {
        while (!flying.isEmpty() && flying.iterator().next().chunk.createdMs <= createdByMs) {
            land(flying.iterator().next()).giveUp(setback);
        }
        for (Chunk chunk = intake.take(createdByMs); chunk != null; chunk = intake.take(createdByMs)) {
            gatheredBytes -= chunk.size();
            intake.hold(-chunk.size());
            chunk.giveUp(setback);
        }
    }

    private void sendAgainIfAllowed(Parcel parcel, long silentMs, long nowMs) {
        boolean lost = nowMs - parcel.lastSentMs >= silentMs
                && parcel.awaited.stream().allMatch(pick -> pick.isSilentSince(nowMs - silentMs));
        InboxChoice.Pick other = lost
                ? nodes.instead(parcel.tried, nowMs)
                : parcel.awaited.size() == 1 ? nodes.hedge(parcel.tried, nowMs) : null;
        if (other != null) {
            send(parcel, other, nowMs);
        }
    }

    private void departIfDue(long nowMs) {
        boolean due = nowMs - departedMs >= GATHER_MS;
        while (!window.isFull() && (due || gatheredBytes >= LARGE_BYTES)) {
            Chunk chunk = intake.take(nowMs);
            if (chunk == null) {
                return;
            }
            departedMs = nowMs;
            gatheredBytes -= chunk.size();
            Parcel parcel = new Parcel(chunk, nowMs);
            flying.add(parcel);
            window.sent(parcel);
            sendOrTakeHome(parcel, nodes.first(chunk.size(), nowMs), nowMs);
        }
    }

    private void sendOrTakeHome(Parcel parcel, InboxChoice.@Nullable Pick pick, long nowMs) {
        if (pick == null) {
            homes.accept(land(parcel));
        } else {
            send(parcel, pick, nowMs);
        }
    }

    private void send(Parcel parcel, InboxChoice.Pick pick, long nowMs) {
        parcel.tried.add(pick.address());
        parcel.awaited.add(pick);
        parcel.lastSentMs = nowMs;
        departures.accept(new Attempt(parcel, pick));
    }

    /** An attempt that is still awaited may yet be stored. */
    private Chunk land(Parcel parcel) {
        flying.remove(parcel);
        window.ended(parcel);
        intake.hold(-parcel.chunk.size());
        parcel.chunk.inDoubt |= !parcel.awaited.isEmpty();
        return parcel.chunk;
    }

    private static boolean areAllStored(byte[] codes) {
        for (byte code : codes) {
            if (code != Verdict.STORED.code()) {
                return false;
            }
        }
        return true;
    }
}

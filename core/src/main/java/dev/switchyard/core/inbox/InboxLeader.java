package dev.switchyard.core.inbox;

import dev.switchyard.core.block.RunPacker;
import dev.switchyard.core.block.RunSorter;
import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.partition.Linger;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes an inbox's log: the events that are sure to be in time at their homes, the inbox's time, and at last its stop. One thread
 * calls it, with a monotonic clock.
 */
public final class InboxLeader {
    private static final int FULL_ENTRY_BYTES = 1024 * 1024;
    private static final int MAX_UNAPPLIED_BYTES = 16 * 1024 * 1024;

    /** Each takes memory on every replica, however small it is. */
    private static final int MAX_KEPT_ENTRIES = 200_000;

    private static final long ANSWER_WITHIN_MS = 3_000;

    private record Waiting(BitSet stored, Consumer<Receipt> reply) {}

    /** An entry until it is applied. */
    private static final class Draft {
        final List<Waiting> waiting = new ArrayList<>();
        Contents contents = Contents.NONE;
        int bytes;
        long appendedAtMs;
    }

    private final int inbox;
    private final InboxState applied;
    private final Courier courier;
    private final InboxHost host;

    /** By mark, oldest first. */
    private final Map<Long, Draft> inFlight = new LinkedHashMap<>();

    /** The draft's events. */
    private final RunPacker events = new RunPacker();

    private final RunSorter sorter = Contents.newSorter();
    private final Linger linger = new Linger();
    private final Pace pace = new Pace();
    private Draft draft = new Draft();
    private long mark;
    private long unappliedBytes;
    private long timeS;

    /** As of the last poll. Events that turn out to have other homes are sorted again. */
    private Routing routing = Routing.EMPTY;

    private boolean stopping;
    private boolean resigned;
    private long askedAtMs;

    InboxLeader(int inbox, InboxState applied, Courier courier, InboxHost host, long nonce, long nowMs) {
        this.inbox = inbox;
        this.applied = applied;
        this.courier = courier;
        this.host = host;
        courier.takeTurn(inbox);
        mark = nonce;
        askedAtMs = nowMs;
    }

    /** Whether it stores, or will once it has registered. If not, its node needs another inbox. */
    public boolean isOpen() {
        return !stopping && !resigned && !applied.isStopped();
    }

    /** Call {@link #poll} by {@link #entryDueMs}. The reply comes exactly once. A run that is cut short throws, and stores nothing. */
    public void store(Bytes run, long nowMs, Consumer<Receipt> reply) {
        store(run, null, nowMs, reply);
    }

    /**
     * As that. It is done with the rows when it returns, and says how many it will store.
     *
     * @param pieces null unless this node has made the rows, which are then valid, and do not end with their pieces
     */
    public int store(Bytes run, @Nullable PieceTable pieces, long nowMs, Consumer<Receipt> reply) {
        askedAtMs = nowMs;
        if (!isOpen() || timeS == 0 || !hasRoom()) {
            reply.accept(Receipt.nothing());
            return 0;
        }
        if (run.length() > EventFormat.MAX_RUN_BYTES) {
            return storeNone(reply);
        }
        // Its home reaches this inbox's time, and judges the event no later than at logged_by.
        long earliest =
                EventFormat.nanos(timeS + Floors.SLACK_S - host.settings().latenessS(), 0);
        long latest = EventFormat.nanos(timeS + host.settings().maxFutureS(), 0);
        Runs.Part timely = Runs.pick(run, pieces, earliest, latest, courier.floods.pausedBuckets(nowMs), events);
        if (timely.count() == 0) {
            return storeNone(reply);
        }
        draft.waiting.add(new Waiting(timely.places(), reply));
        linger.arrived(nowMs);
        unappliedBytes += events.bytes() - draft.bytes;
        draft.bytes = events.bytes();
        if (draft.bytes >= FULL_ENTRY_BYTES) {
            append(nowMs);
        }
        return timely.count();
    }

    /** Nor would another inbox. */
    private int storeNone(Consumer<Receipt> reply) {
        reply.accept(new Receipt(new BitSet(), timeS + Floors.SLACK_S, false));
        return 0;
    }

    private boolean hasRoom() {
        return !pace.isOverrun()
                && unappliedBytes < MAX_UNAPPLIED_BYTES
                && applied.keptBytes() + unappliedBytes < host.limits().diskBytes()
                && applied.keptEntries() < MAX_KEPT_ENTRIES;
    }

    /**
     * Appends and delivers what is due. Call it after anything that changes the log or control's output, and when the returned time comes.
     *
     * @param timeline control's own, with nothing held back
     * @return the monotonic time by which to call again
     */
    public long poll(Timeline timeline, Hold hold, Inboxes inboxes, long nowMs) {
        if (resigned) {
            return Long.MAX_VALUE;
        }
        expire(nowMs);
        routing = timeline.routing();
        Inboxes.Seat seat = inboxes.seats().get(inbox);
        long nextS = Math.max(timeS, applied.timeS());
        // Until its registration the logs were not held, and may have taken a split ahead of the tick that follows it.
        if (seat != null && seat.registeredS() > 0 && timeline.timeS() > seat.registeredS()) {
            nextS = Math.max(nextS, timeline.timeS());
        }
        boolean stops = (seat != null && seat.retired())
                || inboxes.hasSignedOff(inbox)
                || hold.givenUp().contains(inbox)
                || nowMs - askedAtMs > host.limits().idleMs();
        if (nowMs >= entryDueMs()) {
            linger.waited(host.lingerMs(), nowMs);
            append(nowMs);
        } else if (!events.isEmpty() && (nextS > timeS || stops)) {
            append(nowMs);
        }
        if (nextS > timeS && timeline.timeS() > 0) {
            pace.look(
                    nextS,
                    courier.floors(nextS + Floors.SLACK_S),
                    hold.knownFloors(),
                    timeline.routing().logs(host.settings()));
        }
        timeS = nextS;
        stopping |= stops;
        if (inFlight.isEmpty() && !applied.isStopped() && (timeS > applied.timeS() || stopping)) {
            append(nowMs);
        }
        return Math.min(entryDueMs(), courier.poll(timeline, hold.knownFloors(), nowMs));
    }

    /** An entry costs as much as a thousand events, so a stream of requests shares a few. One that comes alone does not wait. */
    public long entryDueMs() {
        return events.isEmpty() || !inFlight.isEmpty() ? Long.MAX_VALUE : linger.dueMs(host.lingerMs());
    }

    /** For control, about once a second. */
    public InboxNews.Release release() {
        long unstoredS = applied.isStopped() ? Long.MAX_VALUE : applied.timeS() + Floors.SLACK_S;
        return new InboxNews.Release(inbox, courier.floors(unstoredS), applied.isStopped() && courier.isEmpty());
    }

    private void append(long nowMs) {
        Draft full = draft;
        draft = new Draft();
        full.appendedAtMs = nowMs;
        long sent = ++mark;
        inFlight.put(sent, full);
        if (!events.isEmpty()) {
            Settings settings = host.settings();
            Partitioner homes = routing.epochs().isEmpty()
                    ? settings.partitioner()
                    : routing.newest().partitioner(settings);
            full.contents = Contents.take(events, homes, sorter, host.leastEventsForAHome());
            linger.appended(nowMs);
        }
        host.append(new InboxEntry(timeS, stopping, sent, full.contents.runs()).encode(), () -> answer(sent, null));
    }

    /** @param stored null if the entry is void or has no events */
    void applied(InboxEntry entry, InboxState.@Nullable Stored stored) {
        if (stored != null) {
            Draft own = inFlight.get(entry.mark());
            courier.add(stored, own != null ? own.contents : Contents.of(entry.runs()));
        }
        answer(entry.mark(), stored);
    }

    private void answer(long entryMark, InboxState.@Nullable Stored stored) {
        Draft done = inFlight.remove(entryMark);
        if (done != null) {
            unappliedBytes -= done.bytes;
            done.waiting.forEach(each -> each.reply.accept(
                    stored == null ? Receipt.doubt() : new Receipt(each.stored, stored.loggedByS(), false)));
        }
    }

    private void expire(long nowMs) {
        while (!inFlight.isEmpty()) {
            Map.Entry<Long, Draft> oldest = inFlight.entrySet().iterator().next();
            if (!resigned && nowMs - oldest.getValue().appendedAtMs < ANSWER_WITHIN_MS) {
                return;
            }
            answer(oldest.getKey(), null);
        }
    }

    void resign() {
        resigned = true;
        courier.close();
        inFlight.put(++mark, draft);
        draft = new Draft();
        expire(0);
    }
}

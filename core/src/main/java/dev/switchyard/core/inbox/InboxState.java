package dev.switchyard.core.inbox;

import dev.switchyard.core.timeline.Floors;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What every replica of an inbox builds from its log: its time, and where the events lie that some home may lack. The log does
 * not record deliveries. The floors say as much.
 */
public final class InboxState {
    /** An entry with events. */
    record Stored(long index, long loggedByS, int bytes) {}

    /** The log through that index may be dropped, with this snapshot and the host's leftovers in its place. */
    public record TrimPoint(long index, Bytes snapshot) {}

    /** Those of which the host keeps only what a {@link Sieve} has left, outside the log. They come before {@link #kept}. */
    private final ArrayDeque<Stored> leftovers = new ArrayDeque<>();

    private final ArrayDeque<Stored> kept = new ArrayDeque<>();
    private long keptBytes;
    private long timeS;
    private boolean stopped;
    private long index = -1;
    private long trimmedIndex = -1;
    private @Nullable InboxLeader leader;

    public InboxState() {}

    public InboxState(TrimPoint from) {
        InboxEntry snapshot = InboxEntry.decode(from.snapshot);
        timeS = snapshot.timeS();
        stopped = snapshot.stopped();
        index = trimmedIndex = from.index;
    }

    /**
     * An entry that comes late, after a later time or the stop, is void: its {@code logged_by} may be released already. So any
     * replica's state gives a true release, and a leader needs neither a barrier nor to know that it still leads.
     */
    public void apply(long entryIndex, Bytes bytes) {
        InboxEntry entry = InboxEntry.decode(bytes);
        index = entryIndex;
        Stored stored = null;
        if (!stopped && entry.timeS() >= timeS && !entry.runs().isEmpty()) {
            stored = new Stored(index, entry.timeS() + Floors.SLACK_S, entry.bytes());
            kept.add(stored);
            keptBytes += stored.bytes;
        }
        timeS = Math.max(timeS, entry.timeS());
        stopped |= entry.stopped();
        if (leader != null) {
            leader.applied(entry, stored);
        }
    }

    /** After a snapshot, for each of its leftovers in order. */
    public void recall(long entryIndex, Bytes leftover) {
        InboxEntry entry = InboxEntry.decode(leftover);
        leftovers.add(new Stored(entryIndex, entry.timeS() + Floors.SLACK_S, entry.bytes()));
        keptBytes += entry.bytes();
    }

    /**
     * The first entries of the log, once they have been kept for so long for a few homes alone.
     *
     * @param mostBytes it names no more after reaching that
     */
    public List<Long> toSift(Sieve sieve, long afterS, long mostBytes) {
        List<Long> indexes = new ArrayList<>();
        if (!kept.isEmpty() && sieve.isWorthIt(kept.element().loggedByS, afterS)) {
            long bytes = 0;
            for (Stored stored : kept) {
                if (bytes >= mostBytes || !sieve.takes(stored.loggedByS)) {
                    break;
                }
                indexes.add(stored.index);
                bytes += stored.bytes;
            }
        }
        return indexes;
    }

    /** The host will put those leftovers, by index, into each snapshot, and read them in the place of their entries. */
    public void sifted(Map<Long, Bytes> left) {
        while (!kept.isEmpty() && left.containsKey(kept.element().index)) {
            Stored whole = kept.remove();
            keptBytes -= whole.bytes;
            recall(whole.index, Objects.requireNonNull(left.get(whole.index)));
        }
    }

    /** The host needs no leftover before it. */
    public long firstKeptIndex() {
        Stored first = leftovers.isEmpty() ? kept.peek() : leftovers.peek();
        return first == null ? index + 1 : first.index;
    }

    /** For an inbox whose log begins with a snapshot. */
    public static Bytes firstSnapshot() {
        return new InboxEntry(0, false, 0, List.of()).encode();
    }

    /** Forgets the events that every home has had. Null if the log can be trimmed no further than before. */
    public @Nullable TrimPoint takeTrimPoint(Floors floors) {
        long leastS = floors.leastS();
        for (ArrayDeque<Stored> some : List.of(leftovers, kept)) {
            while (!some.isEmpty() && some.element().loggedByS < leastS) {
                keptBytes -= some.remove().bytes;
            }
        }
        Stored first = kept.peek();
        long through = first == null ? index : first.index - 1;
        if (through <= trimmedIndex) {
            return null;
        }
        trimmedIndex = through;
        InboxEntry snapshot = first == null
                ? new InboxEntry(timeS, stopped, 0, List.of())
                : new InboxEntry(first.loggedByS - Floors.SLACK_S, false, 0, List.of());
        return new TrimPoint(through, snapshot.encode());
    }

    /** Starts to lead. The nonce must be far from every other leader's, as a random one is. */
    public InboxLeader lead(int inbox, InboxHost host, long nonce, long nowMs) {
        follow();
        Courier courier = new Courier(host);
        leftovers.forEach(stored -> courier.add(stored, null));
        kept.forEach(stored -> courier.add(stored, null));
        leader = new InboxLeader(inbox, this, courier, host, nonce, nowMs);
        return leader;
    }

    /** Stops leading, and answers what is in flight as not stored. */
    public void follow() {
        if (leader != null) {
            leader.resign();
            leader = null;
        }
    }

    long timeS() {
        return timeS;
    }

    boolean isStopped() {
        return stopped;
    }

    public long keptBytes() {
        return keptBytes;
    }

    int keptEntries() {
        return leftovers.size() + kept.size();
    }
}

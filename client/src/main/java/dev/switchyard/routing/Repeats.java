package dev.switchyard.routing;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The identities in one log's unanswered chunks. The first event with an identity must win, but a leader may judge chunks in
 * any order. So an event that repeats an identity with another time or value waits, in a {@link Contest}.
 */
final class Repeats {
    private static final Hasher64 HASH = Hashing.komihash5_0();

    private final Set<Turn> adopted = new HashSet<>();
    /** By identity. */
    private final Map<Long, Contest> contests = new HashMap<>();

    private long[] identities = {};
    private int[] contents = {};
    private @Nullable Turn[] turns = {};
    private int used;

    /** The events that were one chunk when they first left, however they are divided later. */
    static final class Turn {
        int unsettled;
        /** Whether some were given up, and so may still be sent again by their sender. */
        boolean lost;
        /** Those that its events are in, by identity. They go with it to whichever queue gets its verdicts. */
        private final Map<Long, Contest> contests = new HashMap<>();

        void noteVerdicts(Bytes events, byte[] codes) {
            if (contests.isEmpty()) {
                return;
            }
            EventReader event = new EventReader(events);
            for (int place = 0; event.next(); place++) {
                Contest contest = contests.get(identityOf(event));
                if (contest != null && Verdict.of(codes[place]).isCounted()) {
                    contest.decided = true;
                }
            }
        }
    }

    /**
     * Takes a chunk that has yet to leave. Chunks must come in their order.
     *
     * @param waiting gets a chunk of the events that must wait, if any. The others go ahead, or waits would form a chain.
     * @return a chunk of those others, which may be empty
     */
    Chunk enter(Chunk chunk, Consumer<Chunk> waiting) {
        Turn own = new Turn();
        Turn later = new Turn();
        Map<Turn, List<Contest>> earlier = new HashMap<>();
        BitSet repeating = new BitSet(0);
        makeRoom(chunk.count());
        EventReader event = new EventReader(chunk.bytes());
        for (int place = 0; event.next(); place++) {
            long identity = identityOf(event);
            Contest contest = contestFor(identity, contentOf(event), own);
            Turn before = contest == null ? null : contest.last();
            if (contest != null && before != null) {
                repeating.set(place);
                if (later.contests.put(identity, contest) == null) {
                    earlier.computeIfAbsent(before, turn -> new ArrayList<>()).add(contest);
                }
            }
        }
        Chunk free = chunk;
        if (!earlier.isEmpty()) {
            Chunk late = chunk.select(repeating::get);
            late.begin(later);
            later.contests.values().forEach(contest -> contest.join(later));
            late.awaited = earlier;
            waiting.accept(late);
            free = chunk.select(place -> !repeating.get(place));
        }
        free.begin(own);
        return free;
    }

    /** The contest that the event must join. If there is none, it may leave with its own turn. */
    private @Nullable Contest contestFor(long identity, int content, Turn own) {
        Contest open = contests.isEmpty() ? null : contests.get(identity);
        if (open != null && open.last() != null) {
            return open;
        }
        int slot = find(identity);
        Turn first = turns[slot];
        if (first == null || (first != own && first.unsettled == 0)) {
            put(slot, identity, content, own);
            return null;
        }
        if (first == own || contents[slot] == content) {
            return null;
        }
        Contest contest = first.contests.computeIfAbsent(identity, unused -> new Contest(first));
        contests.put(identity, contest);
        return contest;
    }

    /** Takes note of a chunk from another log's queue, if it has its turn already. */
    void adopt(Chunk chunk) {
        Turn own = chunk.turn;
        if (own == null) {
            return;
        }
        adopted.add(own);
        makeRoom(chunk.count());
        for (EventReader event = new EventReader(chunk.bytes()); event.next(); ) {
            long identity = identityOf(event);
            Contest contest = own.contests.get(identity);
            if (contest != null && contest.last() != null) {
                contests.put(identity, contest);
            }
            int slot = find(identity);
            Turn first = turns[slot];
            if (first == null || first.unsettled == 0) {
                put(slot, identity, contentOf(event), own);
            }
        }
    }

    /** For when the log's queue is empty. It forgets nothing while another queue may hold events of this log. */
    void clear() {
        adopted.removeIf(turn -> turn.unsettled == 0);
        if (adopted.isEmpty()) {
            allocate(0);
        }
    }

    private static long identityOf(EventReader event) {
        return HASH.hashBytesToLong(event.array(), event.keyOffset(), event.identityLength());
    }

    private static int contentOf(EventReader event) {
        return (int) HASH.hashBytesToLong(event.array(), event.offset(), event.length());
    }

    private int find(long identity) {
        int mask = turns.length - 1;
        int slot = (int) identity & mask;
        while (turns[slot] != null && identities[slot] != identity) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void put(int slot, long identity, int content, Turn turn) {
        used += turns[slot] == null ? 1 : 0;
        identities[slot] = identity;
        contents[slot] = content;
        turns[slot] = turn;
    }

    /** Entries that have been answered stay until the table is full. */
    private void makeRoom(int more) {
        if (4L * (used + more) < 3L * turns.length) {
            return;
        }
        long[] oldIdentities = identities;
        int[] oldContents = contents;
        @Nullable Turn[] oldTurns = turns;
        int unanswered = 0;
        for (Turn turn : oldTurns) {
            unanswered += turn != null && turn.unsettled > 0 ? 1 : 0;
        }
        allocate(4 * Integer.highestOneBit(unanswered + more));
        for (int slot = 0; slot < oldTurns.length; slot++) {
            Turn turn = oldTurns[slot];
            if (turn != null && turn.unsettled > 0) {
                put(find(oldIdentities[slot]), oldIdentities[slot], oldContents[slot], turn);
            }
        }
    }

    private void allocate(int slots) {
        contests.values().removeIf(contest -> contest.last() == null);
        identities = new long[slots];
        contents = new int[slots];
        turns = new Turn[slots];
        used = 0;
    }
}

package dev.switchyard.routing;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.protocol.EventReader;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The identities in one log's unanswered chunks. The first event with an identity must win, but a leader may judge chunks in
 * any order. So an event that repeats an identity with another time or value waits for the chunk that had it first.
 */
final class Repeats {
    private static final Hasher64 HASH = Hashing.komihash5_0();

    private final Set<Turn> adopted = new HashSet<>();
    private long[] identities = {};
    private int[] contents = {};
    private @Nullable Turn[] turns = {};
    private int used;

    /** The events that were one chunk when they first left, however they are divided later. */
    static final class Turn {
        int unsettled;
        /** Whether some were given up, and so may still be sent again by their sender. */
        boolean lost;
    }

    /**
     * Takes a chunk that has yet to leave. Chunks must come in their order.
     *
     * @param waiting gets a chunk of the events that must wait, if any. The others go ahead, or waits would form a chain.
     * @return a chunk of those others, which may be empty
     */
    Chunk enter(Chunk chunk, Consumer<Chunk> waiting) {
        Turn own = new Turn();
        Set<Turn> earlier = new HashSet<>();
        BitSet repeating = new BitSet(0);
        makeRoom(chunk.count());
        EventReader event = new EventReader(chunk.bytes());
        for (int place = 0; event.next(); place++) {
            long identity = identityOf(event);
            int content = contentOf(event);
            int slot = find(identity);
            Turn first = turns[slot];
            if (first == null || (first != own && first.unsettled == 0)) {
                put(slot, identity, content, own);
            } else if (first != own && contents[slot] != content) {
                earlier.add(first);
                repeating.set(place);
            }
        }
        Chunk free = chunk;
        if (!earlier.isEmpty()) {
            Chunk late = chunk.select(repeating::get);
            late.begin(new Turn());
            late.awaited = earlier;
            waiting.accept(late);
            free = chunk.select(place -> !repeating.get(place));
        }
        free.begin(own);
        return free;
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
        identities = new long[slots];
        contents = new int[slots];
        turns = new Turn[slots];
        used = 0;
    }
}

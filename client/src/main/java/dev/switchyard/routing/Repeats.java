package dev.switchyard.routing;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.protocol.EventReader;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The identities in one log's unanswered chunks. The first event with an identity must win, but a leader may judge chunks in
 * any order. So a chunk that repeats an identity with another time or value waits for the chunk that had it first.
 */
final class Repeats {
    private static final Hasher64 HASH = Hashing.komihash5_0();
    /** In the place of a content's hash, once an identity has come with several contents. */
    private static final int MIXED = 0;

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

    /** Gives a chunk its turn, and the turns that it must wait for. Chunks must come in their order. */
    void enter(Chunk chunk) {
        Turn own = new Turn();
        own.unsettled = chunk.count();
        Set<Turn> earlier = new HashSet<>();
        makeRoom(chunk.count());
        for (EventReader event = new EventReader(chunk.bytes()); event.next(); ) {
            long identity = HASH.hashBytesToLong(event.array(), event.keyOffset(), event.identityLength());
            int content = (int) HASH.hashBytesToLong(event.array(), event.offset(), event.length()) | 1;
            int slot = find(identity);
            Turn first = turns[slot];
            if (first == null || first.unsettled == 0) {
                put(slot, identity, content, own);
            } else if (first != own && contents[slot] != content) {
                earlier.add(first);
                put(slot, identity, MIXED, own);
            }
        }
        chunk.turn = own;
        chunk.awaited = earlier;
    }

    /** For when no chunk is unanswered. */
    void clear() {
        allocate(0);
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

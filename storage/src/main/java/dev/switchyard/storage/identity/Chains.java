package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

import dev.switchyard.core.block.Fingerprints;
import java.util.ArrayDeque;

/**
 * A leader's index of the {@link Tail}: a hash table whose heads lie in the lines of its {@link Screen}, so that it costs
 * no cache miss of its own. Each event that is screened takes the next link of a ring, while its line is at hand, and the
 * link learns its position in the tail afterwards.
 *
 * <p>Nothing is ever cleared. A chain ends at the links that are older than the tail, and the tail has the last word on
 * each position. So a stale head, or the link of an event that was refused or dropped, does no harm.
 *
 * <pre>
 * link  how far back the chain's next link is (0 for none), over a tag of its own identity:4  position:4
 * </pre>
 */
final class Chains implements AutoCloseable {
    private static final int TAG_BITS = 7;
    private static final int TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int MOST_LINKS = 1 << (Integer.SIZE - TAG_BITS);
    private static final int LINKS_PER_MARK = 1 << 10;
    /** Only the blocks of the ring that are in use have memory, so it never has to be copied. */
    private static final int BLOCK_BITS = 13;

    private static final int BLOCKS = MOST_LINKS >> BLOCK_BITS;
    private static final int MOST_USED = MOST_LINKS - (2 << BLOCK_BITS);
    private static final int SPARE_LINKS = Chunk.ENTRIES;

    /** The identities from this position on have no earlier link. */
    private record Mark(long position, long link) {}

    private final Screen screen;
    private final Tail tail;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    private final long[] blockStarts = new long[BLOCKS];
    private final ArrayDeque<OffHeap> blocks = new ArrayDeque<>();
    private long firstBlock;
    private long first;
    /** Where the tail began when {@link #first} was its first link. */
    private long firstPosition;

    private long end;

    /** Adds the whole tail to the screen, and links it. */
    Chains(Screen screen, Tail tail) {
        this.screen = screen;
        this.tail = tail;
        takeInTail();
    }

    /** One part of all chunks at a time, whose lines fit in the cache. Senders wait for this after an election. */
    private void takeInTail() {
        marks.clear();
        first = end;
        firstPosition = tail.first();
        makeRoom(tail.size());
        Decoded some = new Decoded();
        for (int part = 0; part < Chunk.PARTS; part++) {
            for (Chunk chunk : tail.chunks()) {
                chunk.decode(part, some);
                takeIn(some, 0, chunk.position());
            }
        }
        takeIn(tail.unsorted(), 0, tail.end() - tail.unsorted().size);
        marks.add(new Mark(tail.end(), end));
    }

    Screen screen() {
        return screen;
    }

    long memoryBytes() {
        return screen.memoryBytes() + (long) blocks.size() * (Long.BYTES << BLOCK_BITS);
    }

    /** The link that the next event takes. */
    long end() {
        return end;
    }

    /** Makes room for so many more links. Call it before their identities join the tail. */
    void reserve(int more) {
        while (!marks.isEmpty() && marks.element().position <= tail.first()) {
            firstPosition = marks.element().position;
            first = marks.remove().link;
        }
        long lastMarked = marks.isEmpty() ? tail.first() : marks.getLast().position;
        if (tail.end() >= lastMarked + LINKS_PER_MARK) {
            marks.add(new Mark(tail.end(), end));
        }
        if (end - first > 3 * (tail.end() - firstPosition) + SPARE_LINKS || end - first + more >= MOST_USED) {
            takeInTail(); // Many events were refused, and their links are of no use.
        }
        makeRoom(more);
    }

    private void makeRoom(long more) {
        if (end - first + more >= MOST_USED) {
            throw new IllegalStateException(tail.size() + " identities are in no table");
        }
        for (long next = firstBlock + blocks.size(); next <= (end + more) >> BLOCK_BITS; next++) {
            OffHeap block = hasSpareBlock() ? takeOldestBlock() : OffHeap.unset(Long.BYTES << BLOCK_BITS);
            blocks.add(block);
            blockStarts[(int) next & (BLOCKS - 1)] = block.start();
        }
    }

    private boolean hasSpareBlock() {
        return firstBlock < first >> BLOCK_BITS;
    }

    private OffHeap takeOldestBlock() {
        firstBlock++;
        return blocks.remove();
    }

    /** Gives back the room that it does not need now, when a generation ends and the tail is at its longest. */
    void shrink() {
        reserve(0);
        while (firstBlock + blocks.size() / 4 < first >> BLOCK_BITS) {
            takeOldestBlock().free();
        }
    }

    private long address(long link) {
        return blockStarts[(int) (link >> BLOCK_BITS) & (BLOCKS - 1)] + (link & ((1 << BLOCK_BITS) - 1)) * Long.BYTES;
    }

    /** Screens and links a list from a place on, which is at that position. */
    void takeIn(Decoded identities, int place, long position) {
        for (int from = place; from < identities.size; from += Screen.BATCH) {
            int until = Math.min(identities.size, from + Screen.BATCH);
            screen.prefetch(identities.highs, from, until);
            screen.addAll(identities, from, until);
            for (int i = from; i < until; i++) {
                link(identities.highs[i], position + i - place);
            }
        }
    }

    /**
     * Gives a link to each of a range of events. Only those that are not suspects are put in a chain, since a flood of
     * one identity would make it long.
     *
     * @param suspects their places in order, from {@code nextSuspect} on, and then one beyond the range
     */
    void linkNew(Fingerprints identities, int from, int until, int[] suspects, int nextSuspect) {
        long position = tail.end();
        for (int i = from, k = nextSuspect; i < until; i++) {
            if (i == suspects[k]) {
                k++;
                end++;
            } else {
                link(identities.high(i), position);
            }
        }
    }

    void link(long high, long position) {
        long link = end++;
        long head = screen.headAddress(high);
        long distance = Integer.toUnsignedLong((int) link - UNSAFE.getInt(head));
        UNSAFE.putInt(head, (int) link);
        long near = (distance - MOST_LINKS) >> -1;
        UNSAFE.putInt(address(link), (int) (((distance & near) << TAG_BITS) | (high & TAG_MASK)));
        place(link, position);
    }

    void place(long link, long position) {
        UNSAFE.putInt(address(link) + Integer.BYTES, (int) position);
    }

    boolean contains(long high, int low) {
        return containsFrom(first, high, low);
    }

    /** It looks no further back than that link. Each that it follows is a cache miss. */
    boolean containsFrom(long oldestLink, long high, int low) {
        long link = end;
        long distance = Integer.toUnsignedLong((int) link - UNSAFE.getInt(screen.headAddress(high)));
        while (distance != 0 && (link -= distance) >= oldestLink) {
            long word = Integer.toUnsignedLong(UNSAFE.getInt(address(link)));
            if (((word ^ high) & TAG_MASK) == 0
                    && tail.holds(UNSAFE.getInt(address(link) + Integer.BYTES), high, low)) {
                return true;
            }
            distance = word >>> TAG_BITS;
        }
        return false;
    }

    @Override
    public void close() {
        screen.close();
        blocks.forEach(OffHeap::free);
    }
}

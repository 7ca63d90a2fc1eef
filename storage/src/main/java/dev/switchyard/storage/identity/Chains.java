package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

import dev.switchyard.core.partition.Fingerprints;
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
    private static final int LEAST_LINKS = 1 << 10;

    /** The identities from this position on have no earlier link. */
    private record Mark(long position, long link) {}

    private final Screen screen;
    private final Tail tail;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    private OffHeap ring = OffHeap.unset(0);
    private int capacity;
    private long first;
    private long end;
    private long mostOfLate;

    /** Adds the whole tail to the screen, and links it. */
    Chains(Screen screen, Tail tail) {
        this.screen = screen;
        this.tail = tail;
        resize(tail.size());
        tail.forEach((identities, position) -> takeIn(identities, 0, position));
    }

    Screen screen() {
        return screen;
    }

    long memoryBytes() {
        return screen.memoryBytes() + ring.bytes();
    }

    /** The link that the next event takes. */
    long end() {
        return end;
    }

    /** Makes room for so many more links. Call it before their identities join the tail. */
    void reserve(int more) {
        while (!marks.isEmpty() && marks.element().position <= tail.first()) {
            first = marks.remove().link;
        }
        if (end - first + more > capacity) {
            if (end - first > tail.size() + tail.size() / 4 + Chunk.ENTRIES) {
                // Many events were refused, and their links are of no use.
                marks.clear();
                first = end;
                resize(tail.size() + tail.size() / 2 + more);
                tail.forEach((identities, position) -> takeIn(identities, 0, position));
            } else {
                resize(end - first + more);
            }
        }
        mostOfLate = Math.max(mostOfLate, end - first + more);
        mark(tail.end());
    }

    private void mark(long position) {
        if (position >= (marks.isEmpty() ? tail.first() : marks.getLast().position) + LEAST_LINKS) {
            marks.add(new Mark(position, end));
        }
    }

    /** Gives back the room that it has not needed since the last call. */
    void shrink() {
        reserve(0);
        if (capacity > Math.max(LEAST_LINKS, 4 * mostOfLate)) {
            resize(mostOfLate);
        }
        mostOfLate = 0;
    }

    private void resize(long links) {
        if (links >= MOST_LINKS) {
            throw new IllegalStateException(tail.size() + " identities are in no table");
        }
        int wanted = (int) Math.max(LEAST_LINKS, 2 * Long.highestOneBit(links));
        OffHeap moved = OffHeap.unset((long) wanted * Long.BYTES);
        for (long link = first; link < end; link++) {
            UNSAFE.putLong(moved.start() + (link & (wanted - 1)) * Long.BYTES, UNSAFE.getLong(address(link)));
        }
        ring.free();
        ring = moved;
        capacity = wanted;
    }

    private long address(long link) {
        return ring.start() + (link & (capacity - 1)) * Long.BYTES;
    }

    /** Screens and links a list from a place on, which is at that position. */
    void takeIn(Decoded identities, int place, long position) {
        mark(position);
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
        long link = end;
        long distance = Integer.toUnsignedLong((int) link - UNSAFE.getInt(screen.headAddress(high)));
        while (distance != 0 && (link -= distance) >= first) {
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
        ring.free();
    }
}

package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

/**
 * A leader's index of the {@link Tail}: a hash table whose heads lie in the lines of its {@link Screen}, so that it costs
 * no cache miss of its own. Each identity links to the position of the last one with the same head. A chain ends where
 * the tail begins, so nothing is ever cleared. A stale head may lead into another chain, which does no harm.
 */
final class Chains {
    /** A link is a distance, which is 0 for none, over a tag of its own identity. No tail is as long as the farthest. */
    private static final int TAG_BITS = 7;

    private static final int TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int FARTHEST = -1 >>> TAG_BITS;
    private static final int PREFETCHED = 128;

    private final Screen screen;
    private final Tail tail;
    /** A ring, by position. */
    private int[] links;

    /** Takes the whole tail in, and adds it to the screen. */
    Chains(Screen screen, Tail tail) {
        this.screen = screen;
        this.tail = tail;
        links = new int[ringFor(tail.size())];
        tail.forEach((identities, position) -> screenAndLink(identities, 0, position));
    }

    private static int ringFor(long size) {
        if (size > FARTHEST) {
            throw new IllegalStateException(size + " identities are in no table");
        }
        return 2 * Integer.highestOneBit((int) Math.max(1, size));
    }

    Screen screen() {
        return screen;
    }

    long memoryBytes() {
        return screen.memoryBytes() + (long) links.length * Integer.BYTES;
    }

    /** Call it before the tail grows. */
    void reserve(int more) {
        if (tail.size() + more > links.length) {
            resize(ringFor(tail.size() + more));
        }
    }

    /** Call it when the tail is at its longest. */
    void shrink() {
        if (links.length > 2 * ringFor(tail.size())) {
            resize(ringFor(tail.size()));
        }
    }

    private void resize(int length) {
        int[] moved = new int[length];
        for (long position = tail.first(), end = tail.end(); position < end; position++) {
            moved[(int) position & (length - 1)] = links[(int) position & (links.length - 1)];
        }
        links = moved;
    }

    /** Takes in a list from a place on, which is at that position. */
    void screenAndLink(Decoded identities, int first, long position) {
        for (int from = first; from < identities.size; from += PREFETCHED) {
            int until = Math.min(identities.size, from + PREFETCHED);
            screen.prefetch(identities.highs, from, until);
            screen.addAll(identities, from, until);
            link(identities.highs, from, until, position + from - first);
        }
    }

    /** @param position that of the first of them */
    void link(long[] highs, int from, int until, long position) {
        int[] ring = links;
        for (int i = from, at = (int) position; i < until; i++, at++) {
            long head = screen.headAddress(highs[i]);
            int distance = at - UNSAFE.getInt(head);
            UNSAFE.putInt(head, at);
            int near = (int) ((Integer.toUnsignedLong(distance) - FARTHEST - 1) >> -1);
            ring[at & (ring.length - 1)] = (distance & near) << TAG_BITS | ((int) highs[i] & TAG_MASK);
        }
    }

    /** Call it before the tail drops its claims, whose positions will be used again. */
    void unlinkClaims() {
        for (long position = tail.end() - 1; position >= tail.claimsAt(); position--) {
            int distance = links[(int) position & (links.length - 1)] >>> TAG_BITS;
            long head = screen.headAddress(tail.unsorted().highs[tail.place(position)]);
            UNSAFE.putInt(head, (int) position - (distance == 0 ? FARTHEST + 1 : distance));
        }
    }

    boolean contains(long high, int low) {
        long first = tail.first();
        long position = tail.end();
        long distance = Integer.toUnsignedLong((int) position - UNSAFE.getInt(screen.headAddress(high)));
        while (distance != 0 && (position -= distance) >= first) {
            int link = links[(int) position & (links.length - 1)];
            if (((link ^ (int) high) & TAG_MASK) == 0 && tail.holds(position, high, low)) {
                return true;
            }
            distance = Integer.toUnsignedLong(link) >>> TAG_BITS;
        }
        return false;
    }
}

package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The forms of the events that one thread has lately read. A sender writes event after event with the same keys, order
 * and spacing, so most are read by comparing that text a word at a time and checking only the values. Forms that start
 * alike share those stretches, as a tree, so an event is passed over once however many forms there are. Nothing is
 * decided about an event that fits none: that is left to {@link EventParser}.
 */
final class Stencils {
    /** An object fits only if its array goes on for this many bytes, so that a word can be loaded anywhere near it. */
    static final int SLACK = 48;

    private static final int MAX_EVENT_BYTES = 8192;
    private static final int MAX_DEPTH = 512;
    private static final int MAX_STRETCHES = 8192;
    private static final int MAX_ALTERNATIVES = 32;
    /** A cut costs as much as reading several events, so events that share no form must seldom cause one. */
    private static final int MISSES_PER_CUT = 32;
    /** After this many forms have found no room, the tree starts again, in case the senders have changed. */
    private static final int MAX_REFUSED = 256;

    private static final ThreadLocal<Stencils> OF_EVENTS = ThreadLocal.withInitial(Stencils::new);
    private static final ThreadLocal<Stencils> OF_RESTS = ThreadLocal.withInitial(Stencils::new);

    /** Where each stretch of the event that last fitted starts, and then where the event ends. */
    final int[] starts = new int[MAX_DEPTH + 1];

    private final Stretch root = new Stretch(Bytes.EMPTY.array(), 0, 0, Stretch.Hole.NONE, 0);
    private int end;
    private int stretches;
    private int missesUntilCut;
    private int refused;

    static Stencils ofEvents() {
        return OF_EVENTS.get();
    }

    static Stencils ofRests() {
        return OF_RESTS.get();
    }

    /** The stencil that fits the object that starts here, if any does. */
    @Nullable
    Stencil fit(byte[] array, int from, int limit) {
        int last = Math.min(limit, array.length - SLACK);
        int[] found = starts;
        int at = from;
        int depth = 0;
        for (Stretch stretch = root.next; stretch != null && at < last; ) {
            int passed = stretch.startsAt(array, at) ? stretch.holeEnd(array, at + stretch.length, last) : -1;
            if (passed < 0) {
                stretch = stretch.alternative;
                continue;
            }
            found[depth++] = at;
            at = passed;
            if (stretch.stencil != null) {
                found[depth] = at;
                end = at;
                return at <= last ? stretch.stencil : null;
            }
            stretch = stretch.next;
        }
        return null;
    }

    /** Where the object that last fitted ends. */
    int end() {
        return end;
    }

    /** Takes an object that none fitted, and that the parser has accepted. */
    void learn(Bytes event, boolean keepsContentType) {
        if (missesUntilCut-- > 0 || event.length() > MAX_EVENT_BYTES) {
            return;
        }
        missesUntilCut = MISSES_PER_CUT;
        if (!add(new StencilCutter(event, keepsContentType)) && ++refused == MAX_REFUSED) {
            root.next = null;
            stretches = 0;
            refused = 0;
        }
    }

    /** Returns false if there is no room. */
    boolean add(StencilCutter cut) {
        List<Stretch> path = cut.stretches();
        if (path.size() > MAX_DEPTH || stretches + path.size() > MAX_STRETCHES) {
            return false;
        }
        Stretch last = root;
        for (Stretch wanted : path) {
            last = childOf(last, wanted);
            if (last == null) {
                return false;
            }
        }
        last.stencil = cut.stencil();
        return true;
    }

    private @Nullable Stretch childOf(Stretch parent, Stretch wanted) {
        List<Stretch> children = new ArrayList<>();
        for (Stretch child = parent.next; child != null; child = child.alternative) {
            if (child.isLike(wanted)) {
                return child;
            }
            children.add(child);
        }
        if (children.size() == MAX_ALTERNATIVES) {
            return null;
        }
        // There is no going back, and text without a hole would also pass where the same text has one.
        if (wanted.hole == Stretch.Hole.NONE && !children.isEmpty()) {
            children.get(children.size() - 1).alternative = wanted;
        } else {
            wanted.alternative = parent.next;
            parent.next = wanted;
        }
        stretches++;
        return wanted;
    }
}

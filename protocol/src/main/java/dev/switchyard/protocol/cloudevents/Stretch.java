package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Words;
import org.jspecify.annotations.Nullable;

/** Up to 16 bytes of a stencil's fixed text, and the hole after them. A loop over more words would cost more than they do. */
final class Stretch {
    static final int MAX_BYTES = 2 * Long.BYTES;

    enum Hole {
        /** More fixed text follows, or the event ends. */
        NONE,
        /** The inside of a string without escapes. Its quotes are fixed text. */
        TEXT,
        NUMBER,
        /** Any value but an object, whose keys are fixed text. */
        KEPT,
        /** Nor null, since an attribute that is null is not kept. */
        KEPT_ATTRIBUTE
    }

    final int length;
    final Hole hole;

    // Its place in the tree of {@link Stencils}.
    @Nullable
    Stretch next;

    @Nullable
    Stretch alternative;
    /** Set if the event ends here. */
    @Nullable
    Stencil stencil;

    private final long first;
    private final long firstMask;
    private final long second;
    private final long secondMask;
    /** How deep in the event a value in the hole lies. */
    private final int depth;

    Stretch(byte[] source, int from, int length, Hole hole, int depth) {
        this.length = length;
        this.hole = hole;
        this.depth = depth;
        firstMask = Words.mask(length);
        secondMask = Words.mask(length - Long.BYTES);
        first = Words.at(source, from) & firstMask;
        second = Words.at(source, from + Long.BYTES) & secondMask;
    }

    boolean isLike(Stretch other) {
        return first == other.first && second == other.second && length == other.length && hole == other.hole;
    }

    /** Where the hole ends, if the text is here and a valid value follows; otherwise -1. */
    int pass(byte[] array, int from, int end) {
        long difference = ((Words.at(array, from) & firstMask) ^ first)
                | ((Words.at(array, from + Long.BYTES) & secondMask) ^ second);
        int at = from + length;
        if (difference != 0 || at > end) {
            return -1;
        }
        if (hole == Hole.NONE) {
            return at;
        }
        if (hole == Hole.TEXT) {
            return Escapes.closingQuote(array, at, end, false);
        }
        return hole == Hole.NUMBER ? Literals.numberEnd(array, at, end) : at < end ? keptEnd(array, at, end) : -1;
    }

    private int keptEnd(byte[] array, int from, int end) {
        byte start = array[from];
        if (start == '"') {
            int quote = Escapes.closingQuote(array, from + 1, end, true);
            return quote < 0 ? -1 : quote + 1;
        }
        if (start <= '9') {
            return Literals.numberEnd(array, from, end);
        }
        if (start == '[') {
            return arrayEnd(array, from, end);
        }
        return start == 'n' && hole == Hole.KEPT_ATTRIBUTE ? -1 : Literals.wordEnd(array, from, end);
    }

    private int arrayEnd(byte[] array, int from, int end) {
        JsonScanner json = new JsonScanner(new Bytes(array, from, end - from));
        try {
            json.skip(depth);
            return json.takeFlaw() == null ? json.position() : -1;
        } catch (JsonScanner.Broken e) {
            return -1;
        }
    }
}

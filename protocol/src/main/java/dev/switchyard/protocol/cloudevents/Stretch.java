package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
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

    /** Like {@link #holeEnd}, it needs the array's {@link Stencils#SLACK}. */
    boolean startsAt(byte[] array, int from) {
        return (((Decoder.fixedAt(array, from) ^ first) & firstMask)
                        | ((Decoder.fixedAt(array, from + Long.BYTES) ^ second) & secondMask))
                == 0;
    }

    /** Where the value that starts here ends, which may be past the end; or -1 if it is not valid. */
    int holeEnd(byte[] array, int from, int end) {
        Hole kind = hole;
        if (kind == Hole.NONE) {
            return from;
        }
        int quotes = 0;
        if (kind != Hole.TEXT) {
            if (kind == Hole.NUMBER || array[from] != '"') {
                return otherEnd(array, from, end);
            }
            quotes = 1;
        }
        int at = from + quotes;
        long word = Decoder.fixedAt(array, at);
        long found = JsonScanner.specials(word);
        while (found == 0 && at < end) {
            at += Long.BYTES;
            word = Decoder.fixedAt(array, at);
            found = JsonScanner.specials(word);
        }
        at += Words.first(found);
        return array[at] == '"' ? at + quotes : unusualEnd(array, at, end, quotes);
    }

    private static int unusualEnd(byte[] array, int from, int end, int quotes) {
        int quote = Escapes.closingQuote(array, from, end, quotes > 0);
        return quote < 0 ? -1 : quote + quotes;
    }

    private int otherEnd(byte[] array, int from, int end) {
        byte start = array[from];
        if (start <= '9' || hole == Hole.NUMBER) {
            return Literals.numberEnd(array, from, end);
        }
        if (start == '[') {
            return from < end ? arrayEnd(array, from, end) : -1;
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

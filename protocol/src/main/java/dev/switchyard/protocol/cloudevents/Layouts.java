package dev.switchyard.protocol.cloudevents;

import static dev.switchyard.protocol.Decoder.fixedAt;

import dev.switchyard.protocol.HexPattern;
import dev.switchyard.protocol.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The text around the values of recent events, as a tree. Most senders spell every event alike, and an event with the text of one
 * that was valid needs no key found or checked. Where spellings are too many, it stands aside. See journal/packing-at-the-gateway.md.
 */
final class Layouts {
    // What follows a step's text. The quotes of the first three are part of the text around them.
    static final int NAME = 0;
    static final int ID = 1;
    static final int TIME = 2;
    static final int AMOUNT = 3;
    static final int PACKED = 4;
    static final int MORE_TEXT = 5;
    static final int END = 6;

    // What a step may expect in the place of any PACKED value.
    static final int WORD = 7;
    static final int HEX = 8;
    static final int DECIMAL = 9;

    static final int MAX_VALUES = 64;

    private static final int STEP_BYTES = 2 * Long.BYTES;
    private static final int MAX_STEPS = 512;

    /** Learning an event's layout costs as much as so many hits gain. */
    private static final int HITS_PER_MISS = 8;

    private static final int FULL_CREDIT = 32 * HITS_PER_MISS;
    private static final int EVENTS_ASIDE = 8192;

    /** Up to two words of text, and the value after them. */
    static final class Step {
        final int length;
        final Value value;
        final int leadBytes;

        /** The value's kind, or what its packer has {@linkplain ValuePacker#teach taught} the step. */
        int expected;

        // Of the HEX or DECIMAL that it expects.
        int piece;
        int scale;

        @Nullable
        HexPattern pattern;

        /** The first of those that may follow it. */
        @Nullable
        Step next;

        /** Is tried in its place. Longer texts come first, since one may begin with another. */
        @Nullable
        Step otherwise;

        private final ScannedEvent.@Nullable Span span;
        private final @Nullable ValuePacker packer;
        private final long first;
        private final long firstMask;
        private final long second;
        private final long secondMask;

        private Step(byte[] json, int from, int length, Value value) {
            this.length = length;
            this.value = value;
            expected = value.kind;
            span = value.name;
            packer = value.packer;
            leadBytes = packer == null ? 0 : packer.leadBytes;
            firstMask = Words.mask(length);
            secondMask = Words.mask(length - Long.BYTES);
            first = fixedAt(json, from) & firstMask;
            second = fixedAt(json, from + Long.BYTES) & secondMask;
        }

        ScannedEvent.Span span() {
            return Objects.requireNonNull(span);
        }

        ValuePacker packer() {
            return Objects.requireNonNull(packer);
        }

        boolean begins(long firstWord, long secondWord) {
            return (((firstWord & firstMask) ^ first) | ((secondWord & secondMask) ^ second)) == 0;
        }
    }

    /**
     * What to do with a value.
     *
     * @param name where a {@link #NAME} goes
     * @param packer that of a {@link #PACKED} one, which lies in so many objects
     */
    record Value(
            int kind,
            ScannedEvent.@Nullable Span name,
            @Nullable ValuePacker packer,
            int depth) {
        Value(int kind) {
            this(kind, null, null, 0);
        }
    }

    private record Found(Value value, int from, int end) {}

    private final Step root = new Step(new byte[STEP_BYTES], 0, 0, new Value(MORE_TEXT));
    private final List<Found> found = new ArrayList<>();
    private boolean learning;
    private int steps;
    private int credit = FULL_CREDIT;

    /** Whether to try the next event. */
    boolean isWorthTrying() {
        if (credit < 0 && ++credit == 0) {
            credit = FULL_CREDIT;
        }
        return credit >= 0;
    }

    @Nullable
    Step first() {
        return root.next;
    }

    void hit(int events) {
        credit = Math.min(FULL_CREDIT, credit + events);
    }

    /** It then takes note of values until {@link #endLearning}. */
    void missed() {
        credit = credit < HITS_PER_MISS ? -EVENTS_ASIDE : credit - HITS_PER_MISS;
        learning = true;
        found.clear();
    }

    void note(int kind, ScannedEvent.@Nullable Span name, int from, int end) {
        if (learning) {
            int quote = kind == AMOUNT ? 0 : 1;
            note(new Value(kind, name, null, 0), from + quote, end - quote);
        }
    }

    void notePacked(ValuePacker packer, int depth, int from, int end) {
        if (learning) {
            note(new Value(PACKED, null, packer, depth), from, end);
        }
    }

    private void note(Value value, int from, int end) {
        found.add(new Found(value, from, end));
        learning = found.size() <= MAX_VALUES;
    }

    /** Also for an event whose layout does not decide what is made of its values. */
    void endLearning() {
        learning = false;
    }

    /** Adds the layout of a valid event, if it has taken note of all its values. */
    void learn(byte[] json, int from, int end) {
        if (!learning) {
            return;
        }
        if (steps >= MAX_STEPS) {
            root.next = null;
            steps = 0;
        }
        found.add(new Found(new Value(END), end, end));
        Step last = root;
        int at = from;
        for (Found next : found) {
            for (; next.from - at > STEP_BYTES; at += STEP_BYTES) {
                last = follow(last, new Step(json, at, STEP_BYTES, new Value(MORE_TEXT)));
            }
            last = follow(last, new Step(json, at, next.from - at, next.value));
            at = next.end;
        }
    }

    private Step follow(Step last, Step wanted) {
        Step before = null;
        Step known = last.next;
        for (; known != null && known.length >= wanted.length; known = known.otherwise) {
            if (known.length == wanted.length
                    && known.begins(wanted.first, wanted.second)
                    && known.value.equals(wanted.value)) {
                return known;
            }
            before = known;
        }
        steps++;
        wanted.otherwise = known;
        if (before == null) {
            last.next = wanted;
        } else {
            before.otherwise = wanted;
        }
        return wanted;
    }
}

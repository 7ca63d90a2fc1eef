package dev.switchyard.protocol.cloudevents;

import static dev.switchyard.protocol.Decoder.fixedAt;

import dev.switchyard.protocol.Words;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The text around the values of recent events, as a tree. Most senders spell every event alike, and an event with the text of one
 * that was valid needs no key found or checked. Where spellings are too many, it stands aside. See journal/packing-at-the-gateway.md.
 */
final class Layouts {
    // What follows a step's text.
    static final int NAME = 0;
    static final int TIME = 1;
    static final int AMOUNT = 2;
    static final int PACKED = 3;
    static final int MORE_TEXT = 4;
    static final int END = 5;

    private static final int STEP_BYTES = 2 * Long.BYTES;
    private static final int MAX_STEPS = 512;
    private static final int MAX_VALUES = 64;

    /** Learning an event's layout costs as much as so many hits gain. */
    private static final int HITS_PER_MISS = 8;

    private static final int FULL_CREDIT = 32 * HITS_PER_MISS;
    private static final int EVENTS_ASIDE = 8192;

    /** Up to two words of text, and the value after them. */
    static final class Step {
        final int length;
        final Value value;

        /** The first of those that may follow it. */
        @Nullable
        Step next;

        /** Is tried in its place. Longer texts come first, since one may begin with another. */
        @Nullable
        Step otherwise;

        private final long first;
        private final long firstMask;
        private final long second;
        private final long secondMask;

        private Step(byte[] json, int from, int length, Value value) {
            this.length = length;
            this.value = value;
            firstMask = Words.mask(length);
            secondMask = Words.mask(length - Long.BYTES);
            first = fixedAt(json, from) & firstMask;
            second = fixedAt(json, from + Long.BYTES) & secondMask;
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

    void hit() {
        credit += credit < FULL_CREDIT ? 1 : 0;
    }

    /** It then takes note of values until {@link #endLearning}. */
    void missed() {
        credit = credit < HITS_PER_MISS ? -EVENTS_ASIDE : credit - HITS_PER_MISS;
        learning = true;
        found.clear();
    }

    void note(int kind, ScannedEvent.@Nullable Span name, int from, int end) {
        if (learning) {
            note(new Value(kind, name, null, 0), from, end);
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

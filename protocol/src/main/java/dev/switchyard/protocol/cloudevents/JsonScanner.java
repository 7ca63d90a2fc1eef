package dev.switchyard.protocol.cloudevents;

import static dev.switchyard.protocol.Words.ONES;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Words;
import org.jspecify.annotations.Nullable;

/**
 * Steps through JSON in UTF-8 without copying it, and tells two kinds of fault apart. A bad token, such as {@code NaN}
 * or a string that is not UTF-8, is a <em>flaw</em>: it is noted, and the scan goes on, so it costs one event. Bad
 * structure throws {@link Broken}, because after it nobody can say where the next event starts.
 */
final class JsonScanner {
    /** Objects and arrays inside one another, the event itself included. */
    static final int MAX_DEPTH = 32;

    private final byte[] array;
    private final int start;
    private final int end;
    private KeyStack keys = new KeyStack();
    private int at;
    private @Nullable String flaw;

    /** The last key, string or literal, with no quotes or escapes. It stays valid as long as the source does. */
    final Text text = new Text();

    /** The message completes "the body is ...". */
    static final class Broken extends RuntimeException {
        private Broken(String message) {
            super(message, null, false, false);
        }
    }

    JsonScanner(Bytes json) {
        array = json.array();
        start = json.offset();
        end = json.end();
        at = start;
    }

    /** The first byte of the next token, or -1 at the end. */
    int peek() {
        while (at < end && Text.isSpace(array[at])) {
            at++;
        }
        return at < end ? array[at] & 0xFF : -1;
    }

    int position() {
        return at;
    }

    /** The source from an earlier position up to here. */
    Bytes since(int position) {
        return new Bytes(array, position, at - position);
    }

    /** Passes over the event that is next, if the scanner appends it to the run. */
    boolean scanEvent(EventScanner scanner, Encoder run, @Nullable PieceTable pieces) {
        int eventEnd = scanner.read(array, at, end, run, pieces);
        at = Math.max(at, eventEnd);
        return eventEnd >= 0;
    }

    /** Passes over the events after that one which the scanner appends too, and returns how many they are. */
    int scanOn(EventScanner scanner, boolean inArray, int most, Encoder run) {
        at = scanner.readOn(at, inArray, most, run);
        return scanner.countReadOn();
    }

    /** Appends the source as it was spelled, from an earlier position up to here. */
    void copyFrom(int position, Encoder out) {
        out.putRaw(array, position, at - position);
    }

    /** Notes what makes the present event invalid. The first reason is the one kept. */
    void flag(@Nullable String reason) {
        if (flaw == null) {
            flaw = reason;
        }
    }

    @Nullable
    String takeFlaw() {
        String reason = flaw;
        flaw = null;
        return reason;
    }

    /** Enters the object or array that is next. Returns false, having left it again, if it is empty. */
    boolean enter(char close) {
        at++;
        return !take(close);
    }

    /** After a member or an element: whether another follows. If not, it leaves the object or array. */
    boolean hasNext(char close) {
        if (take(',')) {
            return true;
        }
        if (!take(close)) {
            throw broken("',' or '" + close + "'");
        }
        return false;
    }

    /** Reads a key into {@link #text}, and its colon. */
    void key() {
        if (peek() != '"') {
            throw broken("a key in double quotes");
        }
        string();
        if (!take(':')) {
            throw broken("':'");
        }
    }

    /** The keys of the objects being read, for callers that read an object's members themselves. */
    KeyStack keys() {
        return keys;
    }

    void flagRepeatedKey() {
        flag("the key " + text.quoted() + " appears twice in one object");
    }

    /** Reads the string that is next into {@link #text}. */
    void string() {
        int from = at + 1;
        int stop = nextSpecial(array, from, end);
        if (stop < end && array[stop] == '"') {
            text.set(array, from, stop - from);
            at = stop + 1;
        } else {
            unusualString(from, stop);
        }
    }

    /** Reads a number, {@code true}, {@code false} or {@code null} into {@link #text}. */
    void literal() {
        int from = at;
        at = Literals.end(array, from, end);
        if (at == from) {
            throw broken("a value");
        }
        text.set(array, from, at - from);
        if (!Literals.isValid(text)) {
            flag(text.quoted() + " is not a JSON value");
        }
    }

    /** Passes over the next value, checking what a job could otherwise read in two ways or not at all. */
    void skip(int depth) {
        int first = peek();
        if (first == '"') {
            string();
        } else if (first != '{' && first != '[') {
            literal();
        } else if (depth > MAX_DEPTH) {
            flag("objects and arrays are nested more than " + MAX_DEPTH + " deep");
            skipWithoutRecursion();
        } else if (first == '{') {
            skipObject(depth);
        } else {
            for (boolean more = enter(']'); more; more = hasNext(']')) {
                skip(depth + 1);
            }
        }
    }

    /**
     * After {@link Broken}: passes over the object at an earlier position by its quotes and brackets alone.
     *
     * @return false if those do not pair up
     */
    boolean skipBrackets(int from) {
        at = from;
        keys = new KeyStack();
        if (peek() != '{') {
            return false;
        }
        StringBuilder closers = new StringBuilder();
        do {
            int next = peek();
            if (next == '"') {
                // A quote that is missing turns strings inside out, and words then touch them.
                boolean apart = !Literals.isPart(array[at - 1]) && array[at - 1] != '"';
                string();
                if (!apart || (at < end && Literals.isPart(array[at]))) {
                    return false;
                }
                continue;
            }
            if (next == '{' || next == '[') {
                closers.append(next == '{' ? '}' : ']');
            } else if (next == closers.charAt(closers.length() - 1)) {
                closers.setLength(closers.length() - 1);
            } else if (next < 0 || next == '}' || next == ']') {
                return false;
            }
            at++;
        } while (!closers.isEmpty());
        flaw = null;
        return true;
    }

    private void skipObject(int depth) {
        int outer = keys.open();
        for (boolean more = enter('}'); more; more = hasNext('}')) {
            key();
            if (!keys.add(text)) {
                flagRepeatedKey();
            }
            skip(depth + 1);
        }
        keys.close(outer);
    }

    private void skipWithoutRecursion() {
        int depth = 0;
        do {
            switch (peek()) {
                case '{', '[' -> {
                    depth++;
                    at++;
                }
                case '}', ']' -> {
                    depth--;
                    at++;
                }
                case ',', ':' -> at++;
                default -> skip(0);
            }
        } while (depth > 0);
    }

    /** The first quote, backslash, control character or byte outside ASCII, looking at eight bytes at a time. */
    static int nextSpecial(byte[] array, int from, int end) {
        for (int next = from; next < end; next += Long.BYTES) {
            long found = specials(Words.at(array, next));
            if (found != 0) {
                return Math.min(end, next + Words.first(found));
            }
        }
        return end;
    }

    /**
     * Marks the first such byte, and maybe later ones. Flipping one bit puts the quote just above the control characters,
     * and no byte outside ASCII gets through both subtractions without its high bit.
     */
    static long specials(long word) {
        return (((word ^ (ONES * 2)) - ONES * '!') | ((word ^ (ONES * '\\')) - ONES)) & Words.HIGH_BITS;
    }

    private void unusualString(int from, int firstSpecial) {
        at = firstSpecial;
        // A line break ends the search: in JSON Lines, a line that is cut short must not swallow the next.
        while (at < end && array[at] != '"' && array[at] != '\n') {
            at += array[at] == '\\' && at + 1 < end && array[at + 1] != '\n' ? 2 : 1;
        }
        if (at == end || array[at] != '"') {
            throw broken("a closing quote");
        }
        text.set(array, from, at++ - from);
        flag(Escapes.resolve(text));
    }

    private boolean take(char expected) {
        boolean found = peek() == expected;
        at += found ? 1 : 0;
        return found;
    }

    private String upcoming() {
        text.set(array, at, Math.min(end - at, 16));
        return text.quoted();
    }

    Broken broken(String expected) {
        return new Broken(
                at == end
                        ? "not valid JSON: it ends early"
                        : "not valid JSON: expected " + expected + " at byte " + (at - start + 1) + ", but found "
                                + upcoming());
    }
}

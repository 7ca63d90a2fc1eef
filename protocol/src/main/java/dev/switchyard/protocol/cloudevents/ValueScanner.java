package dev.switchyard.protocol.cloudevents;

import static dev.switchyard.protocol.Decoder.fixedAt;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Words;

/**
 * Passes over JSON that is plainly valid, a word at a time. It gives up on anything else,
 * and {@link JsonScanner} then says what is wrong, if anything.
 *
 * <p>Each method takes a position and returns the next. To give up is to return a position past the limit, from which none
 * comes back, so a caller needs to check only once for each member.
 */
class ValueScanner {
    /** It reads only JSON whose array goes on for this many bytes, which is more than a member can run past the limit. */
    static final int SLACK = 128;

    static final long DATA = word("data");
    static final long VALUE = word("value");

    private static final int MAX_UNUSUAL_KEY_BYTES = 1024;
    private static final long LOWER_CASE = Words.ONES * 0x20;
    private static final long DATA_BASE64 = word("data_bas");
    private static final long SPECVERSION = word("specvers");
    static final long ODD = 0x9E3779B97F4A7C15L;

    byte[] json = Bytes.EMPTY.array();
    int limit;

    /** The first eight bytes of the last key, with zeros after a shorter one. */
    long keyHead;

    int keyLength;

    /** Set by any key that has an escape. */
    boolean hasEscapedKey;

    int openKeys;

    private final long[] keyHashes;

    /** A bit for each hash so far, which spares most keys the search for their like. */
    private long keyBits;

    private final Encoder resolvedKey = new Encoder();

    /** @param mostKeys in all the objects that are open at once */
    ValueScanner(int mostKeys) {
        keyHashes = new long[mostKeys];
    }

    static long word(String text) {
        return Words.at(Text.of(text).array, 0);
    }

    final void begin(byte[] array, int end) {
        if (json != array) { // Storing a reference costs a write barrier.
            json = array;
        }
        limit = Math.min(end, array.length - SLACK);
        openKeys = 0;
        keyBits = 0;
        hasEscapedKey = false;
    }

    /** So that a scanner that is kept does not keep a body. */
    final void release() {
        json = Bytes.EMPTY.array();
    }

    final int giveUp() {
        return limit + 1;
    }

    /** Whether the last key is {@code value}, in any case. */
    final boolean keyIsValue() {
        return keyLength == 5 && (keyHead | LOWER_CASE) == (VALUE | LOWER_CASE);
    }

    /** Whether it may be {@code data} or {@code data_base64}, in any case. */
    final boolean keyMayBeData() {
        long head = keyHead | LOWER_CASE;
        return head == (DATA | LOWER_CASE) || head == (DATA_BASE64 | LOWER_CASE);
    }

    /** Data that is itself a CloudEvent has such a key. */
    final boolean keySuggestsEvent() {
        return keyHead == SPECVERSION || keyMayBeData();
    }

    final int skipSpace(int from) {
        return json[from] > ' ' ? from : spaceEnd(from);
    }

    private int spaceEnd(int from) {
        if (json[from] == ' ' && json[from + 1] > ' ') {
            return from + 1;
        }
        int at = from;
        while (at < limit && Text.isSpace(json[at])) {
            at++;
        }
        return at;
    }

    /** From just after a key to its value. */
    final int colon(int from) {
        int at = json[from] == ':' ? from : spaceEnd(from);
        return json[at] == ':' ? skipSpace(at + 1) : giveUp();
    }

    /** The first quote, backslash, control character or byte outside ASCII. */
    final int plainEnd(int from) {
        int length = plainBytes(json, from);
        return length < 2 * Long.BYTES ? from + length : longPlainEnd(from + length);
    }

    private int longPlainEnd(int from) {
        int at = from;
        int length = 2 * Long.BYTES;
        for (; length == 2 * Long.BYTES && at < limit; at += length) {
            length = plainBytes(json, at);
        }
        return at;
    }

    /** Up to 16. Whether a name ends in the first word is a toss-up, so it does not branch on that. */
    private static int plainBytes(byte[] text, int from) {
        int first = Long.numberOfTrailingZeros(JsonScanner.specials(fixedAt(text, from)));
        int second = Long.numberOfTrailingZeros(JsonScanner.specials(fixedAt(text, from + Long.BYTES)));
        return (first + (second & -(first >>> 6))) >>> 3;
    }

    /** From a character in a string that is not plain, to the closing quote. */
    final int unusualEnd(int from) {
        int quote = Escapes.closingQuote(json, from, limit);
        return quote < 0 ? giveUp() : quote;
    }

    /**
     * From a key's opening quote to its value. It gives up on a key that its object may have already.
     *
     * @param firstKey what {@link #openKeys} was when the object began
     */
    final int key(int from, int firstKey) {
        long word = fixedAt(json, from + 1);
        int length = Words.first(JsonScanner.specials(word));
        if (json[from] != '"' || json[from + 1 + length] != '"') {
            return longerKey(from, firstKey);
        }
        keyLength = length;
        keyHead = word & Words.firstBytes(length);
        return addKey(keyHead * ODD + length, firstKey) ? colon(from + length + 2) : giveUp();
    }

    private int longerKey(int from, int firstKey) {
        int end = plainEnd(from + 1);
        if (json[from] != '"' || end >= limit) {
            return giveUp();
        }
        if (json[end] != '"') {
            return unusualKey(from + 1, unusualEnd(end), firstKey);
        }
        return addKey(readKey(json, from + 1, end - from - 1), firstKey) ? colon(end + 1) : giveUp();
    }

    private int unusualKey(int from, int end, int firstKey) {
        if (end > limit || end - from > MAX_UNUSUAL_KEY_BYTES) {
            return giveUp();
        }
        resolvedKey.truncate(0);
        Escapes.appendResolved(json, from, end, resolvedKey);
        hasEscapedKey |= resolvedKey.size() < end - from;
        return addKey(readKey(resolvedKey.extend(0), 0, resolvedKey.size()), firstKey) ? colon(end + 1) : giveUp();
    }

    /** Returns its hash. */
    private long readKey(byte[] text, int from, int length) {
        keyLength = length;
        keyHead = fixedAt(text, from) & Words.mask(length);
        return hashOf(text, from, length);
    }

    static long hashOf(byte[] text, int from, int length) {
        return length <= Long.BYTES
                ? (fixedAt(text, from) & Words.firstBytes(length)) * ODD + length
                : hashOfLong(text, from, length);
    }

    private boolean addKey(long hash, int firstKey) {
        long bit = 1L << (hash >>> 58);
        if (openKeys >= keyHashes.length || ((keyBits & bit) != 0 && has(hash, firstKey))) {
            return false;
        }
        keyBits |= bit;
        keyHashes[openKeys++] = hash;
        return true;
    }

    private static long hashOfLong(byte[] text, int from, int length) {
        long hash = length;
        for (int done = 0; done + Long.BYTES < length; done += Long.BYTES) {
            hash = Long.rotateLeft((hash + fixedAt(text, from + done)) * ODD, Integer.SIZE);
        }
        return (hash + fixedAt(text, from + length - Long.BYTES)) * ODD;
    }

    private boolean has(long hash, int firstKey) {
        for (int i = firstKey; i < openKeys; i++) {
            if (keyHashes[i] == hash) {
                return true;
            }
        }
        return false;
    }

    /** Passes over any value. */
    final int value(int from, int depth) {
        byte first = json[from];
        return first == '"' ? string(from) : first == '{' || first == '[' ? container(from, depth) : literal(from);
    }

    final int string(int quote) {
        int end = plainEnd(quote + 1);
        return (json[end] == '"' ? end : unusualEnd(end)) + 1;
    }

    final int literal(int from) {
        int end = from >= limit
                ? -1
                : json[from] <= '9' ? Literals.numberEnd(json, from, limit) : Literals.wordEnd(json, from, limit);
        return end < 0 ? giveUp() : end;
    }

    private int container(int from, int depth) {
        boolean isObject = json[from] == '{';
        char closer = isObject ? '}' : ']';
        int firstKey = openKeys;

        int at = skipSpace(from + 1);
        for (boolean more = json[at] != closer; more; ) {
            int valueFrom = isObject ? key(at, firstKey) : at;
            if (valueFrom >= limit || depth > JsonScanner.MAX_DEPTH) {
                return giveUp();
            }

            at = skipSpace(value(valueFrom, depth + 1));
            more = json[at] == ',';
            at = more ? skipSpace(at + 1) : at;
        }
        openKeys = firstKey;

        return at < limit && json[at] == closer && depth <= JsonScanner.MAX_DEPTH ? at + 1 : giveUp();
    }
}

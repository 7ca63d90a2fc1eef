package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Words;
import java.util.Arrays;

/**
 * Gathers the values at one place in a {@link Shape}. Each is a kind and a number, from which its spelling can be made again.
 *
 * <pre>
 * prefix   bytes that every text starts with
 * hex      a boolean: whether the texts are packed as {@link Nibbles}
 * texts    bytes of the texts, without that prefix, and a STRING also without its quotes
 * kinds    numbers: WORD, STRING, JSON, or DECIMAL plus a scale
 * numbers  the number of a common word; the whole length of a text; or a decimal's digits
 * </pre>
 */
final class FieldWriter {
    static final int WORD = 0;
    static final int STRING = 1;
    static final int JSON = 2;
    static final int DECIMAL = 3;

    /** A field with more values than this is no list of choices, and looking its values up would seldom pay. */
    private static final int MAX_NEW_WORDS = 512;

    private static final int MAX_DECIMAL_BYTES = 17;
    /** About what a kind and a number take. */
    private static final int NUMBER_BYTES = 2;

    /** What they can take beyond that: one wide number widens its whole column. */
    static final int WIDENING_BYTES = 1 + Long.BYTES - NUMBER_BYTES;

    private NumberColumn kinds = new NumberColumn();
    private NumberColumn numbers = new NumberColumn();
    private Encoder texts = new Encoder(0);
    private boolean hasText;
    private int prefixLength;
    private int newWords;

    static boolean isText(long kind) {
        return kind == STRING || kind == JSON;
    }

    /** Room for the kinds and numbers of a batch, which all fields share. */
    record Values(long[] kinds, long[] numbers) {
        Values(int capacity) {
            this(new long[capacity], new long[capacity]);
        }

        private void set(int row, long kind, long number) {
            kinds[row] = kind;
            numbers[row] = number;
        }
    }

    /** Adds one field of some of a batch's events, and returns about how many bytes that takes. */
    int addAll(RestBatch batch, int field, int[] events, int count, CommonWords words, Values found) {
        byte[] json = batch.json;
        int[] starts = batch.valueStarts(field);
        int[] ends = batch.valueEnds(field);
        int textBytes = texts.size();
        for (int row = 0; row < count; row++) {
            int from = starts[events[row]];
            int end = ends[events[row]];
            byte first = json[from];
            if (!(first >= '-' && first <= '9' && readDecimal(json, from, end, found, row))
                    && !(newWords < MAX_NEW_WORDS && readWord(json, from, end, words, found, row))) {
                int quote = first == '"' ? 1 : 0;
                int length = end - from - 2 * quote;
                keepText(json, from + quote, length);
                found.set(row, quote == 1 ? STRING : JSON, length);
            }
        }
        kinds.addAll(found.kinds, count);
        numbers.addAll(found.numbers, count);
        return NUMBER_BYTES * count + texts.size() - textBytes;
    }

    /** Adds one value as text, and returns about how many bytes that takes. */
    int addJson(byte[] json, int from, int length) {
        keepText(json, from, length);
        kinds.add(JSON);
        numbers.add(length);
        return NUMBER_BYTES + length;
    }

    private boolean readWord(byte[] json, int from, int end, CommonWords words, Values into, int row) {
        if (end - from > CommonWords.MAX_WORD_BYTES) {
            return false;
        }
        int known = words.size();
        int word = words.number(json, from, end - from);
        newWords += words.size() - known;
        into.set(row, WORD, word);
        return word != CommonWords.ABSENT;
    }

    /** Takes only a number that is spelled as its digits and scale would be. */
    private static boolean readDecimal(byte[] json, int from, int end, Values into, int row) {
        long word = Words.at(json, from);
        int length = end - from;
        if (length <= Words.leadingDigits(word) && (json[from] != '0' || length == 1)) {
            into.set(row, DECIMAL, Words.number(word, length));
            return true;
        }
        return length <= MAX_DECIMAL_BYTES && readLongDecimal(json, from, end, into, row);
    }

    private static boolean readLongDecimal(byte[] json, int from, int end, Values into, int row) {
        int start = json[from] == '-' ? from + 1 : from;
        int point = end;
        long digits = 0;
        for (int at = start; at < end; at++) {
            if (json[at] >= '0' && json[at] <= '9') {
                digits = digits * 10 + json[at] - '0';
            } else if (json[at] == '.' && point == end && at < end - 1) {
                point = at;
            } else {
                return false;
            }
        }
        if (point == start || (json[start] == '0' && point > start + 1) || (start > from && digits == 0)) {
            return false;
        }
        into.set(row, DECIMAL + Math.max(0L, end - point - 1L), start > from ? -digits : digits);
        return true;
    }

    private void keepText(byte[] json, int from, int length) {
        if (!hasText) {
            hasText = true;
            prefixLength = length;
        } else if (length < prefixLength || !Words.same(json, from, texts.array(), 0, prefixLength)) {
            prefixLength = Arrays.mismatch(json, from, from + length, texts.array(), 0, prefixLength);
        }
        texts.putWords(json, from, length);
    }

    /** Empties the field. */
    void writeTo(Encoder out, Encoder scratch) {
        out.putBytes(texts.array(), 0, prefixLength);
        Bytes tails = prefixLength == 0 ? texts.bytes() : withoutPrefix(scratch);
        int start = out.size();
        if (!Nibbles.pack(tails, out.putBoolean(true).putVarint(Nibbles.bytesFor(tails.length())))) {
            out.truncate(start);
            out.putBoolean(false).putBytes(tails);
        }
        kinds.writeTo(out);
        numbers.writeTo(out);
        texts.truncate(0);
        hasText = false;
        prefixLength = 0;
    }

    private Bytes withoutPrefix(Encoder out) {
        out.truncate(0);
        int from = 0;
        for (int row = 0; row < kinds.size(); row++) {
            if (isText(kinds.get(row))) {
                int length = (int) numbers.get(row);
                out.putWords(texts.array(), from + prefixLength, length - prefixLength);
                from += length;
            }
        }
        return out.bytes();
    }

    /** Lets go of the buffers of an empty field. */
    void shrink() {
        kinds = new NumberColumn();
        numbers = new NumberColumn();
        texts = new Encoder(0);
    }
}

package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Words;
import java.util.Arrays;
import java.util.BitSet;

/** Stores the values that follow one lead, and learns from them which {@link Piece}s are worth defining. */
final class ValueWriter {
    /** In the place of a position, if a value needs a piece for which there is no room. */
    static final int NO_PIECE = -1;

    /** A field with more values than this is no list of choices. */
    private static final int MAX_WORDS = 512;

    /** An event's head is as long, so these bytes can always be read. */
    private static final int QUICK_LEAD_BYTES = 3 * Long.BYTES;

    /** Values as short as this are seldom unique. */
    private static final int SHORT_WORD_BYTES = "false".length();

    private static final int SIGHTING_BITS = 4096;
    private static final int MAX_PATTERNS = 8;
    private static final int MAX_GUESSES = 32;
    private static final int MAX_PREFIX_BYTES = 128;
    private static final int MAX_DECIMAL_BYTES = 17;

    /** That of the lead which followed this one last. */
    ValueWriter next = this;

    private final Bytes lead;

    /** The last three words of the lead, in which what comes before a shorter one is masked out. */
    private final long[] leadWords = new long[6];

    private final NewPieces pieces;
    private final UsualPieces usual;

    private final TextTable words = new TextTable();

    /** A value becomes a word when it is met again, so that unique ones take none of the short numbers. */
    private final BitSet sighted = new BitSet();

    /** Once misses outnumber hits by so many, values are no longer looked up. */
    private int wordCredit = 2 * MAX_WORDS;

    private final HexPattern[] patterns = new HexPattern[MAX_PATTERNS];
    private final int[] patternPieces = new int[MAX_PATTERNS];
    private int patternCount;
    private int guesses;

    /** By scale. */
    private final int[] decimalPieces = new int[MAX_DECIMAL_BYTES];

    /** What all other strings have begun with. */
    private Bytes prefix = Bytes.EMPTY;

    private int stringPiece;
    private int jsonPiece;

    ValueWriter(Bytes lead, NewPieces pieces, UsualPieces usual) {
        this.lead = lead;
        this.usual = usual;
        this.pieces = pieces;
        for (int back = 0; back < Math.min(lead.length(), QUICK_LEAD_BYTES); back++) {
            int shift = ~back * Byte.SIZE;
            leadWords[back / Long.BYTES] |= (lead.array()[lead.end() - 1 - back] & 0xFFL) << shift;
            leadWords[3 + back / Long.BYTES] |= 0xFFL << shift;
        }
    }

    /** Whether a value in an event has this lead. For a long lead it says no. */
    boolean leadsTo(byte[] json, int valueFrom, int leadLength) {
        long[] expected = leadWords;
        long difference = ((Decoder.fixedAt(json, valueFrom - Long.BYTES) ^ expected[0]) & expected[3])
                | ((Decoder.fixedAt(json, valueFrom - 2 * Long.BYTES) ^ expected[1]) & expected[4])
                | ((Decoder.fixedAt(json, valueFrom - 3 * Long.BYTES) ^ expected[2]) & expected[5]);
        return (difference | (leadLength ^ lead.length())) == 0 && leadLength <= QUICK_LEAD_BYTES;
    }

    /** Writes a valid JSON value as a piece's number and what follows that. Returns where those end, or {@link #NO_PIECE}. */
    int write(byte[] json, int from, int length, byte[] out, int at) {
        byte first = json[from];
        if (first >= '-' && first <= '9') {
            return writeNumber(json, from, length, out, at);
        }
        int word = wordCredit > 0 ? wordPiece(json, from, length) : NewPieces.NONE;
        if (word != NewPieces.NONE) {
            return Encoder.putVarintAt(out, at, word);
        }
        return first == '"' ? writeString(json, from + 1, length - 2, out, at) : writeJson(json, from, length, out, at);
    }

    private int wordPiece(byte[] json, int from, int length) {
        if (length > TextTable.MAX_TEXT_BYTES) {
            return NewPieces.NONE;
        }
        int known = words.find(json, from, length);
        if (known == TextTable.ABSENT) {
            return noteMissedWord(json, from, length);
        }
        wordCredit = Math.min(2 * MAX_WORDS, wordCredit + 1);
        return known;
    }

    private int noteMissedWord(byte[] json, int from, int length) {
        wordCredit--;
        int bit = words.hashOfMissed() % SIGHTING_BITS;
        int piece = (length <= SHORT_WORD_BYTES || sighted.get(bit)) && words.size() < MAX_WORDS
                ? pieces.define(Piece.WORD, lead, new Bytes(json, from, length))
                : NewPieces.NONE;
        sighted.set(bit);
        if (piece != NewPieces.NONE) {
            words.addMissed(json, from, length, piece);
        }
        return piece;
    }

    private int writeNumber(byte[] json, int from, int length, byte[] out, int at) {
        long word = Words.at(json, from);
        return length <= Words.leadingDigits(word)
                ? writeDecimal(Words.number(word, length), 0, out, at)
                : writeLongNumber(json, from, length, out, at);
    }

    /** A decimal must be spelled as its digits and scale would be. */
    private int writeLongNumber(byte[] json, int from, int length, byte[] out, int at) {
        int end = from + length;
        int start = json[from] == '-' ? from + 1 : from;
        int scale = 0;
        long digits = 0;
        boolean plain = length <= MAX_DECIMAL_BYTES;
        for (int next = start; plain && next < end; next++) {
            if (json[next] == '.') {
                scale = end - next - 1;
            } else {
                plain = json[next] <= '9'; // Not an exponent.
                digits = digits * 10 + json[next] - '0';
            }
        }
        return plain && (start == from || digits != 0)
                ? writeDecimal(start == from ? digits : -digits, scale, out, at)
                : writeJson(json, from, length, out, at);
    }

    private int writeDecimal(long digits, int scale, byte[] out, int at) {
        if (decimalPieces[scale] == NewPieces.NONE) {
            decimalPieces[scale] = pieces.define(Piece.DECIMAL, lead, Bytes.of(new byte[] {(byte) scale}));
        }
        int piece = decimalPieces[scale];
        usual.used(piece);
        return piece == NewPieces.NONE ? NO_PIECE : Encoder.putSignedAt(out, usual.putNumber(piece, out, at), digits);
    }

    /** Takes the string's inside. */
    private int writeString(byte[] json, int from, int length, byte[] out, int at) {
        for (int i = 0; i < patternCount || addPattern(json, from, length); i++) {
            int digitsAt = usual.putNumber(patternPieces[i], out, at);
            if (patterns[i].pack(json, from, length, out, digitsAt)) {
                usual.used(patternPieces[i]);
                return digitsAt + patterns[i].packedBytes;
            }
        }
        if (stringPiece == NewPieces.NONE
                || length < prefix.length()
                || !Words.same(json, from, prefix.array(), 0, prefix.length())) {
            choosePrefix(json, from, length);
        }
        return writeText(stringPiece, json, from + prefix.length(), length - prefix.length(), out, at);
    }

    private boolean addPattern(byte[] json, int from, int length) {
        if (patternCount == MAX_PATTERNS || guesses == MAX_GUESSES) {
            return false;
        }
        guesses++;
        HexPattern pattern = HexPattern.guess(json, from, length);
        int piece = pattern == null ? NewPieces.NONE : pieces.define(Piece.HEX, lead, Bytes.of(pattern.text));
        if (pattern == null || piece == NewPieces.NONE) {
            return false;
        }
        patternPieces[patternCount] = piece;
        patterns[patternCount++] = pattern;
        return true;
    }

    private void choosePrefix(byte[] json, int from, int length) {
        int shared = stringPiece == NewPieces.NONE
                ? Math.min(length, MAX_PREFIX_BYTES)
                : Arrays.mismatch(json, from, from + length, prefix.array(), 0, prefix.length());
        prefix = new Bytes(Arrays.copyOfRange(json, from, from + shared + Long.BYTES), 0, shared);
        stringPiece = pieces.define(Piece.STRING, lead, prefix);
    }

    private int writeJson(byte[] json, int from, int length, byte[] out, int at) {
        if (jsonPiece == NewPieces.NONE) {
            jsonPiece = pieces.define(Piece.JSON, lead, Bytes.EMPTY);
        }
        return writeText(jsonPiece, json, from, length, out, at);
    }

    private static int writeText(int piece, byte[] json, int from, int length, byte[] out, int at) {
        int textAt = Encoder.putVarintAt(out, Encoder.putVarintAt(out, at, piece), length);
        Words.copy(json, from, out, textAt, length);
        return piece == NewPieces.NONE ? NO_PIECE : textAt + length;
    }
}

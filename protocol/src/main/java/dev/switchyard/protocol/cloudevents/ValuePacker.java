package dev.switchyard.protocol.cloudevents;

import static dev.switchyard.protocol.PackedRest.HEAD_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.HexPattern;
import dev.switchyard.protocol.PackedRest;
import dev.switchyard.protocol.Piece;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Words;
import java.util.Arrays;
import java.util.BitSet;

/** Packs the values that follow one lead, and learns from them which {@link Piece}s are worth defining. */
final class ValuePacker {
    /** In the place of a position, if a value needs a piece for which there is no room. */
    static final int NO_PIECE = -1;

    /** A field with more values than this is no list of choices. */
    private static final int MAX_WORDS = 512;

    /** Values as short as this are seldom unique. */
    private static final int SHORT_WORD_BYTES = "false".length();

    /** A table that misses more often is large, and its words travel with every run. */
    private static final int HITS_PER_MISS = 8;

    /** A word is missed twice before it is known. */
    private static final int FULL_CREDIT = 2 * MAX_WORDS * HITS_PER_MISS;

    private static final int SIGHTING_BITS = 16_384;
    private static final int MAX_PATTERNS = 8;
    private static final int MAX_GUESSES = 32;
    private static final int MAX_PREFIX_BYTES = 128;
    private static final int MAX_DECIMAL_BYTES = 17;

    final int leadBytes;
    private final Bytes lead;

    private final PieceTable pieces;

    private final TextTable words = new TextTable();

    /** A value becomes a word when it is met again, so that unique ones take none of the short numbers. */
    private final BitSet sighted = new BitSet();

    /** Once this is used up, values are no longer looked up. */
    private int wordCredit = FULL_CREDIT;

    private final HexPattern[] patterns = new HexPattern[MAX_PATTERNS];
    private final int[] patternPieces = new int[MAX_PATTERNS];
    private int patternCount;
    private int guesses;

    /** That of the first pattern, if all that fits it is a valid string. Other digits could make an escape invalid. */
    private int plainPatternPiece;

    /** By scale. */
    private final int[] decimalPieces = new int[MAX_DECIMAL_BYTES];

    private int lastScale;

    /** What all other strings have begun with. */
    private Bytes prefix = Bytes.EMPTY;

    private int stringPiece;
    private int jsonPiece;

    ValuePacker(Bytes lead, PieceTable pieces) {
        this.lead = lead;
        leadBytes = lead.length();
        this.pieces = pieces;
    }

    /** Writes a valid JSON value as a {@link PackedRest} has it. Returns where that ends, or {@link #NO_PIECE}. */
    int write(byte[] json, int from, int length, byte[] out, int at) {
        byte first = json[from];
        if (first >= '-' && first <= '9') {
            return writeNumber(json, from, length, out, at);
        }
        int word = wordCredit > 0 ? wordPiece(json, from, length) : PieceTable.NONE;
        if (word != PieceTable.NONE) {
            return end(word, out, at, at + HEAD_BYTES);
        }
        return first == '"' ? writeString(json, from + 1, length - 2, out, at) : writeJson(json, from, length, out, at);
    }

    private static int end(int piece, byte[] out, int at, int end) {
        PackedRest.putHead(out, at, piece, end - at - HEAD_BYTES);
        return piece == PieceTable.NONE ? NO_PIECE : end;
    }

    /** Has a step expect more values like the one that has just got this piece. */
    void teach(Layouts.Step step, int piece, boolean isString) {
        step.piece = piece;
        step.expected = isString && wordCredit > 0 ? Layouts.WORD : Layouts.PACKED;
        if (step.expected == Layouts.PACKED && piece == plainPatternPiece) {
            step.expected = Layouts.HEX;
            step.pattern = patterns[0];
        } else if (!isString && piece == decimalPieces[lastScale]) {
            step.expected = Layouts.DECIMAL;
            step.scale = lastScale;
        }
    }

    /** {@link PieceTable#NONE} unless the text is a word already. */
    int knownWord(byte[] json, int from, int length) {
        int known = canBeWord(from, length) ? words.find(json, from, length) : TextTable.ABSENT;
        if (known == TextTable.ABSENT) {
            return PieceTable.NONE;
        }
        wordCredit = Math.min(FULL_CREDIT, wordCredit + 1);
        return known;
    }

    private static boolean canBeWord(int from, int length) {
        return length <= TextTable.MAX_TEXT_BYTES && from + length >= Long.BYTES;
    }

    private int wordPiece(byte[] json, int from, int length) {
        int known = knownWord(json, from, length);
        return known != PieceTable.NONE || !canBeWord(from, length) ? known : noteMissedWord(json, from, length);
    }

    private int noteMissedWord(byte[] json, int from, int length) {
        wordCredit -= HITS_PER_MISS;
        int bit = words.hashOfMissed() % SIGHTING_BITS;
        int piece = (length <= SHORT_WORD_BYTES || sighted.get(bit)) && words.size() < MAX_WORDS
                ? pieces.number(Piece.WORD, lead, new Bytes(json, from, length))
                : PieceTable.NONE;
        sighted.set(bit);
        if (piece != PieceTable.NONE) {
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
        if (decimalPieces[scale] == PieceTable.NONE) {
            decimalPieces[scale] = pieces.number(Piece.DECIMAL, lead, Bytes.of(new byte[] {(byte) scale}));
        }
        lastScale = scale;
        return end(decimalPieces[scale], out, at, Encoder.putSignedAt(out, at + HEAD_BYTES, digits));
    }

    /** Takes the string's inside. */
    private int writeString(byte[] json, int from, int length, byte[] out, int at) {
        for (int i = 0; i < patternCount || addPattern(json, from, length); i++) {
            if (patterns[i].pack(json, from, length, out, at + HEAD_BYTES)) {
                return end(patternPieces[i], out, at, at + HEAD_BYTES + patterns[i].packedBytes);
            }
        }
        if (stringPiece == PieceTable.NONE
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
        int piece = pattern == null ? PieceTable.NONE : pieces.number(Piece.HEX, lead, Bytes.of(pattern.text));
        if (pattern == null || piece == PieceTable.NONE) {
            return false;
        }
        if (patternCount == 0 && new String(pattern.text, ISO_8859_1).indexOf('\\') < 0) {
            plainPatternPiece = piece;
        }
        patternPieces[patternCount] = piece;
        patterns[patternCount++] = pattern;
        return true;
    }

    private void choosePrefix(byte[] json, int from, int length) {
        int shared = stringPiece == PieceTable.NONE
                ? Math.min(length, MAX_PREFIX_BYTES)
                : Arrays.mismatch(json, from, from + length, prefix.array(), 0, prefix.length());
        prefix = new Bytes(Arrays.copyOfRange(json, from, from + shared + Long.BYTES), 0, shared);
        stringPiece = pieces.number(Piece.STRING, lead, prefix);
    }

    private int writeJson(byte[] json, int from, int length, byte[] out, int at) {
        if (jsonPiece == PieceTable.NONE) {
            jsonPiece = pieces.number(Piece.JSON, lead, Bytes.EMPTY);
        }
        return writeText(jsonPiece, json, from, length, out, at);
    }

    private static int writeText(int piece, byte[] json, int from, int length, byte[] out, int at) {
        int textAt = Encoder.putVarintAt(out, at + HEAD_BYTES, length);
        Words.copy(json, from, out, textAt, length);
        return end(piece, out, at, textAt + length);
    }
}

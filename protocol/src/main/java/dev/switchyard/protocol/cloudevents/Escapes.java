package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Words;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** For a JSON string that is not plain ASCII. It is strict, or two names could get one spelling. */
final class Escapes {
    private static final String LETTERS = "\"\\/bfnrt";
    private static final String MEANINGS = "\"\\/\b\f\n\r\t";
    private static final int HEX_DIGITS = 4;
    private static final int UNIT_BYTES = 2 + HEX_DIGITS;
    private static final int[] LEAST_BY_LENGTH = {0, 0, 0x80, 0x800, 0x10000};

    private Escapes() {}

    /** Replaces what stood between the quotes with what it means, or returns why that cannot be done. */
    static @Nullable String resolve(Text text) {
        CharBuffer chars;
        try {
            chars = UTF_8.newDecoder().decode(ByteBuffer.wrap(text.array, text.offset, text.length));
        } catch (CharacterCodingException e) {
            return "the string " + text.quoted() + " is not valid UTF-8";
        }
        CharBuffer meant = CharBuffer.allocate(chars.length());
        while (chars.hasRemaining()) {
            char next = chars.get();
            int unit = next == '\\' ? escaped(chars) : next < ' ' ? -1 : next;
            if (unit < 0) {
                return "the string " + text.quoted()
                        + (next < ' '
                                ? " has a control character that is not escaped"
                                : " has a backslash that begins no escape");
            }
            meant.put((char) unit);
        }
        try {
            ByteBuffer utf8 = UTF_8.newEncoder().encode(meant.flip());
            text.set(utf8.array(), utf8.arrayOffset(), utf8.limit());
            return null;
        } catch (CharacterCodingException e) {
            return "the string " + text.quoted() + " has a lone surrogate, which is not a character";
        }
    }

    /** Where the closing quote of a valid string is, from any place between its characters; or -1. It allocates nothing. */
    static int closingQuote(byte[] array, int from, int end) {
        int at = JsonScanner.nextSpecial(array, from, end);
        while (at < end && array[at] != '"') {
            int length = array[at] == '\\' ? escapeLength(array, at, end) : characterLength(array, at, end);
            if (length == 0) {
                return -1;
            }
            at = JsonScanner.nextSpecial(array, at + length, end);
        }
        return at < end ? at : -1;
    }

    /** Appends what the inside of a string means, which {@link #closingQuote} has found valid. */
    static void appendResolved(byte[] array, int from, int end, Encoder out) {
        int at = from;
        while (at < end) {
            long word = Words.at(array, at);
            int plain = Math.min(end - at, Words.first(Words.mark(word, '\\')));
            if (plain > 0) {
                out.putFixed(word).truncate(out.size() - Long.BYTES + plain);
                at += plain;
                continue;
            }
            int length = escapeLength(array, at, end);
            int unit = length < UNIT_BYTES ? MEANINGS.charAt(LETTERS.indexOf(array[at + 1])) : unitAt(array, at, end);
            appendCharacter(
                    length > UNIT_BYTES
                            ? Character.toCodePoint((char) unit, (char) unitAt(array, at + UNIT_BYTES, end))
                            : unit,
                    out);
            at += length;
        }
    }

    private static void appendCharacter(int point, Encoder out) {
        int length = 1;
        while (length < 4 && point >= LEAST_BY_LENGTH[length + 1]) {
            length++;
        }
        out.putByte(length == 1 ? point : (0xF00 >> length) | (point >> (6 * (length - 1))));
        for (int left = length - 2; left >= 0; left--) {
            out.putByte(0x80 | ((point >> (6 * left)) & 0x3F));
        }
    }

    private static int escapeLength(byte[] array, int at, int end) {
        int unit = unitAt(array, at, end);
        if (unit < 0) {
            return at + 1 < end && LETTERS.indexOf(array[at + 1]) >= 0 ? 2 : 0;
        }
        if (!Character.isSurrogate((char) unit)) {
            return UNIT_BYTES;
        }
        boolean paired = Character.isSurrogatePair((char) unit, (char) unitAt(array, at + UNIT_BYTES, end));
        return paired ? 2 * UNIT_BYTES : 0;
    }

    /** What the escape of four hex digits here means; or -1. */
    private static int unitAt(byte[] array, int at, int end) {
        if (end - at < UNIT_BYTES || array[at] != '\\' || array[at + 1] != 'u') {
            return -1;
        }
        int unit = 0;
        for (int i = at + 2; i < at + UNIT_BYTES; i++) {
            if (!HexFormat.isHexDigit(array[i])) {
                return -1;
            }
            unit = unit * 16 + HexFormat.fromHexDigit(array[i]);
        }
        return unit;
    }

    /** Of a character outside ASCII in the shortest form of UTF-8; otherwise 0. */
    private static int characterLength(byte[] array, int at, int end) {
        int length = Integer.numberOfLeadingZeros(~array[at] << 24);
        if (length < 2 || length > 4 || length > end - at) {
            return 0;
        }
        int point = array[at] & (0x7F >> length);
        for (int i = at + 1; i < at + length; i++) {
            if ((array[i] & 0xC0) != 0x80) {
                return 0;
            }
            point = point << 6 | (array[i] & 0x3F);
        }
        boolean surrogate = point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE;
        return point >= LEAST_BY_LENGTH[length] && point <= Character.MAX_CODE_POINT && !surrogate ? length : 0;
    }

    private static int escaped(CharBuffer chars) {
        char letter = chars.get();
        if (letter != 'u') {
            int index = LETTERS.indexOf(letter);
            return index < 0 ? -1 : MEANINGS.charAt(index);
        }
        int unit = 0;
        for (int i = 0; i < HEX_DIGITS; i++) {
            char digit = chars.hasRemaining() ? chars.get() : ' ';
            if (!HexFormat.isHexDigit(digit)) {
                return -1;
            }
            unit = unit * 16 + HexFormat.fromHexDigit(digit);
        }
        return unit;
    }
}

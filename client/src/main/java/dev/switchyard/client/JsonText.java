package dev.switchyard.client;

import dev.switchyard.protocol.Bytes;
import java.util.Arrays;

/** A reusable buffer of JSON in UTF-8. A library's writer would make objects for each event. */
final class JsonText {
    private static final int MAX_DECIMAL_BYTES = 21;
    private static final int ESCAPE_BYTES = 6;

    private byte[] array = new byte[64];
    private int size;

    JsonText raw(char ascii) {
        reserve(1);
        array[size++] = (byte) ascii;
        return this;
    }

    JsonText raw(String ascii) {
        for (int i = 0; i < ascii.length(); i++) {
            raw(ascii.charAt(i));
        }
        return this;
    }

    JsonText raw(Bytes json) {
        reserve(json.length());
        System.arraycopy(json.array(), json.offset(), array, size, json.length());
        size += json.length();
        return this;
    }

    JsonText quoted(CharSequence text) {
        int length = text.length();
        reserve(length + 2);
        byte[] out = array;
        int start = size + 1;
        out[size] = '"';
        int plain = 0;
        for (; plain < length && isPlain(text.charAt(plain)); plain++) {
            out[start + plain] = (byte) text.charAt(plain);
        }
        size = start + plain;
        for (int i = plain; i < length; i++) {
            letter(text.charAt(i));
        }
        return raw('"');
    }

    private static boolean isPlain(char letter) {
        return letter >= ' ' && letter < 0x80 && letter != '"' && letter != '\\';
    }

    /** Surrogates are escaped one by one, so that the node can judge half of a pair as it does over HTTP. */
    private void letter(char letter) {
        reserve(ESCAPE_BYTES);
        if (letter == '"' || letter == '\\') {
            raw('\\').raw(letter);
        } else if (letter < ' ' || Character.isSurrogate(letter)) {
            raw("\\u");
            for (int shift = 12; shift >= 0; shift -= 4) {
                raw(Character.forDigit(letter >> shift & 0xF, 16));
            }
        } else if (letter < 0x80) {
            raw(letter);
        } else if (letter < 0x800) {
            array[size++] = (byte) (0xC0 | letter >> 6);
            array[size++] = (byte) (0x80 | (letter & 0x3F));
        } else {
            array[size++] = (byte) (0xE0 | letter >> 12);
            array[size++] = (byte) (0x80 | (letter >> 6 & 0x3F));
            array[size++] = (byte) (0x80 | (letter & 0x3F));
        }
    }

    /** The scale is 0 to 18. */
    JsonText decimal(long unscaled, int scale) {
        reserve(MAX_DECIMAL_BYTES);
        int end = size + MAX_DECIMAL_BYTES;
        int at = end;
        // Negative, because the least long has no positive twin.
        long left = unscaled < 0 ? unscaled : -unscaled;
        for (int digits = 1; left != 0 || digits <= scale + 1; digits++, left /= 10) {
            array[--at] = (byte) ('0' - left % 10);
            if (digits == scale) {
                array[--at] = '.';
            }
        }
        if (unscaled < 0) {
            array[--at] = '-';
        }
        System.arraycopy(array, at, array, size, end - at);
        size += end - at;
        return this;
    }

    byte[] array() {
        return array;
    }

    int size() {
        return size;
    }

    void truncate(int newSize) {
        size = newSize;
    }

    private void reserve(int more) {
        if (array.length - size < more) {
            array = Arrays.copyOf(array, Math.max(Math.addExact(size, more), 2 * array.length));
        }
    }
}

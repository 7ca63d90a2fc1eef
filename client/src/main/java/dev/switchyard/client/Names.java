package dev.switchyard.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import org.jspecify.annotations.Nullable;

/** Checks and encodes the four parts of an identity. */
final class Names {
    private Names() {}

    /** False also if it is empty or does not fit. */
    static boolean copyIfAscii(CharSequence name, byte[] into) {
        int length = name.length();
        if (length == 0 || length > into.length) {
            return false;
        }
        int all = 0;
        for (int i = 0; i < length; i++) {
            char letter = name.charAt(i);
            into[i] = (byte) letter;
            all |= letter;
        }
        return all < 0x80;
    }

    /** Throws {@link IllegalArgumentException} with a message for the user. */
    static Bytes encode(String what, @Nullable String name) {
        if (name == null || name.isEmpty()) {
            throw new IllegalArgumentException("the " + what + " is missing or empty");
        }
        byte[] bytes = name.getBytes(UTF_8);
        if (bytes.length > EventFormat.MAX_NAME_BYTES) {
            throw new IllegalArgumentException(
                    "the " + what + " has " + bytes.length + " bytes; the limit is " + EventFormat.MAX_NAME_BYTES);
        }
        // getBytes writes '?' for half a surrogate pair, which would merge two identities.
        if (hasSurrogate(name) && !UTF_8.newEncoder().canEncode(name)) {
            throw new IllegalArgumentException("the " + what + " has half of a surrogate pair");
        }
        return Bytes.of(bytes);
    }

    private static boolean hasSurrogate(String name) {
        for (int i = 0; i < name.length(); i++) {
            if (Character.isSurrogate(name.charAt(i))) {
                return true;
            }
        }
        return false;
    }
}

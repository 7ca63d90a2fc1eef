package dev.switchyard.job.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The texts that name a row. UTF-8 has no lone surrogates, so two names that held them would merge in silence. */
public final class Labels {
    private static final int MAX_BYTES = 1024;
    private static final int MAX_BYTES_PER_CHAR = 3;
    private static final int KEPT_CODE_POINTS = 200;
    /** Past this, spelling a number out would take long, or more memory than there is. */
    private static final int MAX_PLAIN_DIGITS = 200;

    private Labels() {}

    /** Returns a name that the job chose, or throws. */
    public static String name(String ofWhat, String name) {
        if (hasLoneSurrogate(name)) {
            throw new IllegalArgumentException(ofWhat + "'s name has half of a surrogate pair: " + start(name));
        }
        if (name.isEmpty() || isTooLong(name)) {
            throw new IllegalArgumentException(ofWhat + "'s name has 1 to " + MAX_BYTES + " bytes");
        }
        return name;
    }

    /** The text for something that a sender chose. It never throws, since no event may stop a job. */
    public static @Nullable String value(@Nullable Object value) {
        // Before the interfaces, since a test for one that fails takes a search.
        if (value instanceof String text) {
            return fitted(text);
        }
        if (value instanceof BigDecimal number) {
            return fitted(spell(number));
        }
        return value == null || value instanceof Map || value instanceof Collection ? null : fitted(value.toString());
    }

    private static String fitted(String text) {
        return isTooLong(text) || hasLoneSurrogate(text) ? start(text) + "…" + sha256(text) : text;
    }

    /** Equal numbers get the same text. */
    private static String spell(BigDecimal number) {
        BigDecimal least = withoutTrailingZeros(number);
        return least.precision() + Math.abs((long) least.scale()) <= MAX_PLAIN_DIGITS
                ? least.toPlainString()
                : least.toString();
    }

    /** The library divides once for each zero, which is too slow for a long number. */
    private static BigDecimal withoutTrailingZeros(BigDecimal number) {
        if ((long) number.scale() - number.precision() < Integer.MIN_VALUE) {
            return number;
        }
        if (number.precision() <= MAX_PLAIN_DIGITS) {
            return number.stripTrailingZeros();
        }
        String digits = number.unscaledValue().abs().toString();
        int kept = digits.length();
        while (digits.charAt(kept - 1) == '0') {
            kept--;
        }
        return number.round(new MathContext(kept));
    }

    private static boolean isTooLong(String text) {
        return text.length() > MAX_BYTES / MAX_BYTES_PER_CHAR && text.getBytes(UTF_8).length > MAX_BYTES;
    }

    private static boolean hasLoneSurrogate(String text) {
        for (int at = 0; at < text.length(); at++) {
            if (Character.isSurrogate(text.charAt(at))) {
                return text.codePoints().anyMatch(Labels::isSurrogate);
            }
        }
        return false;
    }

    private static boolean isSurrogate(int point) {
        return point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE;
    }

    private static String start(String text) {
        StringBuilder kept = new StringBuilder();
        text.codePoints()
                .limit(KEPT_CODE_POINTS)
                .forEach(point -> kept.appendCodePoint(isSurrogate(point) ? '?' : point));
        return kept.toString();
    }

    /** Of the text's UTF-16, which loses nothing. */
    private static String sha256(String text) {
        ByteBuffer chars = ByteBuffer.allocate(Character.BYTES * text.length());
        chars.asCharBuffer().put(text);
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(chars.array()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM has SHA-256", e);
        }
    }
}

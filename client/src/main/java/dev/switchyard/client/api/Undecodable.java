package dev.switchyard.client.api;

import java.util.Objects;

/**
 * An event that its sender could not decode, for {@code POST /v1/refused-events}. Both texts are cut short.
 *
 * @param text what the sender read
 */
public record Undecodable(String detail, String text) {
    public static final int MAX_IN_A_REPORT = 250;
    public static final int MAX_CHARS = 1024;
    /** JSON can take six bytes for a character. */
    public static final int MAX_REPORT_BYTES = MAX_IN_A_REPORT * (2 * 6 * MAX_CHARS + 64);

    public Undecodable {
        detail = cut(Objects.requireNonNull(detail, "detail"));
        text = cut(Objects.requireNonNull(text, "text"));
    }

    private static String cut(String whole) {
        if (whole.length() <= MAX_CHARS) {
            return whole;
        }
        return whole.substring(0, Character.isLowSurrogate(whole.charAt(MAX_CHARS)) ? MAX_CHARS - 1 : MAX_CHARS);
    }
}

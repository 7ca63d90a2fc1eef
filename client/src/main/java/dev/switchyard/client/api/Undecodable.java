package dev.switchyard.client.api;

import dev.switchyard.protocol.EventFormat;
import java.util.Objects;

/**
 * An event that its sender could not decode, for {@code POST /v1/refused-events}. Both texts are cut short.
 *
 * @param text what the sender read
 */
public record Undecodable(String detail, String text) {
    public static final int MAX_IN_A_REPORT = 250;
    /** As much as the cluster keeps of any invalid event, whose tenant and id may stand last. */
    public static final int MAX_CHARS = EventFormat.MAX_REST_BYTES;

    public static final int MAX_REPORT_BYTES = 3 << 20;

    private static final int MAX_DETAIL_CHARS = 1024;

    public Undecodable {
        detail = cut(Objects.requireNonNull(detail, "detail"), MAX_DETAIL_CHARS);
        text = cut(Objects.requireNonNull(text, "text"), MAX_CHARS);
    }

    /** The most that it takes in a report. JSON can take six bytes for a character. */
    public int mostBytes() {
        return 6 * (detail.length() + text.length()) + 64;
    }

    private static String cut(String whole, int most) {
        if (whole.length() <= most) {
            return whole;
        }
        return whole.substring(0, Character.isLowSurrogate(whole.charAt(most)) ? most - 1 : most);
    }
}

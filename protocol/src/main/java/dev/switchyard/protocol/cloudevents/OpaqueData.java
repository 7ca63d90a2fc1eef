package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Data that arrives as bytes, and may or may not be meant as JSON. */
final class OpaqueData {
    private static final Pattern QUOTED_KEY =
            Pattern.compile("\\s*+\\{\\s*+(\"[^\"\\p{Cntrl}]++\"|'[^'\\p{Cntrl}]++')\\s*+[:=]");
    /** A first key that is cut short, or any members between braces. Binary data can match by chance, so it must be text too. */
    private static final Pattern LOOSE_OBJECT =
            Pattern.compile("(?s)\\s*+\\{\\s*+([\"'][\\w .-]++[\"']?+|[^:=]++[:=].*})\\s*+");

    private static final Pattern CONTROL = Pattern.compile("[\\p{Cntrl}&&[^\\t\\r\\n]]");

    private OpaqueData() {}

    /** Bytes that are not UTF-8 decode to a mark that takes other bytes. Text in UTF-16 or UTF-32 has NULs. */
    static boolean isUtf8Text(Bytes content) {
        String text = text(content, UTF_8);
        return text.indexOf(0) < 0 && Arrays.equals(text.getBytes(UTF_8), content.copy());
    }

    /** For JSON, which begins with ASCII. */
    static boolean beginsAsUtf16(Bytes json) {
        if (json.length() < 2) {
            return false;
        }
        int first = json.array()[json.offset()] & 0xFF;
        return first >= 0xFE || (first == 0) != (json.array()[json.offset() + 1] == 0);
    }

    /** No blank may come first, since in a binary format that is the tag or the length of a field that holds JSON. */
    static boolean beginsAsObject(Bytes content) {
        String text = text(content, ISO_8859_1);
        return text.startsWith("{") && QUOTED_KEY.matcher(text).lookingAt();
    }

    /** Whether its sender meant it as a JSON object. One in 256 binary bodies starts with a brace by chance. */
    static boolean resemblesObject(Bytes content) {
        String text = text(content, ISO_8859_1);
        return QUOTED_KEY.matcher(text).lookingAt()
                || (LOOSE_OBJECT.matcher(text).matches()
                        && !CONTROL.matcher(text).find());
    }

    static boolean isObjectInUtf16(Bytes content) {
        return Stream.of(UTF_16, UTF_16LE)
                .anyMatch(charset -> QUOTED_KEY.matcher(text(content, charset)).lookingAt());
    }

    private static String text(Bytes content, Charset charset) {
        return new String(content.array(), content.offset(), content.length(), charset);
    }
}

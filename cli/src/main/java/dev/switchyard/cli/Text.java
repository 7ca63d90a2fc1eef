package dev.switchyard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Makes text safe for a terminal. Tenants, meters and error messages are written by strangers. */
public final class Text {
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private Text() {}

    /** Spells out control characters, line breaks and invisible marks as JSON would. */
    public static String line(String text) {
        return isPrintableAscii(text)
                ? text
                : UNPRINTABLE.matcher(text).replaceAll(found -> Matcher.quoteReplacement(spelled(found.group())));
    }

    /** The pattern takes microseconds for a line, and {@code events} prints millions. */
    private static boolean isPrintableAscii(String text) {
        int outside = 0;
        for (int i = 0; i < text.length(); i++) {
            outside |= (text.charAt(i) - ' ') | ('~' - text.charAt(i));
        }
        return outside >= 0;
    }

    /** Like {@link #line}, but keeps line feeds. */
    public static String lines(String text) {
        return Arrays.stream(text.split("\n", -1)).map(Text::line).collect(Collectors.joining("\n"));
    }

    /** On one line. */
    public static String json(Object value) {
        Bytes json = Json.encode(value);
        return line(new String(json.array(), json.offset(), json.length(), UTF_8));
    }

    /** Such as "1 node" or "4,096 buckets". */
    public static String count(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    private static String spelled(String character) {
        return character.chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining());
    }
}

package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Data that arrives as bytes, and may or may not be meant as JSON. */
final class OpaqueData {
    private static final Pattern CHARSET = Pattern.compile("(?i);\\s*+charset\\s*+=\\s*+\"?+([a-z0-9][\\w.:+-]*+)");
    private static final Pattern QUOTED_KEY =
            Pattern.compile("\\s*+\\{\\s*+(\"[^\"\\p{Cntrl}]++\"|'[^'\\p{Cntrl}]++')\\s*+[:=]");
    /** A first key that is cut short, or any members between braces. Binary data can match by chance, so it must be text too. */
    private static final Pattern LOOSE_OBJECT =
            Pattern.compile("(?s)\\s*+\\{\\s*+([\"'][\\w .-]++[\"']?+|[^:=]++[:=].*})\\s*+");

    private static final Pattern CONTROL = Pattern.compile("[\\p{Cntrl}&&[^\\t\\r\\n]]");

    private OpaqueData() {}

    /** Null if it names none, or something that is no charset, such as {@code binary}. */
    static @Nullable Charset charsetOf(String contentType) {
        Matcher named = CHARSET.matcher(contentType);
        return named.find() && Charset.isSupported(named.group(1)) ? Charset.forName(named.group(1)) : null;
    }

    static Bytes toUtf8(byte[] content, @Nullable Charset charset) throws CharacterCodingException {
        // Some HTTP clients label any text as Latin-1, so the mark of UTF-8 is the better witness.
        boolean marked = Text.withoutByteOrderMark(Bytes.of(content)).length() < content.length;
        return charset == null || charset.equals(UTF_8) || marked
                ? Bytes.of(content)
                : Bytes.utf8(
                        charset.newDecoder().decode(ByteBuffer.wrap(content)).toString());
    }

    /** Whether its sender meant it as a JSON object. One in 256 binary bodies starts with a brace by chance. */
    static boolean resemblesObject(Bytes content) {
        String text = text(content, ISO_8859_1);
        return QUOTED_KEY.matcher(text).lookingAt()
                || (LOOSE_OBJECT.matcher(text).matches()
                        && !CONTROL.matcher(text).find());
    }

    /** A sender of UTF-16 should have named its charset. */
    static boolean isObjectInUtf16(Bytes content) {
        return Stream.of(UTF_16, UTF_16LE)
                .anyMatch(charset -> QUOTED_KEY.matcher(text(content, charset)).lookingAt());
    }

    private static String text(Bytes content, Charset charset) {
        return new String(content.array(), content.offset(), content.length(), charset);
    }
}

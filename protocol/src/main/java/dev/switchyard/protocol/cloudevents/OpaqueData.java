package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Data that arrives as bytes, and may or may not be meant as JSON. */
final class OpaqueData {
    private static final Pattern CHARSET = Pattern.compile("(?i);\\s*+charset\\s*+=\\s*+\"?+(\\w[\\w.:+-]*+)");
    /** A brace, perhaps after the mark of UTF-16, and then a key, the start of one, or the word "value" anywhere. */
    private static final Pattern OBJECT_START = Pattern.compile(
            "(?is)[\\s\u00fe\u00ff]*+\\{\\s*+((\"[^\"]*+\"|'[^']*+'|\\w++)\\s*+[:=]|([\"'][\\w .-]*+[\"']?+)?+\\s*+$|.*\\bvalue\\b)");

    private OpaqueData() {}

    /** Null if it names none, or something that is no charset, such as {@code binary}. */
    static @Nullable Charset charsetOf(String contentType) {
        Matcher named = CHARSET.matcher(contentType);
        return named.find() && Charset.isSupported(named.group(1)) ? Charset.forName(named.group(1)) : null;
    }

    static Bytes toUtf8(byte[] content, @Nullable Charset charset) throws CharacterCodingException {
        return charset == null || charset.equals(UTF_8)
                ? Bytes.of(content)
                : Bytes.utf8(
                        charset.newDecoder().decode(ByteBuffer.wrap(content)).toString());
    }

    /** Whether its sender meant it as a JSON object. One in 256 binary bodies starts with a brace by chance. */
    static boolean resemblesObject(Bytes content) {
        String text = new String(content.array(), content.offset(), content.length(), ISO_8859_1);
        return OBJECT_START.matcher(text.replace("\0", "")).lookingAt();
    }
}

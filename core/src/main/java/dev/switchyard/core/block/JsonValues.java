package dev.switchyard.core.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns JSON into what a job sees: strings, {@link BigDecimal}s, booleans, lists, maps and nulls. */
public final class JsonValues {
    /** Apart, so that a job that reads only plain values never loads and compiles a JSON parser. */
    private static final class Parser {
        /** Whatever was accepted must be readable, and Jackson's own limits are lower. */
        private static final JsonFactory JSON = JsonFactory.builder()
                .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxNameLength(EventFormat.MAX_REST_BYTES)
                        .maxNumberLength(EventFormat.MAX_REST_BYTES)
                        .build())
                .build();

        /** A pair of surrogates, a lone one (the group), or any other escape. */
        private static final Pattern ESCAPE =
                Pattern.compile("(?i)\\\\ud[89ab]..\\\\ud[c-f]..|(\\\\ud[89a-f]..)|\\\\.");

        static @Nullable Object parse(Bytes json) {
            try {
                try {
                    return whole(JSON.createParser(json.array(), json.offset(), json.length()));
                } catch (JsonParseException e) {
                    // Earlier releases accepted keys cut inside a character. What is left of it reads as U+FFFD.
                    return whole(JSON.createParser(ESCAPE.matcher(text(json))
                            .replaceAll(escape -> escape.group(1) == null ? "$0" : "\uFFFD")));
                }
            } catch (IOException e) {
                throw new UncheckedIOException("the event's data cannot be read: " + e.getMessage(), e);
            }
        }

        private static @Nullable Object whole(JsonParser in) throws IOException {
            try (in) {
                if (in.nextToken() == null) {
                    throw new JsonParseException(in, "it is empty");
                }
                return value(in);
            }
        }

        private static @Nullable Object value(JsonParser in) throws IOException {
            return switch (in.currentToken()) {
                case START_OBJECT -> members(in);
                case START_ARRAY -> items(in);
                case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> in.getDecimalValue();
                case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
                case VALUE_NULL -> null;
                default -> in.getText();
            };
        }

        private static Map<String, @Nullable Object> members(JsonParser in) throws IOException {
            Map<String, @Nullable Object> members = new LinkedHashMap<>();
            for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                in.nextToken();
                members.put(name, value(in));
            }
            return members;
        }

        private static List<@Nullable Object> items(JsonParser in) throws IOException {
            List<@Nullable Object> items = new ArrayList<>();
            while (in.nextToken() != JsonToken.END_ARRAY) {
                items.add(value(in));
            }
            return Collections.unmodifiableList(items);
        }
    }

    private JsonValues() {}

    public static @Nullable Object parse(Bytes json) {
        String text = json.isEmpty() || json.array()[json.offset()] == '{' ? "" : text(json);
        return switch (text) {
            case "null" -> null;
            case "true" -> true;
            case "false" -> false;
            default -> isPlainString(text) ? text.substring(1, text.length() - 1) : Parser.parse(json);
        };
    }

    /** One that reads whatever was accepted. */
    public static JsonParser parser(Bytes json) throws IOException {
        return Parser.JSON.createParser(json.array(), json.offset(), json.length());
    }

    /** By class, since a test for an interface that fails takes a search. */
    static boolean isScalar(@Nullable Object value) {
        return value instanceof String || value instanceof BigDecimal || value instanceof Boolean;
    }

    private static boolean isPlainString(String json) {
        return json.startsWith("\"") && json.indexOf('"', 1) == json.length() - 1 && json.indexOf('\\') < 0;
    }

    /** A member's name, given with its quotes. */
    static String key(Bytes quoted) {
        String text = text(quoted);
        if (isPlainString(text)) {
            return text.substring(1, text.length() - 1);
        }
        Bytes object = new Encoder().putByte('{').putRaw(quoted).putUtf8(":0}").bytes();
        return (String) ((Map<?, ?>) Objects.requireNonNull(Parser.parse(object)))
                .keySet()
                .iterator()
                .next();
    }

    private static String text(Bytes json) {
        return new String(json.array(), json.offset(), json.length(), UTF_8);
    }
}

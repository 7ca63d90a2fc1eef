package dev.switchyard.core.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns JSON into what a job sees: strings, {@link BigDecimal}s, booleans, lists, maps and nulls. */
final class JsonValues {
    /** Apart, so that a job that never looks at the rest never loads a JSON parser. */
    private static final class Parser {
        /** Whatever was accepted must be readable, and Jackson's own limits are lower. */
        private static final StreamReadConstraints LIMITS = StreamReadConstraints.builder()
                .maxNameLength(EventFormat.MAX_REST_BYTES)
                .maxNumberLength(EventFormat.MAX_REST_BYTES)
                .build();

        /** A pair of surrogates, a lone one (the group), or any other escape. */
        static final Pattern ESCAPE = Pattern.compile("(?i)\\\\ud[89ab]..\\\\ud[c-f]..|(\\\\ud[89a-f]..)|\\\\.");

        static final ObjectReader ANY = new JsonMapper(
                        JsonFactory.builder().streamReadConstraints(LIMITS).build())
                .readerFor(Object.class)
                .with(
                        DeserializationFeature.USE_BIG_INTEGER_FOR_INTS,
                        DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    }

    private JsonValues() {}

    static @Nullable Object parse(Bytes json) {
        if (json.length() == 4 && json.array()[json.offset()] == 'n') {
            return null;
        }
        try {
            return withDecimals(read(json));
        } catch (IOException e) {
            throw new UncheckedIOException("the event's data is not JSON", e);
        }
    }

    private static @Nullable Object read(Bytes json) throws IOException {
        try {
            return Parser.ANY.readValue(json.array(), json.offset(), json.length());
        } catch (JsonParseException e) {
            // Earlier releases accepted keys cut inside a character. What is left of it reads as U+FFFD.
            String text = new String(json.array(), json.offset(), json.length(), UTF_8);
            return Parser.ANY.readValue(
                    Parser.ESCAPE.matcher(text).replaceAll(escape -> escape.group(1) == null ? "$0" : "\uFFFD"));
        }
    }

    private static @Nullable Object withDecimals(@Nullable Object value) {
        if (value instanceof List<?> items) {
            return items.stream().map(JsonValues::withDecimals).toList();
        }
        if (value instanceof Map<?, ?> members) {
            Map<Object, @Nullable Object> converted = new LinkedHashMap<>();
            members.forEach((name, member) -> converted.put(name, withDecimals(member)));
            return converted;
        }
        return value instanceof BigInteger whole ? new BigDecimal(whole) : value;
    }
}

package dev.switchyard.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.job.Event;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Shows a job the event at which a reader stands. */
final class EventView implements Event {
    private final BlockReader reader;
    private int parsedOffset = -1;
    private Map<String, @Nullable Object> rest = Map.of();

    /** Apart, so that a job that never looks at the rest never loads a JSON parser. */
    private static final class Parser {
        /** Whatever was accepted must be readable, and Jackson's own limits are lower. */
        private static final StreamReadConstraints LIMITS = StreamReadConstraints.builder()
                .maxNameLength(EventFormat.MAX_REST_BYTES)
                .maxNumberLength(EventFormat.MAX_REST_BYTES)
                .build();

        /** A pair of surrogates, a lone one (the group), or any other escape. */
        static final Pattern ESCAPE = Pattern.compile("(?i)\\\\ud[89ab]..\\\\ud[c-f]..|(\\\\ud[89a-f]..)|\\\\.");

        static final ObjectReader OBJECT = new JsonMapper(
                        JsonFactory.builder().streamReadConstraints(LIMITS).build())
                .readerFor(new TypeReference<Map<String, @Nullable Object>>() {})
                .with(
                        DeserializationFeature.USE_BIG_INTEGER_FOR_INTS,
                        DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    }

    EventView(BlockReader reader) {
        this.reader = reader;
    }

    @Override
    public String tenant() {
        return reader.tenant();
    }

    @Override
    public String meter() {
        return reader.meter();
    }

    @Override
    public String source() {
        return reader.source();
    }

    @Override
    public String id() {
        return reader.id();
    }

    @Override
    public Instant time() {
        return reader.time();
    }

    @Override
    public BigDecimal value() {
        return reader.value().toBigDecimal();
    }

    @Override
    public boolean hasValue() {
        return !reader.value().isAbsent();
    }

    @Override
    public Map<String, @Nullable Object> data() {
        Map<String, @Nullable Object> data = new LinkedHashMap<>();
        if (rest().get("data") instanceof Map<?, ?> members) {
            members.forEach((name, value) -> data.put((String) name, value));
        }
        if (!reader.value().isAbsent()) {
            data.put("value", value());
        }
        return data;
    }

    @Override
    public @Nullable Object attribute(String name) {
        return rest().get(name);
    }

    private Map<String, @Nullable Object> rest() {
        if (parsedOffset != reader.position()) {
            rest = reader.rest().isEmpty() ? Map.of() : parse(reader.rest());
            parsedOffset = reader.position();
        }
        return rest;
    }

    private static Map<String, @Nullable Object> parse(Bytes json) {
        try {
            Map<String, @Nullable Object> members = read(json);
            members.replaceAll((name, value) -> withDecimals(value));
            return members;
        } catch (IOException e) {
            throw new UncheckedIOException("the event's data is not a JSON object", e);
        }
    }

    private static Map<String, @Nullable Object> read(Bytes json) throws IOException {
        try {
            return Parser.OBJECT.readValue(json.array(), json.offset(), json.length());
        } catch (JsonParseException e) {
            // Earlier releases accepted keys cut inside a character. What is left of it reads as U+FFFD.
            String text = new String(json.array(), json.offset(), json.length(), UTF_8);
            return Parser.OBJECT.readValue(
                    Parser.ESCAPE.matcher(text).replaceAll(escape -> escape.group(1) == null ? "$0" : "\uFFFD"));
        }
    }

    private static @Nullable Object withDecimals(@Nullable Object value) {
        if (value instanceof List<?> items) {
            return items.stream().map(EventView::withDecimals).toList();
        }
        if (value instanceof Map<?, ?> members) {
            Map<Object, @Nullable Object> converted = new LinkedHashMap<>();
            members.forEach((name, member) -> converted.put(name, withDecimals(member)));
            return converted;
        }
        return value instanceof BigInteger whole ? new BigDecimal(whole) : value;
    }
}

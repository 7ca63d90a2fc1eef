package dev.switchyard.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The one JSON mapping, for records that are too rare to need a binary form. Names are in snake case. */
public final class Json {
    /** Ordinary keys that differ only at their ends collide in Jackson's table of names, and senders choose keys. */
    public static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                    .build())
            .addModule(new JavaTimeModule())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS, SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    /** The reader of {@link #decodeExactly}. */
    public static final ObjectReader EXACT = MAPPER.reader()
            .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .withHandler(new GettersAreKnown());

    private Json() {}

    public static Bytes encode(Object value) {
        try {
            return Bytes.of(MAPPER.writeValueAsBytes(value));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Passes over fields that it does not know, as a client must. */
    public static <T> T decode(Bytes json, Class<T> type) {
        return decode(MAPPER.reader(), json, type);
    }

    /** For logs, snapshots and orders. A later release wrote an unknown field for a reason, so dropping it could change a total. */
    public static <T> T decodeExactly(Bytes json, Class<T> type) {
        return decode(EXACT, json, type);
    }

    private static <T> T decode(ObjectReader reader, Bytes json, Class<T> type) {
        try {
            return reader.forType(type).readValue(json.array(), json.offset(), json.length());
        } catch (IOException e) {
            throw new MalformedException("not a valid " + type.getSimpleName() + ": " + e.getMessage(), e);
        }
    }

    /** Jackson writes a field for each method such as {@code isEmpty()}, and then does not know it. */
    private static final class GettersAreKnown extends DeserializationProblemHandler {
        @Override
        public boolean handleUnknownProperty(
                DeserializationContext context, JsonParser in, JsonDeserializer<?> reader, Object owner, String name)
                throws IOException {
            boolean written = MAPPER
                    .getSerializationConfig()
                    .introspect(context.constructType(reader.handledType()))
                    .findProperties()
                    .stream()
                    .anyMatch(property -> property.getName().equals(name));
            in.skipChildren();
            return written;
        }
    }
}

package dev.switchyard.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A reply. A 429 or 503 gets its {@code Retry-After} when it is written.
 *
 * @param rest null if the body is whole
 * @param written runs on the connection's thread once nothing reads the body any more
 */
public record Response(
        int status,
        String contentType,
        Bytes body,
        Map<String, String> headers,
        @Nullable Streamed rest,
        Runnable written) {
    public static final String JSON = "application/json";

    public static final ObjectMapper MAPPER =
            Json.MAPPER.copy().registerModule(new SimpleModule().addSerializer(BigDecimal.class, new SumSerializer()));

    public Response(int status, String contentType, Bytes body, Map<String, String> headers) {
        this(status, contentType, body, headers, null);
    }

    public Response(int status, String contentType, Bytes body, Map<String, String> headers, @Nullable Streamed rest) {
        this(status, contentType, body, headers, rest, () -> {});
    }

    /** With status 200. Decimals become strings without an exponent, which no client can round by accident. */
    public static Response json(Object value) {
        try {
            return of(200, JSON, Bytes.of(MAPPER.writeValueAsBytes(value)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Response of(int status, String contentType, Bytes body) {
        return new Response(status, contentType, body, Map.of());
    }

    public Response withHeader(String name, String value) {
        Map<String, String> all = new HashMap<>(headers);
        all.put(name, value);
        return new Response(status, contentType, body, all, rest, written);
    }

    public static String plain(BigDecimal sum) {
        return (sum.scale() > 0 ? sum.stripTrailingZeros() : sum).toPlainString();
    }

    private static final class SumSerializer extends JsonSerializer<BigDecimal> {
        @Override
        public void serialize(BigDecimal sum, JsonGenerator json, SerializerProvider unused) throws IOException {
            json.writeString(plain(sum));
        }
    }
}

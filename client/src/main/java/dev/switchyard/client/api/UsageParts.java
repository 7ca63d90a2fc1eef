package dev.switchyard.client.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** Reads the windows of a {@link Usage} reply whose rows may not fit the heap. */
final class UsageParts {
    private static final ObjectReader WHOLE = Json.MAPPER.readerFor(Usage.Part.class);
    private static final ObjectReader STATE =
            Json.MAPPER.copy().addMixIn(Usage.Part.class, WithoutTotals.class).readerFor(Usage.Part.class);

    @JsonIgnoreProperties("totals")
    private interface WithoutTotals {}

    private UsageParts() {}

    static List<Usage.Part> states(InputStream body) throws IOException {
        return read(body, STATE, Long.MAX_VALUE);
    }

    static List<Usage.Part> first(InputStream body, long enoughRows) throws IOException {
        return read(body, WHOLE, enoughRows);
    }

    private static List<Usage.Part> read(InputStream body, ObjectReader reader, long enoughRows) throws IOException {
        List<Usage.Part> parts = new ArrayList<>();
        long rows = 0;
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            parser.nextToken();
            for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                if (parser.nextToken() != JsonToken.START_ARRAY || !field.equals("windows")) {
                    parser.skipChildren();
                    continue;
                }
                while (parser.nextToken() == JsonToken.START_OBJECT) {
                    if (rows >= enoughRows) {
                        return parts;
                    }
                    Usage.Part part = reader.readValue(parser);
                    parts.add(part);
                    rows += part.totals() == null ? 0 : part.totals().size();
                }
            }
            if (parser.currentToken() != JsonToken.END_OBJECT) {
                throw new IOException("the reply is not a tenant's usage");
            }
        }
        return parts;
    }
}

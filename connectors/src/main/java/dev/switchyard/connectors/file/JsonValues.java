package dev.switchyard.connectors.file;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import com.fasterxml.jackson.core.io.JsonEOFException;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Finds where each event lies in strict JSON: the values one after another, and the elements of arrays among them. */
final class JsonValues implements Closeable {
    private static final JsonFactory UTF_8_ONLY = Json.MAPPER
            .getFactory()
            .rebuild()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
            .build();

    private final JsonParser parser;

    /** In bytes and line breaks from the start of the text. */
    record Span(long linesBefore, long from, long to) {}

    JsonValues(InputStream text) throws IOException {
        parser = UTF_8_ONLY.createParser(text);
    }

    JsonValues(Bytes text) throws IOException {
        parser = UTF_8_ONLY.createParser(text.array(), text.offset(), text.length());
    }

    /** Null at the end. Throws {@link JsonProcessingException} where the text stops being JSON. */
    @Nullable
    Span next() throws IOException {
        JsonToken token = parser.nextToken();
        while (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
            token = parser.nextToken();
        }
        if (token == null) {
            return null;
        }
        JsonLocation start = parser.currentTokenLocation();
        parser.skipChildren().finishToken();
        return new Span(
                start.getLineNr() - 1L,
                start.getByteOffset(),
                parser.currentLocation().getByteOffset());
    }

    /** Whether all that is wrong with the text is that it stops. */
    static boolean isUnfinished(Bytes text) throws IOException {
        try (JsonParser parser = UTF_8_ONLY.createNonBlockingByteArrayParser()) {
            ((ByteArrayFeeder) parser.getNonBlockingInputFeeder()).feedInput(text.array(), text.offset(), text.end());
            JsonToken token;
            do {
                token = parser.nextToken();
            } while (token != JsonToken.NOT_AVAILABLE);
            return !parser.getParsingContext().inRoot();
        } catch (JsonProcessingException e) {
            return false;
        }
    }

    /** How many line breaks have been read. */
    long linesRead() {
        return parser.currentLocation().getLineNr() - 1L;
    }

    /** Without the library's remarks on its own settings. */
    String describe(JsonProcessingException error) {
        return error instanceof JsonEOFException
                ? "it ends inside a value"
                : error.getOriginalMessage().replaceFirst("(?s)( \\(for |: enable `| \\(not recognized as one).*", "")
                        + ", near column " + parser.currentLocation().getColumnNr();
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}

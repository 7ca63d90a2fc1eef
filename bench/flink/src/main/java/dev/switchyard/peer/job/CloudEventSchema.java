package dev.switchyard.peer.job;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.types.StringValue;

/** Reads a CloudEvent with Jackson's streaming parser. It makes no string, and skips the fields that the job ignores. */
final class CloudEventSchema extends AbstractDeserializationSchema<Usage> {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
            .build();
    /** The length of a time up to its whole seconds. */
    private static final int SECOND_CHARS = 19;

    private transient StringValue id;
    private transient StringValue source;
    private transient StringValue meter;
    private transient HashStream128 hash;
    private transient char[] lastSecond;
    private transient long lastSecondMs;

    @Override
    public void open(InitializationContext context) {
        id = new StringValue();
        source = new StringValue();
        meter = new StringValue();
        hash = Hashing.xxh3_128().hashStream();
        lastSecond = new char[SECOND_CHARS];
    }

    @Override
    public Usage deserialize(byte[] record) throws IOException {
        Usage usage = new Usage();
        try (JsonParser json = JSON.createParser(record)) {
            json.nextToken();
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                json.nextToken();
                switch (field) {
                    case "id" -> copy(json, id);
                    case "source" -> copy(json, source);
                    case "subject" -> copy(json, usage.series);
                    case "type" -> copy(json, meter);
                    case "time" -> usage.timeMs = timeMs(json);
                    case "data" -> usage.units = units(json);
                    default -> json.skipChildren();
                }
            }
        }
        usage.series.append(Usage.SEPARATOR);
        usage.series.append(meter);
        HashValue128 identity = hash.reset()
                .putChars(usage.series)
                .putInt(source.length())
                .putChars(source)
                .putChars(id)
                .get();
        usage.idHigh = identity.getMostSignificantBits();
        usage.idLow = identity.getLeastSignificantBits();
        return usage;
    }

    private static void copy(JsonParser json, StringValue to) throws IOException {
        to.setValue(json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
    }

    private static long units(JsonParser json) throws IOException {
        long units = 0;
        for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
            if (json.nextToken() != JsonToken.VALUE_NULL && field.equals("value")) {
                units = json.getDecimalValue().movePointRight(Usage.DECIMALS).longValueExact();
            }
            json.skipChildren();
        }
        return units;
    }

    /** To the second, in UTC, which is all that a window needs. Most events share it with the one before. */
    private long timeMs(JsonParser json) throws IOException {
        char[] text = json.getTextCharacters();
        int from = json.getTextOffset();
        if (!Arrays.equals(text, from, from + SECOND_CHARS, lastSecond, 0, SECOND_CHARS)) {
            System.arraycopy(text, from, lastSecond, 0, SECOND_CHARS);
            lastSecondMs = Instant.parse(json.getText()).getEpochSecond() * 1000;
        }
        return lastSecondMs;
    }
}

package dev.switchyard.core.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.JsonValues;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Map;
import java.util.Set;

/** Writes stored events as CloudEvents that show a job the same as those that were sent, with commas between them. */
final class ListedEvents {
    /** Whatever was accepted must be listed, and Jackson's own limit is lower. */
    private static final ObjectMapper MAPPER = new ObjectMapper(JsonFactory.builder()
                    .streamWriteConstraints(StreamWriteConstraints.builder()
                            .maxNestingDepth(Integer.MAX_VALUE)
                            .build())
                    .build())
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

    private static final Set<String> REQUIRED = Set.of("specversion", "id", "source", "subject", "type", "time");
    private static final SerializedString EVENT = new SerializedString("event");
    private static final SerializedString LOGGED_AT = new SerializedString("logged_at");
    private static final SerializedString SPECVERSION = new SerializedString("specversion");

    private final Encoder json = new Encoder();
    private final JsonGenerator out;
    private final Times eventTimes = new Times();
    private final Times logTimes = new Times();

    /** Spells a time anew only if it differs from the last, and its date only in another second. */
    private static final class Times {
        private Instant last = Instant.MIN;
        private String second = "";
        private String text = "";

        String of(Instant time) {
            if (time.getEpochSecond() != last.getEpochSecond()) {
                second = Instant.ofEpochSecond(time.getEpochSecond()).toString().replace("Z", "");
            }
            if (!time.equals(last)) {
                text = second + fraction(time.getNano()) + "Z";
                last = time;
            }
            return text;
        }

        /** In groups of three digits, as {@link Instant#toString} has it. */
        private static String fraction(int nanos) {
            int digits = nanos % 1_000_000 == 0 ? 3 : nanos % 1000 == 0 ? 6 : 9;
            return nanos == 0
                    ? ""
                    : "." + Integer.toString(1_000_000_000 + nanos).substring(1, 1 + digits);
        }
    }

    ListedEvents() {
        try {
            out = MAPPER.createGenerator(new OutputStream() {
                @Override
                public void write(int one) {
                    json.putByte(one);
                }

                @Override
                public void write(byte[] bytes, int offset, int length) {
                    json.putRaw(bytes, offset, length);
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        out.setRootValueSeparator(new SerializedString(","));
    }

    void add(BlockReader event, long loggedS, boolean backfilled) {
        try {
            out.writeStartObject();
            out.writeFieldName(EVENT);
            writeCloudEvent(event);
            out.writeFieldName(LOGGED_AT);
            out.writeString(logTimes.of(Instant.ofEpochSecond(loggedS)));
            out.writeStringField("status", backfilled ? "adjusted" : "accepted");
            out.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    int size() {
        return json.size() + out.getOutputBuffered();
    }

    Bytes json() {
        try {
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return json.bytes();
    }

    private void writeCloudEvent(BlockReader event) throws IOException {
        out.writeStartObject();
        out.writeFieldName(SPECVERSION);
        out.writeString("1.0");
        out.writeStringField("id", event.id());
        out.writeStringField("source", event.source());
        out.writeStringField("subject", event.tenant());
        out.writeStringField("type", event.meter());
        out.writeStringField("time", eventTimes.of(event.time()));
        Map<?, ?> others = others(event);
        // Data that is no object was kept whole, with its amount.
        boolean keptWhole = others.containsKey("data_base64") || others.get("data") != null;
        boolean addsAmount = !event.value().isAbsent() && (others.get("data") instanceof Map || !keptWhole);
        for (Map.Entry<?, ?> member : others.entrySet()) {
            if (addsAmount && member.getKey().equals("data")) {
                writeData(event, member.getValue() instanceof Map<?, ?> fields ? fields : Map.of());
            } else if (!REQUIRED.contains(member.getKey())) {
                write(member);
            }
        }
        if (addsAmount && !others.containsKey("data")) {
            writeData(event, Map.of());
        }
        out.writeEndObject();
    }

    private void writeData(BlockReader event, Map<?, ?> fields) throws IOException {
        out.writeObjectFieldStart("data");
        if (!fields.containsKey("value")) {
            out.writeFieldName("value");
            out.writeNumber(event.value().toBigDecimal().toPlainString());
        }
        for (Map.Entry<?, ?> field : fields.entrySet()) {
            write(field);
        }
        out.writeEndObject();
    }

    private void write(Map.Entry<?, ?> member) throws IOException {
        out.writeFieldName((String) member.getKey());
        if (member.getValue() instanceof String text) {
            out.writeString(text);
        } else {
            out.writeObject(member.getValue());
        }
    }

    /** Old Java clients could store any bytes. Such an event has counted, so it must not hide itself or the others. */
    private static Map<?, ?> others(BlockReader event) {
        Bytes rest = event.rest();
        try {
            if (rest.isEmpty()) {
                return Map.of();
            }
            if (JsonValues.parse(rest) instanceof Map<?, ?> members) {
                return members;
            }
        } catch (UncheckedIOException | NumberFormatException unreadable) {
            // Shown as text.
        }
        return Map.of("unreadable", new String(rest.copy(), UTF_8));
    }
}

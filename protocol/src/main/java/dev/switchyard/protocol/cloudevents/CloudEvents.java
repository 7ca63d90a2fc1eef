package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.PieceTable;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads CloudEvents 1.0 in JSON. An invalid event gets a reason, and costs its batch nothing else. Any thread may call
 * these methods, and only the texts of invalid events refer to the body once they return.
 */
public final class CloudEvents {
    private static final Set<String> PLAIN_CODINGS = Set.of("", "identity", "utf-8", "utf8", "7bit", "8bit", "binary");

    private CloudEvents() {}

    /**
     * Reads one event, an array of events, or events one after another.
     *
     * @throws MalformedException if the body is so broken that its events cannot be told apart
     * @throws TooManyEventsException past {@code maxEvents}
     */
    public static DecodedEvents decodeJson(Bytes body, int maxEvents) {
        return decodeJson(body, maxEvents, runFor(body), null);
    }

    /**
     * The same, into a buffer that is emptied first. The result is valid until that is next used.
     *
     * @param pieces given if rests may be packed. The run then lacks its {@link PieceTable#ending}.
     */
    public static DecodedEvents decodeJson(Bytes body, int maxEvents, Encoder run, @Nullable PieceTable pieces) {
        return new BatchReader(body, maxEvents, run, pieces).readJson();
    }

    /**
     * Reads JSON Lines. A blank line is no event, and a broken line is an invalid one.
     *
     * @throws TooManyEventsException past {@code maxEvents}
     */
    public static DecodedEvents decodeLines(Bytes body, int maxEvents) {
        return decodeLines(body, maxEvents, runFor(body), null);
    }

    /**
     * The same, into a buffer that is emptied first. The result is valid until that is next used.
     *
     * @param pieces given if rests may be packed. The run then lacks its {@link PieceTable#ending}.
     */
    public static DecodedEvents decodeLines(Bytes body, int maxEvents, Encoder run, @Nullable PieceTable pieces) {
        return new BatchReader(body, maxEvents, run, pieces).readLines();
    }

    /** Reads exactly one event in structured mode. Anything else is one invalid event. */
    public static DecodedEvents decodeOne(Bytes body) {
        return new BatchReader(body, 1, runFor(body), null).readOne();
    }

    /**
     * Reads one event in binary mode. Of an extension that is repeated, as tracing agents leave it, the last is kept.
     *
     * @param attributes names without their {@code ce-} or {@code ce_} prefix, and values that should be UTF-8
     */
    public static DecodedEvents decodeBinary(
            List<Map.Entry<String, byte[]>> attributes, @Nullable String contentType, Bytes data) {
        ObjectNode event = Json.MAPPER.createObjectNode();
        String problem = null;
        for (Map.Entry<String, byte[]> attribute : attributes) {
            String name = attribute.getKey().toLowerCase(Locale.ROOT);
            try {
                String value = UTF_8.newDecoder()
                        .decode(ByteBuffer.wrap(attribute.getValue()))
                        .toString();
                if (isInterpreted(name) && !event.path(name).asText(value).equals(value)) {
                    problem = "the attribute '" + name + "' is given twice";
                } else {
                    event.put(name, value);
                }
            } catch (CharacterCodingException e) {
                problem = "the attribute '" + name + "' is not valid UTF-8";
            }
        }
        if (contentType != null) {
            event.put("datacontenttype", contentType);
        }
        if (data.length() > EventDraft.MAX_WRAPPED_BYTES) {
            problem = EventDraft.TOO_LARGE;
        } else if (!data.isEmpty()) {
            event.put("data_base64", Base64.getEncoder().encodeToString(data.copy()));
        }
        return problem == null ? decodeOne(Json.encode(event)) : invalid(problem, Json.encode(event));
    }

    /** False for the name of an extension. */
    public static boolean isInterpreted(String attribute) {
        return Attribute.of(Text.of(attribute.toLowerCase(Locale.ROOT))) != null;
    }

    /** Whether what should be JSON in UTF-8 is in UTF-16. */
    public static boolean isUtf16(Bytes json) {
        return OpaqueData.beginsAsUtf16(json);
    }

    /** Whether a header's coding leaves the bytes as they are. Some libraries give the charset there. */
    public static boolean isPlainCoding(String coding) {
        return PLAIN_CODINGS.contains(coding.strip().toLowerCase(Locale.ROOT));
    }

    /**
     * Undoes the HTTP binding's spelling of a header value: optional quotes, then percent-encoding. Not every SDK
     * encodes, so a {@code %} that begins no escape stands for itself.
     *
     * @param header one char for each byte on the wire
     */
    public static byte[] unescapeHeader(String header) {
        boolean quoted = header.length() >= 2 && header.startsWith("\"") && header.endsWith("\"");
        String text = quoted ? header.substring(1, header.length() - 1).replaceAll("\\\\(.)", "$1") : header;
        Encoder out = new Encoder(text.length());
        int at = 0;
        while (at < text.length()) {
            boolean escape = text.charAt(at) == '%'
                    && at + 2 < text.length()
                    && HexFormat.isHexDigit(text.charAt(at + 1))
                    && HexFormat.isHexDigit(text.charAt(at + 2));
            out.putByte(escape ? HexFormat.fromHexDigits(text, at + 1, at + 3) : text.charAt(at));
            at += escape ? 3 : 1;
        }
        return out.bytes().copy();
    }

    /** A run is seldom longer than its JSON, and growing it costs a copy. */
    private static Encoder runFor(Bytes body) {
        return new Encoder(body.length() + 2 * ScannedEvent.MOST_GROWTH_BYTES);
    }

    /** One event that is refused. */
    public static DecodedEvents invalid(String problem, Bytes text) {
        return new DecodedEvents(
                Bytes.EMPTY, 1, new TreeMap<>(Map.of(0, problem)), List.of(new InvalidEvent(problem, text)));
    }
}

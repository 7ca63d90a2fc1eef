package dev.switchyard.server.api.events;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import dev.switchyard.protocol.cloudevents.DecodedEvents;
import dev.switchyard.protocol.cloudevents.TooManyEventsException;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ingest.GzipMembers;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The CloudEvents HTTP binding: what the headers say about how to read a body. */
final class EventBody {
    static final int MAX_BYTES = 16 * 1024 * 1024;
    static final int MAX_EVENTS = 100_000;

    private static final String ATTRIBUTE_PREFIX = "ce-";
    /** What curl declares unless it is told otherwise, so it says nothing of the body. */
    private static final String CURL_DEFAULT = "application/x-www-form-urlencoded";

    private static final Set<String> CHUNKED = Set.of("chunked");
    private static final Set<String> GZIP = Set.of("gzip", "x-gzip");

    private EventBody() {}

    /** @param body inflated. The result may lie in it and in {@code run}. */
    static DecodedEvents decode(HttpHeaders headers, Bytes body, Encoder run, @Nullable PieceTable pieces) {
        String contentType = headers.get(HttpHeaderNames.CONTENT_TYPE);
        String mediaType =
                contentType == null ? "" : contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
        if (!mediaType.startsWith("application/cloudevents")
                && (headers.contains("ce-specversion") || headers.contains("ce-id"))) {
            return CloudEvents.decodeBinary(
                    attributes(headers), mediaType.equals(CURL_DEFAULT) ? null : contentType, body);
        }
        try {
            return switch (mediaType) {
                case "application/json",
                        "application/cloudevents+json",
                        "application/cloudevents-batch+json",
                        "",
                        CURL_DEFAULT -> CloudEvents.decodeJson(requireUtf8(body), MAX_EVENTS, run, pieces);
                case "application/x-ndjson", "application/ndjson", "application/jsonl", "application/x-jsonlines" ->
                    CloudEvents.decodeLines(requireUtf8(body), MAX_EVENTS, run, pieces);
                default ->
                    throw new Problem(
                            415,
                            "cannot read " + mediaType + "; send application/json,"
                                    + " application/x-ndjson, application/cloudevents+json or application/cloudevents-batch+json");
            };
        } catch (TooManyEventsException e) {
            throw new Problem(413, e.getMessage() + "; none was taken");
        } catch (MalformedException e) {
            throw Problem.badRequest(e.getMessage() + "; no event was taken");
        }
    }

    /** Throws if a header names any other coding, since coded data in binary mode would count with no amount. */
    static boolean isCompressed(HttpHeaders headers) {
        isCoded(headers, HttpHeaderNames.TRANSFER_ENCODING, CHUNKED);
        isCoded(headers, HttpHeaderNames.CONTENT_TRANSFER_ENCODING, Set.of());
        return isCoded(headers, HttpHeaderNames.CONTENT_ENCODING, GZIP);
    }

    private static boolean isCoded(HttpHeaders headers, CharSequence name, Set<String> undone) {
        if (!headers.contains(name)) {
            return false;
        }
        String codings = headers.getAll(name).stream()
                .filter(coding -> !CloudEvents.isPlainCoding(coding))
                .collect(Collectors.joining(", "));
        if (!codings.isEmpty() && !undone.contains(codings.toLowerCase(Locale.ROOT))) {
            throw new Problem(
                    415,
                    "cannot read the " + name + " " + codings + "; use Content-Encoding: gzip, once",
                    Map.of("Accept-Encoding", "gzip"));
        }
        return !codings.isEmpty();
    }

    static Bytes inflate(Bytes sent, DecodeRoom.Turn turn) {
        try (InputStream in = new GzipMembers(new ByteArrayInputStream(sent.array(), sent.offset(), sent.length()))) {
            byte[] start = in.readNBytes(DecodeRoom.SMALL_BYTES);
            if (start.length < DecodeRoom.SMALL_BYTES) {
                return Bytes.of(start);
            }
            turn.reserve(MAX_BYTES);
            byte[] rest = in.readNBytes(MAX_BYTES + 1 - start.length);
            if (start.length + rest.length > MAX_BYTES) {
                throw new Problem(
                        413, "the body is over " + (MAX_BYTES >> 20) + " MiB once inflated; no event was taken");
            }
            return new Encoder(start.length + rest.length)
                    .putRaw(Bytes.of(start))
                    .putRaw(Bytes.of(rest))
                    .bytes();
        } catch (IOException e) {
            throw Problem.badRequest("the body is not valid gzip: " + Objects.toString(e.getMessage(), "it ends early")
                    + "; no event was taken");
        }
    }

    /** RFC 8259 gives a charset in the content type no effect, and libraries add one that is untrue. */
    private static Bytes requireUtf8(Bytes body) {
        if (CloudEvents.isUtf16(body)) {
            throw new Problem(415, "the body is in UTF-16, but JSON must be UTF-8; no event was taken");
        }
        return body;
    }

    private static List<Map.Entry<String, byte[]>> attributes(HttpHeaders headers) {
        int prefix = ATTRIBUTE_PREFIX.length();
        return headers.entries().stream()
                .filter(header -> header.getKey().regionMatches(true, 0, ATTRIBUTE_PREFIX, 0, prefix))
                .map(header ->
                        Map.entry(header.getKey().substring(prefix), CloudEvents.unescapeHeader(header.getValue())))
                .toList();
    }
}

package dev.switchyard.server.api.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import dev.switchyard.protocol.cloudevents.DecodedEvents;
import dev.switchyard.protocol.cloudevents.TooManyEventsException;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ingest.GzipMembers;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The CloudEvents HTTP binding: what the headers say about how to read a body. */
final class EventBody {
    static final int MAX_BYTES = 16 * 1024 * 1024;
    static final int MAX_EVENTS = 100_000;

    private static final String ATTRIBUTE_PREFIX = "ce-";
    /** What curl declares unless it is told otherwise, so it says nothing of the body. */
    private static final String CURL_DEFAULT = "application/x-www-form-urlencoded";

    private EventBody() {}

    /** @param body inflated. The result may lie in it and in {@code run}. */
    static DecodedEvents decode(HttpHeaders headers, Bytes body, Encoder run) {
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
                        CURL_DEFAULT -> CloudEvents.decodeJson(toUtf8(body, contentType), MAX_EVENTS, run);
                case "application/x-ndjson", "application/ndjson", "application/jsonl", "application/x-jsonlines" ->
                    CloudEvents.decodeLines(toUtf8(body, contentType), MAX_EVENTS, run);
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

    static boolean isCompressed(HttpHeaders headers) {
        String encoding = headers.get(HttpHeaderNames.CONTENT_ENCODING, "identity");
        return switch (encoding.toLowerCase(Locale.ROOT)) {
            case "identity", "" -> false;
            case "gzip", "x-gzip" -> true;
            default ->
                throw new Problem(
                        415, "cannot read the encoding " + encoding + "; use gzip", Map.of("Accept-Encoding", "gzip"));
        };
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

    private static Bytes toUtf8(Bytes body, @Nullable String contentType) {
        CharSequence name =
                contentType == null || contentType.indexOf(';') < 0 ? null : HttpUtil.getCharsetAsSequence(contentType);
        if (name == null) {
            return body;
        }
        try {
            Charset charset = Charset.forName(
                    name.toString().split(";", 2)[0].replace("\"", "").strip());
            if (charset.equals(UTF_8)) {
                return body;
            }
            return recode(body, charset);
        } catch (IllegalArgumentException e) {
            throw new Problem(415, "the charset " + name + " is unknown; send UTF-8");
        } catch (IOException e) {
            throw Problem.badRequest("the body is not in the charset that it names, " + name);
        }
    }

    /** A little at a time, since the whole as characters would take several times the body's size. */
    private static Bytes recode(Bytes body, Charset charset) throws IOException {
        ByteArrayOutputStream utf8 = new ByteArrayOutputStream(body.length());
        try (Reader in = new InputStreamReader(
                        new ByteArrayInputStream(body.array(), body.offset(), body.length()), charset.newDecoder());
                Writer out = new OutputStreamWriter(utf8, UTF_8)) {
            char[] some = new char[8192];
            for (int read = in.read(some); read >= 0; read = in.read(some)) {
                out.write(some, 0, read);
                if (utf8.size() > MAX_BYTES) {
                    throw new Problem(
                            413, "the body is over " + (MAX_BYTES >> 20) + " MiB in UTF-8; no event was taken");
                }
            }
        }
        return Bytes.of(utf8.toByteArray());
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

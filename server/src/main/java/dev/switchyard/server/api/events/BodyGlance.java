package dev.switchyard.server.api.events;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.overload.Turnstile;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/** What the {@link Turnstile} must know of a body that is not decoded yet. A wrong guess changes only its place in the queue. */
final class BodyGlance {
    private static final Pattern SUBJECT = Pattern.compile("\"subject\"\\s*+:\\s*+\"([^\"]*+)\"");
    private static final int FIRST_BYTES = 2 << 10;
    /** Twice this in all, which passes the largest event. */
    private static final int MOST_BYTES = 128 << 10;

    private BodyGlance() {}

    /** Its size once inflated, which a gzip member ends with. */
    static long work(HttpHeaders headers, Bytes sent) {
        if (!EventBody.isCompressed(headers) || sent.length() < Integer.BYTES) {
            return sent.length();
        }
        int stated =
                ByteBuffer.wrap(sent.array()).order(ByteOrder.LITTLE_ENDIAN).getInt(sent.end() - Integer.BYTES);
        return sent.length() + Math.min(EventBody.MAX_BYTES, Integer.toUnsignedLong(stated));
    }

    /** Those of its first {@link Turnstile#SAMPLED_EVENTS}. */
    static List<String> firstTenants(HttpHeaders headers, Bytes sent) {
        if (headers.contains("ce-subject")) {
            return headers.getAll("ce-subject");
        }
        List<String> tenants = new ArrayList<>();
        InputStream raw = new ByteArrayInputStream(sent.array(), sent.offset(), sent.length());
        try (InputStream in = EventBody.isCompressed(headers) ? new GZIPInputStream(raw) : raw) {
            for (int bytes = FIRST_BYTES;
                    bytes <= MOST_BYTES && tenants.size() < Turnstile.SAMPLED_EVENTS;
                    bytes *= 2) {
                SUBJECT.matcher(new String(in.readNBytes(bytes), ISO_8859_1))
                        .results()
                        .limit(Turnstile.SAMPLED_EVENTS - tenants.size())
                        .forEach(found -> tenants.add(found.group(1)));
            }
        } catch (IOException broken) {
            // Its decoder will say so.
        }
        return tenants;
    }
}

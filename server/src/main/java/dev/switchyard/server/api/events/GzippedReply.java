package dev.switchyard.server.api.events;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * Gzips a reply whose text is mostly a few long passages. A deflater would cost more than the bytes do. So each passage is deflated
 * once for all replies, and the text between them is stored as it is. See journal/cost-of-a-stored-event.md.
 */
final class GzippedReply {
    /** With no name, time or system. */
    private static final Bytes HEAD = Bytes.of(new byte[] {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, -1});

    private static final int MOST_STORED_BYTES = 0xFFFF;

    /** Among a header's codings, and without a weight of zero. */
    private static final Pattern GZIP =
            Pattern.compile("(^|,)\\s*gzip\\s*($|,|;\\s*q=(1|0\\.0*[1-9]))", Pattern.CASE_INSENSITIVE);

    /** Used again, since a new one takes a quarter of a megabyte. */
    private static final Deflater DEFLATER = new Deflater(Deflater.DEFAULT_COMPRESSION, true);

    private record Passage(int offset, int length, Bytes deflated) {}

    private final List<Passage> passages = new ArrayList<>();

    static boolean isAccepted(HttpHeaders request) {
        String codings = request.get(HttpHeaderNames.ACCEPT_ENCODING);
        return codings != null && GZIP.matcher(codings).find();
    }

    /** As blocks that refer to nothing before them, and end on a whole byte. */
    static synchronized Bytes deflate(byte[] text, int length) {
        byte[] out = new byte[2 * length + 64];
        DEFLATER.reset();
        DEFLATER.setInput(text, 0, length);
        return Bytes.of(new Bytes(out, 0, DEFLATER.deflate(out, 0, out.length, Deflater.SYNC_FLUSH)).copy());
    }

    /** The text has that passage there, after all that were noted before. */
    void note(int offset, int length, Bytes deflated) {
        passages.add(new Passage(offset, length, deflated));
    }

    boolean isWorthIt() {
        return !passages.isEmpty();
    }

    /** @param text from the start of its array */
    Bytes of(Bytes text) {
        int saved = passages.stream()
                .mapToInt(each -> each.length - each.deflated.length() - Long.BYTES)
                .sum();
        Encoder out = new Encoder(text.length() - saved + 64).putRaw(HEAD);
        int done = 0;
        for (Passage passage : passages) {
            store(text.array(), done, passage.offset, false, out);
            out.putRaw(passage.deflated);
            done = passage.offset + passage.length;
        }
        store(text.array(), done, text.length(), true, out);
        CRC32 sum = new CRC32();
        sum.update(text.array(), 0, text.length());
        return out.putFixed(sum.getValue() | (long) text.length() << Integer.SIZE)
                .bytes();
    }

    /** As RFC 1951's blocks that are not compressed. */
    private static void store(byte[] text, int from, int until, boolean endsAll, Encoder out) {
        int at = from;
        do {
            int length = Math.min(MOST_STORED_BYTES, until - at);
            out.putBoolean(endsAll && at + length == until);
            out.putByte(length).putByte(length >> Byte.SIZE).putByte(~length).putByte(~length >> Byte.SIZE);
            out.putRaw(text, at, length);
            at += length;
        } while (at < until);
    }
}

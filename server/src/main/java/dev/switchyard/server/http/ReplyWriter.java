package dev.switchyard.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.protocol.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one reply a slice at a time, so that copying and encrypting a large one never holds the network thread. */
final class ReplyWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ReplyWriter.class);
    private static final int SLICE_BYTES = 256 * 1024;
    /** A socket's buffer takes about this much at once. */
    private static final int LARGE_BYTES = 512 * 1024;

    private static final String PLAIN_LINES = plainLines("");
    /** Those of a reply to events, whose values need no check. */
    private static final Set<String> PLAIN_HEADERS = Set.of(AckTiming.HEADER, "Preference-Applied", "Content-Encoding");

    private static final String PLAIN_READ_LINES =
            plainLines("cache-control: no-store\r\nX-Content-Type-Options: nosniff\r\n");

    private final ChannelHandlerContext context;
    private final HttpRequest request;
    private final Response response;
    private final Runnable release;
    private final Runnable onProgress;

    ReplyWriter(
            ChannelHandlerContext context, Exchange exchange, Response wanted, ReadLimiter room, Runnable onProgress) {
        this.context = context;
        this.onProgress = onProgress;
        request = exchange.head();
        // What a POST has done must be told, so its reply is never replaced.
        boolean large =
                wanted.body().length() > LARGE_BYTES && !request.method().equals(HttpMethod.POST);
        Runnable held = wanted.rest() != null
                ? wanted.rest().release()
                : large ? room.tryTake(exchange.reader(), wanted.body().length()) : () -> {};
        release = held == null ? () -> {} : held;
        response = held == null ? room.refusal(exchange.reader()).response() : wanted;
    }

    private static String plainLines(String more) {
        return "\r\ncontent-type: " + Response.JSON + "\r\n" + more + "content-length: ";
    }

    int status() {
        return response.status();
    }

    /** Runs {@code then} once all is written, unless the connection is closed. */
    void write(boolean keepAliveWanted, Runnable then) {
        if (keepAliveWanted && isPlain()) {
            writeAtOnce(then);
            return;
        }
        // HTTP/1.0 has no chunks, and learns of the end by the close.
        boolean hasChunks = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
        boolean keepAlive = keepAliveWanted && (response.rest() == null || hasChunks);
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status()));
        head.headers().add(HttpHeaderNames.CONTENT_TYPE, response.contentType());
        if (response.rest() == null) {
            head.headers()
                    .addInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length());
        } else if (hasChunks && !isHead() && !response.headers().containsKey("Content-Length")) {
            HttpUtil.setTransferEncodingChunked(head, true);
        }
        if (!request.method().equals(HttpMethod.POST)) {
            // A cache between a reader and the cluster could make a window's version go backwards.
            head.headers().add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
            head.headers().add("X-Content-Type-Options", "nosniff");
        }
        if (status() == 429 || status() == 503) {
            head.headers().addInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        response.headers().forEach(head.headers()::set);
        HttpUtil.setKeepAlive(head.headers(), keepAlive ? request.protocolVersion() : HttpVersion.HTTP_1_1, keepAlive);
        context.write(head, context.voidPromise());
        writeFrom(
                isHead() ? Bytes.EMPTY : response.body(),
                isHead() ? null : response.rest(),
                keepAlive ? then : context::close);
    }

    /** Nearly every reply is one of these. */
    private boolean isPlain() {
        return (status() == 200 || status() == 202 || status() == 422)
                && !isHead()
                && request.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && response.contentType().equals(Response.JSON)
                && PLAIN_HEADERS.containsAll(response.headers().keySet())
                && response.rest() == null
                && response.body().length() <= SLICE_BYTES;
    }

    /** In one buffer, and past the encoder, which would make a dozen objects and two buffers of it. */
    private void writeAtOnce(Runnable then) {
        onProgress.run();
        Bytes body = response.body();
        StringBuilder lines = new StringBuilder(256)
                .append("HTTP/1.1 ")
                .append(HttpResponseStatus.valueOf(status()))
                .append(request.method().equals(HttpMethod.POST) ? PLAIN_LINES : PLAIN_READ_LINES)
                .append(body.length());
        response.headers()
                .forEach((name, value) ->
                        lines.append("\r\n").append(name).append(": ").append(value));
        byte[] head = lines.append("\r\n\r\n").toString().getBytes(US_ASCII);
        ByteBuf whole = context.alloc()
                .ioBuffer(head.length + body.length())
                .writeBytes(head)
                .writeBytes(body.array(), body.offset(), body.length());
        // A closed connection has no encoder, and fails any write.
        Objects.requireNonNullElse(context.pipeline().context(HttpResponseEncoder.class), context)
                .writeAndFlush(whole)
                .addListener(written -> end(written.isSuccess() ? then : context::close));
    }

    private boolean isHead() {
        return request.method().equals(HttpMethod.HEAD);
    }

    private void writeFrom(Bytes part, @Nullable Streamed rest, Runnable then) {
        onProgress.run();
        int length = Math.min(SLICE_BYTES, part.length());
        Bytes left = new Bytes(part.array(), part.offset() + length, part.length() - length);
        boolean last = left.isEmpty() && rest == null;
        ByteBuf slice = Unpooled.wrappedBuffer(part.array(), part.offset(), length);
        context.writeAndFlush(last ? new DefaultLastHttpContent(slice) : new DefaultHttpContent(slice))
                .addListener(written -> {
                    if (!written.isSuccess() || last) {
                        end(written.isSuccess() ? then : context::close);
                    } else if (rest != null && left.isEmpty()) {
                        writeNext(rest, then);
                    } else {
                        context.executor().execute(() -> writeFrom(left, rest, then));
                    }
                });
    }

    /** A close without the last chunk tells the reader that the reply is not whole. */
    private void writeNext(Streamed rest, Runnable then) {
        rest.next()
                .whenCompleteAsync(
                        (part, failure) -> {
                            if (failure == null) {
                                writeFrom(part, part.isEmpty() ? null : rest, then);
                            } else {
                                LOG.warn("A reply broke off", failure);
                                end(context::close);
                            }
                        },
                        context.executor());
    }

    private void end(Runnable then) {
        release.run();
        response.written().run();
        then.run();
    }
}

package dev.switchyard.server.http;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.ByteBudget;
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
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;

/** Writes one reply a slice at a time, so that copying and encrypting a large one never holds the network thread. */
final class ReplyWriter {
    private static final int SLICE_BYTES = 256 * 1024;
    /** Larger than the verdicts of any batch of valid events, which must not be replaced once they are known. */
    private static final int LARGE_BYTES = 4 * 1024 * 1024;

    private final ChannelHandlerContext context;
    private final Response response;
    private final ByteBudget budget;
    private final long heldBytes;
    private final Runnable onProgress;

    ReplyWriter(ChannelHandlerContext context, Response wanted, ByteBudget budget, Runnable onProgress) {
        this.context = context;
        this.budget = budget;
        this.onProgress = onProgress;
        long needed =
                wanted.body().length() > LARGE_BYTES ? Math.min(wanted.body().length(), budget.capacity()) : 0;
        boolean fits = needed == 0 || budget.tryTake(needed);
        heldBytes = fits ? needed : 0;
        response = fits ? wanted : new Problem(429, "too many large replies are waiting to be read").response();
    }

    int status() {
        return response.status();
    }

    /** Runs {@code then} once all is written, unless the connection is closed. */
    void write(HttpRequest request, boolean keepAlive, Runnable then) {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status()));
        head.headers()
                .add(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .addInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length());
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
                request.method().equals(HttpMethod.HEAD) ? response.body().length() : 0,
                keepAlive ? then : context::close);
    }

    private void writeFrom(int from, Runnable then) {
        onProgress.run();
        Bytes body = response.body();
        int length = Math.min(SLICE_BYTES, body.length() - from);
        boolean last = from + length == body.length();
        ByteBuf slice = Unpooled.wrappedBuffer(body.array(), body.offset() + from, length);
        context.writeAndFlush(last ? new DefaultLastHttpContent(slice) : new DefaultHttpContent(slice))
                .addListener(written -> {
                    if (written.isSuccess() && !last) {
                        context.executor().execute(() -> writeFrom(from + length, then));
                        return;
                    }
                    budget.give(heldBytes);
                    if (written.isSuccess()) {
                        then.run();
                    } else {
                        context.close();
                    }
                });
    }
}

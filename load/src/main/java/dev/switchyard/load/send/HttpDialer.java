package dev.switchyard.load.send;

import dev.switchyard.client.api.Endpoints;
import dev.switchyard.transport.Tls;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContentDecompressor;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Makes connections and requests to a cluster's nodes, which are numbered from 0. */
final class HttpDialer {
    private static final int MAX_REPLY_BYTES = 16 << 20;

    private final Endpoints endpoints;
    private final @Nullable SslContext tls;
    private boolean storedAcks;

    HttpDialer(Endpoints endpoints) {
        this.endpoints = endpoints;
        Path caFile = endpoints.caFile();
        tls = caFile == null ? null : Tls.client(caFile);
        if (tls == null
                && endpoints.urls().stream().anyMatch(url -> url.getScheme().equalsIgnoreCase("https"))) {
            throw new IllegalArgumentException("a load over https needs the cluster's CA file");
        }
    }

    /** Call it before any use. */
    void askForStoredAcks() {
        storedAcks = true;
    }

    int nodes() {
        return endpoints.urls().size();
    }

    FullHttpRequest request(int node, HttpMethod method, String path, ByteBuf body) {
        FullHttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, body);
        request.headers()
                .set(HttpHeaderNames.HOST, endpoints.urls().get(node).getAuthority())
                .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + endpoints.token())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
        request.headers().set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP);
        if (storedAcks) {
            request.headers().set("prefer", "respond-async");
        }
        return request;
    }

    /** @param replies is given each reply whole */
    ChannelFuture connect(int node, EventLoop loop, ChannelHandler replies) {
        URI url = endpoints.urls().get(node);
        int port = url.getPort() >= 0 ? url.getPort() : tls == null ? 80 : 443;
        return new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc(), url.getHost(), port));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpContentDecompressor(MAX_REPLY_BYTES),
                                        new HttpObjectAggregator(MAX_REPLY_BYTES),
                                        replies);
                    }
                })
                .connect(url.getHost(), port);
    }
}

package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Release;
import dev.switchyard.transport.RpcException.Kind;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls {@link RpcServer}s, over one connection for each address. */
public final class RpcClient implements Rpc {
    private final EventLoopGroup loops;
    private final Hello hello;
    private final @Nullable SslContext tls;
    private final Map<String, Link> links = new ConcurrentHashMap<>();
    private volatile Supplier<OptionalInt> activeVersion = OptionalInt::empty;
    private volatile boolean closed;

    public RpcClient(EventLoopGroup loops, String token, @Nullable SslContext tls) {
        this(loops, token, tls, Release.THIS);
    }

    RpcClient(EventLoopGroup loops, String token, @Nullable SslContext tls, Release release) {
        this.loops = loops;
        hello = new Hello(release, token);
        this.tls = tls;
    }

    /** From now on, opens no connection to a release that is too old for the cluster's version, if that is known. */
    public void requireVersion(Supplier<OptionalInt> active) {
        activeVersion = active;
    }

    @Override
    public CompletableFuture<Bytes> call(String address, int method, Duration timeout, Bytes... body) {
        try {
            Link link = links.computeIfAbsent(
                    address,
                    key -> new Link(loops.next(), key, hello, () -> activeVersion.get(), tls, InetAddress::getByName));
            if (closed) {
                link.close();
            }
            return link.call(method, timeout, body);
        } catch (IllegalArgumentException | RejectedExecutionException e) {
            return CompletableFuture.failedFuture(new RpcException(Kind.UNREACHABLE, address + ": " + e.getMessage()));
        }
    }

    @Override
    public void close() {
        closed = true;
        links.values().forEach(Link::close);
    }
}

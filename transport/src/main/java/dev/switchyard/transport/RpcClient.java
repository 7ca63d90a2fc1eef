package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Release;
import dev.switchyard.transport.RpcException.Kind;
import io.netty.channel.EventLoop;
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
public final class RpcClient implements DirectRpc {
    private final EventLoopGroup loops;
    private final Hello hello;
    private final @Nullable SslContext tls;
    private final Map<Route, Link> links = new ConcurrentHashMap<>();
    private volatile Supplier<OptionalInt> activeVersion = OptionalInt::empty;
    private volatile boolean closed;

    /** @param loop null for the link that all threads share */
    private record Route(String address, @Nullable EventLoop loop) {}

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
        return call(new Route(address, null), method, timeout, body);
    }

    @Override
    public CompletableFuture<Bytes> callOnThisLoop(String address, int method, Duration timeout, Bytes... body) {
        return call(new Route(address, Network.connectingLoop()), method, timeout, body);
    }

    private Link open(Route route) {
        EventLoop loop = route.loop != null ? route.loop : loops.next();
        return new Link(loop, route.address, hello, () -> activeVersion.get(), tls, InetAddress::getByName);
    }

    private CompletableFuture<Bytes> call(Route route, int method, Duration timeout, Bytes[] body) {
        try {
            Link link = links.computeIfAbsent(route, this::open);
            if (closed) {
                link.close();
            }
            return link.call(method, timeout, body);
        } catch (IllegalArgumentException | RejectedExecutionException e) {
            return CompletableFuture.failedFuture(
                    new RpcException(Kind.UNREACHABLE, route.address + ": " + e.getMessage()));
        }
    }

    @Override
    public void disconnect(String address, String why) {
        links.forEach((route, link) -> {
            if (route.address.equals(address)) {
                link.disconnect(why);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        links.values().forEach(Link::close);
    }
}

package dev.switchyard.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds one host's address. The system's resolver blocks, for ten seconds or more when a name server is silent, so it
 * runs on a thread of its own and never on one that carries other connections.
 */
final class HostLookup {
    private static final Executor THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("host-lookup", true));
    /** After this, the last address is tried, so that a host that is up stays in reach while its name server is down. */
    private static final long FALLBACK_MS = 250;

    private static final long LIMIT_MS = 2_000;

    interface Resolver {
        InetAddress resolve(String host) throws UnknownHostException;
    }

    private final String host;
    private final Resolver resolver;
    private @Nullable CompletableFuture<InetAddress> lookup;
    private volatile @Nullable InetAddress last;

    HostLookup(String host, Resolver resolver) {
        this.host = host;
        this.resolver = resolver;
    }

    /** One thread calls it. At most one look-up is under way, however often it is called. */
    CompletableFuture<InetAddress> find() {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return CompletableFuture.completedFuture(literal);
        }
        if (lookup == null || lookup.isDone()) {
            lookup = start();
        }
        InetAddress known = last;
        return known == null
                ? lookup.copy().orTimeout(LIMIT_MS, TimeUnit.MILLISECONDS)
                : lookup.exceptionally(failure -> known).completeOnTimeout(known, FALLBACK_MS, TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<InetAddress> start() {
        CompletableFuture<InetAddress> found = new CompletableFuture<>();
        THREADS.execute(() -> {
            try {
                InetAddress address = resolver.resolve(host);
                last = address;
                found.complete(address);
            } catch (UnknownHostException | RuntimeException e) {
                found.completeExceptionally(e);
            }
        });
        return found;
    }
}

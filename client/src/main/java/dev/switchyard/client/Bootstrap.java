package dev.switchyard.client;

import dev.switchyard.routing.Layout;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/** Finds a cluster from its nodes' URLs. */
final class Bootstrap {
    private static final long RETRY_MS = 100;
    /** A client may be given a thousand URLs. */
    private static final int FIRST_ASKED = 8;

    private static final long WIDEN_MS = 500;

    private Bootstrap() {}

    /** A node serves Java clients on the port after its HTTP port. */
    static String clientAddress(String url) {
        String text = url.strip();
        try {
            URI uri = new URI(text.contains("://") ? text : "http://" + text).parseServerAuthority();
            if (!uri.getRawPath().matches("/*")) {
                throw new IllegalArgumentException(
                        "'" + url + "' has a path, but this client does not speak HTTP, so it"
                                + " cannot go through a proxy's route; give a node's own address, as in http://127.0.0.1:7400");
            }
            if (uri.getHost() != null && uri.getPort() > 0 && uri.getPort() < 65_535) {
                return uri.getHost() + ":" + (uri.getPort() + 1);
            }
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("'" + url + "' is not a node's URL: " + e.getReason(), e);
        }
        throw new IllegalArgumentException("'" + url + "' needs a host and a port, as in http://127.0.0.1:7400");
    }

    /** Asks a few nodes again and again, and ever more of them while none answers. It takes the first answer. */
    static Layout layout(Rpc rpc, List<String> addresses, Duration timeout) {
        CompletableFuture<Layout> first = new CompletableFuture<>();
        Map<String, RpcException> failures = new ConcurrentHashMap<>();
        List<Asker> askers = new ArrayList<>();
        addresses.forEach(address -> askers.add(new Asker(rpc, address, timeout, first, failures, addresses.size())));
        Collections.shuffle(askers);
        askFrom(0, askers);
        try {
            return first.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SwitchyardException("interrupted while connecting", e);
        } catch (ExecutionException | TimeoutException e) {
            for (RpcException failure : failures.values()) {
                if (isDenied(failure)) {
                    throw new SwitchyardException(
                            "the cluster refused the token or this client's release: " + failure.getMessage(), null);
                }
            }
            throw new SwitchyardException(explainSilence(addresses, failures), e);
        } finally {
            first.cancel(false);
        }
    }

    private static void askFrom(int from, List<Asker> askers) {
        int to = Math.min(askers.size(), Math.max(FIRST_ASKED, 2 * from));
        askers.subList(from, to).forEach(Asker::ask);
        if (to < askers.size()) {
            CompletableFuture.delayedExecutor(WIDEN_MS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> askFrom(to, askers));
        }
    }

    private static String explainSilence(List<String> addresses, Map<String, RpcException> failures) {
        return addresses.stream()
                .map(address -> failures.containsKey(address)
                        ? failures.get(address).getMessage()
                        : address + " did not answer")
                .collect(Collectors.joining(
                        "; ",
                        "no node answered on its client port, which is its HTTP port plus 1 (",
                        "). Is the cluster up, and is a CA file given exactly if it uses TLS?"));
    }

    private static boolean isDenied(RpcException failure) {
        return failure.kind() == RpcException.Kind.DENIED;
    }

    private record Asker(
            Rpc rpc,
            String address,
            Duration timeout,
            CompletableFuture<Layout> first,
            Map<String, RpcException> failures,
            int nodes) {

        void ask() {
            if (!first.isDone()) {
                Layout.fetch(rpc, address, timeout).whenComplete((layout, failure) -> {
                    if (failure == null) {
                        first.complete(layout);
                    } else {
                        failed(Failures.of(failure));
                    }
                });
            }
        }

        /** One node may not know a new token yet, so only a refusal by all of them is final. */
        private void failed(RpcException failure) {
            failures.put(address, failure);
            if (failures.values().stream().filter(Bootstrap::isDenied).count() == nodes) {
                first.completeExceptionally(failure);
            }
            CompletableFuture.delayedExecutor(RETRY_MS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(this::ask);
        }
    }
}

package dev.switchyard.load.send;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Destinations;
import dev.switchyard.client.api.Endpoints;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Chooses a node for each request as a load balancer would that routes by tenant. */
public final class TenantRouter {
    static final int ANY_NODE = -1;
    private static final long REFRESH_MS = 10_000;

    private final ClusterApi api;
    private final Map<String, Integer> numbers = new HashMap<>();
    private volatile Destinations table;

    public TenantRouter(Endpoints endpoints) {
        api = new ClusterApi(endpoints);
        table = fetch();
        List<URI> urls = endpoints.urls();
        urls.forEach(url -> numbers.put(url.getAuthority(), urls.indexOf(url)));
        table.groups().stream()
                .flatMap(List::stream)
                .filter(node -> !numbers.containsKey(node))
                .findFirst()
                .ifPresent(node -> {
                    throw new IllegalArgumentException(
                            "to route by tenant, give the URL of every node, also of " + node);
                });
    }

    /** Buckets of one group may share a request. */
    public List<Integer> groupOfBucket() {
        return table.groupOfBucket();
    }

    /** Keeps up with the leaders until the thread is interrupted. */
    public void follow() throws InterruptedException {
        while (true) {
            Thread.sleep(REFRESH_MS);
            try {
                table = fetch();
            } catch (ApiException e) {
                // Old advice costs only a hop.
            }
        }
    }

    int nodeOf(int bucket) {
        List<String> nodes = table.nodesOf(bucket);
        return nodes.isEmpty()
                ? ANY_NODE
                : numbers.getOrDefault(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())), ANY_NODE);
    }

    private Destinations fetch() {
        return api.get("/v1/destinations", Destinations.class);
    }
}

package dev.switchyard.load;

import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Hands out the nodes in turn, one for each read. A node that fails rests for a while and is then asked again: one that
 * has just come back is the likeliest to give a stale answer. Any thread may call it.
 */
final class EntryNodes {
    /** Each has a thread of its own. */
    private static final int MAX_NODES = 9;

    private static final long REST_NS = TimeUnit.SECONDS.toNanos(5);

    private final List<ClusterApi> nodes;
    private final long[] restsUntilNs;
    private int turn;

    EntryNodes(Endpoints endpoints) {
        nodes = IntStream.range(0, Math.min(endpoints.urls().size(), MAX_NODES))
                .mapToObj(node -> new ClusterApi(endpoints.only(node)).withPatience(Duration.ZERO))
                .toList();
        restsUntilNs = new long[nodes.size()];
        Arrays.fill(restsUntilNs, System.nanoTime());
    }

    synchronized ClusterApi next() {
        int first = turn + 1;
        for (int step = 0; step <= nodes.size(); step++) {
            turn = (first + step) % nodes.size();
            if (System.nanoTime() - restsUntilNs[turn] >= 0) {
                break;
            }
        }
        return nodes.get(turn);
    }

    /** Its place among the cluster's addresses. */
    int numberOf(ClusterApi node) {
        return nodes.indexOf(node);
    }

    synchronized void failed(ClusterApi node) {
        int index = numberOf(node);
        if (index >= 0) {
            restsUntilNs[index] = System.nanoTime() + REST_NS;
        }
    }
}

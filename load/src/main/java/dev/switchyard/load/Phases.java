package dev.switchyard.load;

import java.util.List;
import java.util.Map;

/**
 * Where the time of requests over HTTP went, as their replies told. Both maps are in milliseconds, by phase in order.
 *
 * @param hedged how many were also sent to a second node
 * @param typicalMs the mean of the middle fifth of requests
 * @param slowestMs the mean of the slowest 1%
 * @param last the nodes that requests waited for longest, worst first
 */
public record Phases(
        long requests, long hedged, Map<String, Double> typicalMs, Map<String, Double> slowestMs, List<Last> last) {
    /** Before the request was sent. */
    public static final String GENERATOR = "generator";
    /** What the node that answered did not see: the way there and back, its sockets, and earlier attempts. */
    public static final String OUTSIDE = "outside";

    /**
     * @param percent its share of all waiting for the slowest log
     * @param phase where those requests spent longest
     */
    public record Last(String node, double percent, String phase) {}
}

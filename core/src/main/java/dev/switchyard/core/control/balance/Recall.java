package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.NodeReports;

/**
 * How far back nodes know identities. Each forgets by its own room, and a log's leader alone judges its events.
 *
 * @param wantedSinceS the log time from which a node with room knows them
 */
public record Recall(NodeReports census, long wantedSinceS, long logTimeS, long nowMs) {
    /** Like machines fill at much the same time, so less would only move leaders to and fro. */
    private static final int FAR = 2;

    /** Whether one node has kept identities for far less time than another. */
    boolean isFarShorter(String node, String other) {
        return FAR * spanS(node) < spanS(other);
    }

    private long spanS(String node) {
        NodeReports.Heard heard = census.up(node, nowMs);
        long sinceS = heard == null ? logTimeS : heard.beat().remembered().certainSinceS();
        return Math.max(0, logTimeS - Math.max(wantedSinceS, sinceS));
    }
}

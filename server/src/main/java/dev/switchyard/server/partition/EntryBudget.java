package dev.switchyard.server.partition;

import dev.switchyard.core.partition.Cadence;
import dev.switchyard.routing.Tempo;

/**
 * How often a node's leaders may cut an entry. One costs as much as a few thousand events, so they share a number of them a
 * second. See journal/one-loop-for-an-entry.md.
 */
public record EntryBudget(long entriesPerS, long leastLingerMs, long mostLingerMs) {
    public static final EntryBudget OF_THIS_NODE = new EntryBudget(
            Long.getLong(
                    "switchyard.entriesPerSecond", usualFor(Runtime.getRuntime().availableProcessors())),
            Tempo.LEAST_MS,
            Long.getLong("switchyard.mostLingerMs", 125));

    /** How many times its share of logs a node may lead before they slow down. That covers all of a small cluster's. */
    private static final int MOST_SHARES = 3;

    private static final int LEADERS_FOR_TURNS = 16;
    private static final int TURNS = 4;

    /**
     * @param led how many logs this node leads
     * @param logs in the cluster, as {@code nodes} are
     */
    record Leaders(int led, int logs, int nodes) {
        /**
         * A request waits for its slowest log. So one that has moved here, from a node that is sick or gone, must not slow this
         * node's others down. The cluster writes no more entries than it did before the move.
         */
        int counted() {
            int share = Math.max(1, Math.round((float) logs / Math.max(1, nodes)));
            return Math.min(led, Math.max(share, (led + MOST_SHARES - 1) / MOST_SHARES));
        }
    }

    static long usualFor(int cores) {
        return cores < 4 ? 20L * cores : Math.min(400, 25L * cores);
    }

    /** For a node's inbox. Stored acks are asked for to save cost and waits for the slowest, so it never keeps the quickest beat. */
    public long inboxLingerMs() {
        return Math.min(mostLingerMs, Math.max(2 * leastLingerMs, 1000 / entriesPerS));
    }

    /** @param wallZeroMs see {@link TimelineFeed#wallZeroMs} */
    Cadence cadence(int log, Leaders leaders, long wantedMs, long wallZeroMs) {
        long affordableMs = leaders.counted() * 1000L / entriesPerS;
        // Routers send on these beats.
        long beatMs = affordableMs <= Tempo.QUICK_MS
                ? wantedMs
                : affordableMs <= Tempo.USUAL_MS
                        ? Tempo.USUAL_MS
                        : affordableMs <= 25 ? 25 : Math.max(50, affordableMs);
        long lingerMs = Math.max(leastLingerMs, Math.min(mostLingerMs, beatMs));
        long turnMs = leaders.led < LEADERS_FOR_TURNS ? 0 : log % TURNS * lingerMs / TURNS;
        return new Cadence(lingerMs, wallZeroMs + turnMs);
    }
}

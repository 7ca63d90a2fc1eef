package dev.switchyard.choice;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Spares the nodes whose cores are fuller than the others'. A node that leads two logs, or whose host holds it back, still
 * answers promptly while its logs fall behind. Taking requests is half of its work, and the only part that can move at once.
 * See {@code journal/twelve-machines.md}. Not thread-safe.
 */
final class Relief {
    /** Below this a node has room for bursts, and a sender should stay in its zone. */
    private static final double EASY = 0.75;

    /** A node sheds a fifth of its share a second for each tenth that it is too busy. Quicker would overshoot its readings. */
    private static final double GAIN_PER_S = 2;

    /** Enough to go on hearing from it. */
    private static final double LEAST_SHARE = 0.02;

    private static final long LOOK_NS = 100_000_000;
    private static final long FRESH_NS = 3_000_000_000L;

    private final double[] shares;
    private final double[] busy;
    private final long[] heardNs;
    private final RandomGenerator random;
    private boolean isAnyAffected;
    private long lookedNs;

    Relief(int nodes, RandomGenerator random) {
        this.random = random;
        shares = new double[nodes];
        busy = new double[nodes];
        heardNs = new long[nodes];
        Arrays.fill(shares, 1);
    }

    void heard(int node, int busyPercent, long nowNs) {
        busy[node] = busyPercent / 100.0;
        heardNs[node] = nowNs;
        if (!isAnyAffected && busy[node] > EASY) {
            isAnyAffected = true;
            lookedNs = nowNs;
        }
        if (isAnyAffected && nowNs - lookedNs >= LOOK_NS) {
            look(nowNs);
        }
    }

    /** The nodes that may have one request. */
    IntPredicate draw() {
        double lot = isAnyAffected ? random.nextDouble() : 0;
        return node -> lot < shares[node];
    }

    /** It aims at the median, so half of the nodes keep their whole share however busy all are. */
    private void look(long nowNs) {
        double seconds = Math.min(nowNs - lookedNs, FRESH_NS) / 1e9;
        lookedNs = nowNs;
        Arrays.setAll(busy, node -> nowNs - heardNs[node] < FRESH_NS ? busy[node] : 0);
        double[] ranked = busy.clone();
        Arrays.sort(ranked);
        double aim = Math.max(EASY, ranked[(ranked.length - 1) / 2]);
        isAnyAffected = ranked[ranked.length - 1] > EASY;
        for (int node = 0; node < shares.length; node++) {
            double share = shares[node] * Math.exp(GAIN_PER_S * seconds * (aim - busy[node]));
            shares[node] = Math.max(LEAST_SHARE, Math.min(1, share));
            isAnyAffected |= shares[node] < 1;
        }
    }
}

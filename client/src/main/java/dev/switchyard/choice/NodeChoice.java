package dev.switchyard.choice;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Which node a sender gives its next request, and when it sends a slow one to a second node. It draws two nodes of the
 * sender's zone and takes the quicker, unless one drawn from another zone is clearly quicker still. Always taking the best
 * would have all senders rush at one node. Nodes whose cores are full get {@link Relief}. See {@code journal/senders-choose.md}. Any thread may call it.
 */
public final class NodeChoice {
    public static final int NONE = -1;

    private static final double LEAST_HEDGE_NS = 100e6;
    private static final int REQUESTS_PER_HEDGE = 20;
    /** Requests are slow in bunches, so unused hedges are saved up, to this many. */
    private static final int MOST_SAVED_HEDGES = 100;

    /** Long enough to span several stalls of a node that stutters. It is then tried again. */
    private static final double FORGET_NS = 5e9;

    private static final double FAILURE_NS = 1e9;
    /** Nodes within this, or within a factor of 2, count as equal, so that noise does not make their loads uneven. */
    private static final double CLEARLY_NS = 20e6;
    /** How far one reply moves a running quantile. */
    private static final double STEP = 0.05;

    /** One request to one node. End it once, by {@link #answered} or {@link #failed}. */
    public static final class Attempt {
        private final Node node;
        private final long sentNs;

        private Attempt(Node node, long sentNs) {
            this.node = node;
            this.sentNs = sentNs;
        }
    }

    private static final class Node {
        final int number;

        /** Oldest first. */
        final Set<Attempt> open = new LinkedHashSet<>();

        double peakNs;
        long peakAtNs;

        Node(int number) {
            this.number = number;
        }
    }

    private final List<Node> nodes;
    private final int[] near;
    private final int[] far;
    private final RandomGenerator random;
    private final Relief relief;
    private double medianOwnNs = 1e6;
    /** The 95th percentile of whole requests. */
    private double slowNs = LEAST_HEDGE_NS;

    private int credit;

    /** @param isNear which nodes are in the sender's zone. If none is, all count as near. */
    public NodeChoice(int count, IntPredicate isNear, RandomGenerator random) {
        this.random = random;
        relief = new Relief(count, random);
        nodes = IntStream.range(0, count).mapToObj(Node::new).toList();
        IntPredicate close = IntStream.range(0, count).anyMatch(isNear) ? isNear : node -> true;
        near = IntStream.range(0, count).filter(close).toArray();
        far = IntStream.range(0, count).filter(close.negate()).toArray();
    }

    /** The node for a new request. */
    public int choose(long nowNs) {
        return choose(node -> true, nowNs);
    }

    /** The same, among some of the nodes. It is {@link #NONE} if there are none. */
    public synchronized int choose(IntPredicate among, long nowNs) {
        credit = Math.min(MOST_SAVED_HEDGES * REQUESTS_PER_HEDGE, credit + 1);
        int chosen = quickest(among.and(relief.draw()), nowNs);
        return chosen == NONE ? quickest(among, nowNs) : chosen;
    }

    /** When to ask {@link #hedge}. If most requests take over 100 ms, the few hedges go to those that are slow among them. */
    public synchronized long hedgeAfterNs() {
        return (long) Math.max(LEAST_HEDGE_NS, slowNs);
    }

    /** A second node for a request that is slow, or {@link #NONE} if 5% of requests have had one. */
    public int hedge(int first, long nowNs) {
        return hedge(node -> node != first, nowNs);
    }

    /** The same, among some of the nodes. */
    public synchronized int hedge(IntPredicate among, long nowNs) {
        int second = credit < REQUESTS_PER_HEDGE ? NONE : quickest(among, nowNs);
        credit -= second == NONE ? 0 : REQUESTS_PER_HEDGE;
        return second;
    }

    public synchronized Attempt begin(int node, long nowNs) {
        Attempt attempt = new Attempt(nodes.get(node), nowNs);
        attempt.node.open.add(attempt);
        return attempt;
    }

    /** A node is not blamed for its wait for the logs, which any other would have had too. */
    public synchronized void answered(Attempt attempt, AckTiming timing, long nowNs) {
        double tookNs = (double) (nowNs - attempt.sentNs);
        double ownNs = Math.max(1e3, tookNs - 1e3 * timing.elsewhereUs());
        medianOwnNs = towards(medianOwnNs, 0.5, ownNs);
        slowNs = towards(slowNs, 1 - 1.0 / REQUESTS_PER_HEDGE, tookNs);
        relief.heard(attempt.node.number, timing.busyPercent(), nowNs);
        end(attempt, ownNs, nowNs);
    }

    /** It was refused, or got no answer. */
    public synchronized void failed(Attempt attempt, long nowNs) {
        end(attempt, FAILURE_NS, nowNs);
    }

    private static double towards(double estimate, double quantile, double sample) {
        return estimate * Math.exp(STEP * (sample > estimate ? quantile : quantile - 1));
    }

    /** It keeps the peak and not the mean, since a node that stutters is quick most of the time. */
    private void end(Attempt attempt, double ownNs, long nowNs) {
        Node node = attempt.node;
        node.open.remove(attempt);
        node.peakNs = Math.max(ownNs, peakNs(node, nowNs));
        node.peakAtNs = nowNs;
    }

    private static double peakNs(Node node, long nowNs) {
        return node.peakNs == 0 ? 0 : node.peakNs * Math.exp(-Math.max(0, nowNs - node.peakAtNs) / FORGET_NS);
    }

    /** An overdue request tells of a stall while it lasts. */
    private double delayNs(int number, long nowNs) {
        Node node = nodes.get(number);
        double overdueNs =
                node.open.isEmpty() ? 0 : nowNs - node.open.iterator().next().sentNs - slowNs;
        return Math.max(medianOwnNs, Math.max(peakNs(node, nowNs), overdueNs));
    }

    /** For a request that has failed, which earns and costs no hedge. */
    public synchronized int quickest(IntPredicate among, long nowNs) {
        int one = draw(near, among, NONE);
        int other = draw(near, among, one);
        int best = one;
        if (other != NONE && !isClearlySlower(other, one, nowNs)) {
            boolean lessBusy =
                    nodes.get(other).open.size() < nodes.get(one).open.size();
            best = lessBusy || isClearlySlower(one, other, nowNs) ? other : one;
        }
        int away = draw(far, among, NONE);
        return best == NONE || (away != NONE && isClearlySlower(best, away, nowNs)) ? away : best;
    }

    private boolean isClearlySlower(int node, int than, long nowNs) {
        double otherNs = delayNs(than, nowNs);
        return delayNs(node, nowNs) > otherNs + Math.max(CLEARLY_NS, otherNs);
    }

    private int draw(int[] from, IntPredicate among, int except) {
        int first = from.length == 0 ? 0 : random.nextInt(from.length);
        for (int step = 0; step < from.length; step++) {
            int node = from[(first + step) % from.length];
            if (node != except && among.test(node)) {
                return node;
            }
        }
        return NONE;
    }
}

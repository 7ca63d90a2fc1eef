package dev.switchyard.routing;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.NodeChoice;
import dev.switchyard.routing.StoreProtocol.Node;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes at which one client stores, and a {@link NodeChoice} among them. It uses only as many as its rate needs: each costs a
 * connection and an inbox, and one that is seldom called has always just closed its inbox. Not thread-safe.
 */
final class InboxChoice {
    /** Of the sender's zone. It also uses half as many of other zones. */
    static final int LEAST_NODES = 4;

    static final long BYTES_PER_NODE_S = 1 << 20;

    /** A node that has turned a parcel away gets no other for so long. */
    static final long REST_MS = 250;

    /** Far longer than a node takes to open an inbox. */
    static final long REPLACE_AFTER_MS = 15_000;

    private static final long REVIEW_MS = 1_000;

    /** Of the highest recent rate, what is left after each review. */
    private static final double PEAK_KEPT = 0.95;

    private static final long NS_PER_MS = 1_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    /** One attempt's node. End it once, by {@link #stored}, {@link #turnedAway} or {@link #failed}. */
    record Pick(Candidate candidate, NodeChoice by, NodeChoice.Attempt attempt) {
        String address() {
            return candidate.node.address();
        }

        boolean isSilentSince(long sinceMs) {
            return candidate.heardMs < sinceMs;
        }
    }

    static final class Candidate {
        private final Node node;

        /** The lowest are used. They begin at random, so that clients spread over the cluster. */
        private double rank;

        private long heardMs;
        private long restsUntilMs;
        private long uselessSinceMs = NEVER;

        private Candidate(Node node, double rank) {
            this.node = node;
            this.rank = rank;
        }
    }

    private final @Nullable String zone;
    private final RandomGenerator random;
    private Map<Node, Candidate> known = Map.of();
    private List<Candidate> used = List.of();
    private NodeChoice choice;
    private int width = LEAST_NODES;
    private long reviewedMs;
    private long bytesSinceReview;
    private double peakBytesPerS;

    /** @param zone the sender's, if it has said */
    InboxChoice(@Nullable String zone, RandomGenerator random) {
        this.zone = zone;
        this.random = random;
        choice = new NodeChoice(0, node -> true, random);
    }

    void learn(List<Node> nodes) {
        Map<Node, Candidate> now = new HashMap<>();
        for (Node node : nodes) {
            now.put(
                    node,
                    Objects.requireNonNullElseGet(known.get(node), () -> new Candidate(node, random.nextDouble())));
        }
        known = now;
        select();
    }

    boolean isEmpty() {
        return used.isEmpty();
    }

    long hedgeAfterMs() {
        return choice.hedgeAfterNs() / NS_PER_MS;
    }

    /** For a new parcel. Null if every node rests. */
    @Nullable
    Pick first(int bytes, long nowMs) {
        bytesSinceReview += bytes;
        reviewIfDue(nowMs);
        return begin(choice.choose(usable(List.of(), nowMs), nowMs * NS_PER_MS), nowMs);
    }

    /** For a slow parcel, if the share of those that may have a second node allows. */
    @Nullable
    Pick hedge(Collection<String> tried, long nowMs) {
        return begin(choice.hedge(usable(tried, nowMs), nowMs * NS_PER_MS), nowMs);
    }

    /** For a parcel that is lost or was turned away. */
    @Nullable
    Pick instead(Collection<String> tried, long nowMs) {
        return begin(choice.quickest(usable(tried, nowMs), nowMs * NS_PER_MS), nowMs);
    }

    void stored(Pick pick, int busyPercent, long nowMs) {
        heard(pick, busyPercent, nowMs);
        pick.candidate.uselessSinceMs = NEVER;
    }

    /** It is not slow for that, and may have an inbox with room a moment later. */
    void turnedAway(Pick pick, int busyPercent, long nowMs) {
        heard(pick, busyPercent, nowMs);
        rest(pick.candidate, nowMs);
    }

    void failed(Pick pick, long nowMs) {
        pick.by.failed(pick.attempt, nowMs * NS_PER_MS);
        rest(pick.candidate, nowMs);
    }

    private static void heard(Pick pick, int busyPercent, long nowMs) {
        pick.by.answered(pick.attempt, new AckTiming().busy(busyPercent), nowMs * NS_PER_MS);
        pick.candidate.heardMs = nowMs;
    }

    private void rest(Candidate candidate, long nowMs) {
        candidate.restsUntilMs = nowMs + REST_MS;
        candidate.uselessSinceMs = Math.min(candidate.uselessSinceMs, nowMs);
        if (nowMs - candidate.uselessSinceMs >= REPLACE_AFTER_MS) {
            candidate.uselessSinceMs = NEVER;
            candidate.rank++;
            select();
        }
    }

    private IntPredicate usable(Collection<String> tried, long nowMs) {
        return number -> used.get(number).restsUntilMs <= nowMs
                && !tried.contains(used.get(number).node.address());
    }

    private @Nullable Pick begin(int number, long nowMs) {
        return number == NodeChoice.NONE
                ? null
                : new Pick(used.get(number), choice, choice.begin(number, nowMs * NS_PER_MS));
    }

    /** A new selection forgets which nodes are slow, so it widens in steps and narrows late. */
    private void reviewIfDue(long nowMs) {
        long sinceMs = nowMs - reviewedMs;
        if (sinceMs < REVIEW_MS) {
            return;
        }
        peakBytesPerS = Math.max(
                1000.0 * bytesSinceReview / sinceMs, peakBytesPerS * Math.pow(PEAK_KEPT, (double) sinceMs / REVIEW_MS));
        reviewedMs = nowMs;
        bytesSinceReview = 0;
        int needed = (int) (peakBytesPerS / BYTES_PER_NODE_S);
        if (needed > width || 4 * needed < width) {
            width = Math.max(LEAST_NODES, 2 * needed);
            select();
        }
    }

    private void select() {
        boolean hasNear = known.values().stream().anyMatch(this::isNear);
        List<Candidate> selected = Stream.concat(first(true, width), first(false, hasNear ? width / 2 : width))
                .sorted(Comparator.comparing(candidate -> candidate.node.address()))
                .toList();
        if (!selected.equals(used)) {
            used = selected;
            choice = new NodeChoice(selected.size(), number -> isNear(selected.get(number)), random);
        }
    }

    private Stream<Candidate> first(boolean near, int count) {
        return known.values().stream()
                .filter(candidate -> isNear(candidate) == near)
                .sorted(Comparator.comparingDouble(candidate -> candidate.rank))
                .limit(count);
    }

    private boolean isNear(Candidate candidate) {
        return zone != null && zone.equals(candidate.node.zone());
    }
}

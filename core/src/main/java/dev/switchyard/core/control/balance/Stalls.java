package dev.switchyard.core.control.balance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The long waits of all of one node's callers, second by second. A pause of the machine ends for all of them in the same
 * second, and so counts once. A lost packet holds up one caller, so no caller alone sees how often that happens.
 */
final class Stalls {
    /** TCP sends a lost packet again after 200 ms, and a call may begin a beat after a stall has. */
    static final int LEAST_WAIT_MS = 150;

    static final int SHORT_SPAN_MS = 8_500;
    static final int LONG_SPAN_MS = 30_000;

    /** Met if in so many seconds of the span, a node's callers waited at least so long. */
    private record Rule(int seconds, int spanMs, int leastMs) {}

    /** How much is asked. Any one rule suffices. */
    enum Proof {
        /** A stutter is caught within seconds. Longer stalls that come more seldom take longer to tell from chance. */
        USUAL(new Rule(6, SHORT_SPAN_MS, LEAST_WAIT_MS), new Rule(8, LONG_SPAN_MS, 400)),
        /** A lone witness may be the one that loses packets, but then it does not wait in every second. */
        OF_ONE_WITNESS(new Rule(8, SHORT_SPAN_MS, LEAST_WAIT_MS)),
        /** That a node is still sick. It has few callers once it leads nothing. */
        SLIGHT(new Rule(4, LONG_SPAN_MS, LEAST_WAIT_MS));

        @SuppressWarnings("ImmutableEnumChecker") // Nobody can change it.
        private final List<Rule> rules;

        Proof(Rule... rules) {
            this.rules = List.of(rules);
        }
    }

    /** One wait proves little of a witness. */
    private static final int WAITS_OF_A_WITNESS = 2;

    /** Up to this many nodes, there are too few callers for one of them to lose a packet in nearly every second. */
    static final int FEW_NODES = 4;

    /** So there, waits that end this far apart count apart. */
    private static final int MOMENT_MS = 250;

    /** In a larger cluster, the grid gives a leader about this many. */
    private static final int MOST_CALLERS = 32;

    enum Role {
        FOLLOWER,
        LEADER,
        /** The node itself waited, for a witness that nobody else waits for. */
        CALLER
    }

    private record Wait(String witness, Role role, int ms, long endedMs) {}

    private final int nodes;
    private final List<Wait> waits = new ArrayList<>();

    Stalls(int nodes) {
        this.nodes = nodes;
    }

    void add(String witness, Role role, LongWaits said, long saidMs) {
        said.getWaitsList().forEach(wait -> waits.add(new Wait(witness, role, wait.getMs(), saidMs - wait.getAgoMs())));
    }

    /** Leaves out the word of some. */
    Stalls without(Set<String> witnesses) {
        return only(wait -> !witnesses.contains(wait.witness));
    }

    Stalls notAs(Role role) {
        return only(wait -> wait.role != role);
    }

    Stalls asFollower() {
        return only(wait -> wait.role == Role.FOLLOWER);
    }

    private Stalls only(Predicate<Wait> kept) {
        Stalls some = new Stalls(nodes);
        waits.stream().filter(kept).forEach(some.waits::add);
        return some;
    }

    Set<String> witnesses() {
        Map<String, Integer> counts = new HashMap<>();
        waits.forEach(wait -> counts.merge(wait.witness, 1, Integer::sum));
        counts.values().removeIf(count -> count < WAITS_OF_A_WITNESS);
        return new TreeSet<>(counts.keySet());
    }

    /** The usual length of its stalls, if it keeps having them. */
    OptionalInt lengthMs(Proof proof, long nowMs) {
        return proof.rules.stream()
                .map(rule -> lengthMs(rule, nowMs))
                .flatMapToInt(OptionalInt::stream)
                .max();
    }

    private OptionalInt lengthMs(Rule rule, long nowMs) {
        // Among many senders, one or another loses a packet in every second.
        int senders = Math.max(1, Math.min(nodes, MOST_CALLERS) / 8);
        int apartMs = nodes <= FEW_NODES ? MOMENT_MS : 1000;
        List<Wait> counted = waits.stream()
                .filter(wait -> wait.ms >= rule.leastMs && nowMs - wait.endedMs <= rule.spanMs)
                .toList();
        // However many there are, a burst is no stutter.
        LongSummaryStatistics ends = counted.stream().mapToLong(Wait::endedMs).summaryStatistics();
        if (counted.isEmpty() || ends.getMax() - ends.getMin() < 1000L * (rule.seconds - 2)) {
            return OptionalInt.empty();
        }
        int[] lengthsMs =
                counted.stream()
                        .collect(Collectors.groupingBy(wait -> Math.floorDiv(wait.endedMs, apartMs)))
                        .values()
                        .stream()
                        .filter(together -> together.size() >= senders
                                || together.stream().anyMatch(wait -> wait.role == Role.FOLLOWER))
                        .mapToInt(together ->
                                together.stream().mapToInt(Wait::ms).max().orElseThrow())
                        .sorted()
                        .toArray();
        return lengthsMs.length < rule.seconds ? OptionalInt.empty() : OptionalInt.of(lengthsMs[lengthsMs.length / 2]);
    }
}

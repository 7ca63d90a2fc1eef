package dev.switchyard.core.control.balance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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

    private record Wait(String witness, boolean asFollower, int ms, long endedMs) {}

    private final List<Wait> waits = new ArrayList<>();

    /** @param asFollower whether the witness leads a group that the node follows, or else sends it events */
    void add(String witness, boolean asFollower, LongWaits said, long saidMs) {
        said.getWaitsList()
                .forEach(wait -> waits.add(new Wait(witness, asFollower, wait.getMs(), saidMs - wait.getAgoMs())));
    }

    /** Leaves out the word of some. */
    Stalls without(Set<String> witnesses) {
        return only(wait -> !witnesses.contains(wait.witness));
    }

    Stalls asFollower() {
        return only(Wait::asFollower);
    }

    private Stalls only(Predicate<Wait> kept) {
        Stalls some = new Stalls();
        waits.stream().filter(kept).forEach(some.waits::add);
        return some;
    }

    Set<String> witnesses() {
        Map<String, Integer> counts = new HashMap<>();
        waits.forEach(wait -> counts.merge(wait.witness, 1, Integer::sum));
        counts.values().removeIf(count -> count < WAITS_OF_A_WITNESS);
        return new TreeSet<>(counts.keySet());
    }

    /**
     * The usual length of its stalls, if it keeps having them.
     *
     * @param senders how many of the nodes that send it events must have waited in a second, if none of its leaders has
     */
    OptionalInt lengthMs(Proof proof, int senders, long nowMs) {
        return proof.rules.stream()
                .map(rule -> lengthMs(rule, senders, nowMs))
                .flatMapToInt(OptionalInt::stream)
                .max();
    }

    private OptionalInt lengthMs(Rule rule, int senders, long nowMs) {
        int[] lengthsMs = waits.stream()
                .filter(wait -> wait.ms >= rule.leastMs && nowMs - wait.endedMs <= rule.spanMs)
                .collect(Collectors.groupingBy(wait -> Math.floorDiv(wait.endedMs, 1000)))
                .values()
                .stream()
                .filter(second -> second.size() >= senders || second.stream().anyMatch(Wait::asFollower))
                .mapToInt(second -> second.stream().mapToInt(Wait::ms).max().orElseThrow())
                .sorted()
                .toArray();
        return lengthsMs.length < rule.seconds ? OptionalInt.empty() : OptionalInt.of(lengthsMs[lengthsMs.length / 2]);
    }
}

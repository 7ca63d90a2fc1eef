package dev.switchyard.load.verify;

import dev.switchyard.client.api.Owners;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.load.generate.Population;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BinaryOperator;

/** One window: what it must hold, and what readers have been told of it. The verifier's lock guards it. */
final class WindowAudit {
    private static final WindowState UNSEEN = new WindowState("pending", 0, false, null);
    private static final Comparator<Piece> OLDEST_FIRST = Comparator.comparing(
            Piece::state, Comparator.comparing(WindowState::sealed).thenComparingLong(WindowAudit::asOfS));

    final Window window;
    final Tally tally;
    /** The furthest state that any reply has shown. */
    WindowState seen = UNSEEN;
    /** The state in which, at least, every row has been checked. */
    WindowState checked = UNSEEN;

    Map<String, Long> eventsByOwner = Map.of();
    /** For each read that has begun and is not checked yet, the {@code as_of} that had been seen by then. */
    final Queue<Long> openReadsFromS = new PriorityQueue<>();

    private final Rules rules;
    private final Violations violations;
    private final Map<Numbers, Long> digests = new HashMap<>();
    /** By first series, the newest checked of the reads that together cover all rows. */
    private final Map<Integer, Piece> pieces = new HashMap<>();

    private List<String> ownersByBucket = List.of();
    private long epoch;

    private record Piece(WindowState state, Map<String, Long> eventsByOwner) {}

    private record Numbers(long version, int fromSeries, int toSeries) {}

    WindowAudit(Window window, Rules rules, Violations violations) {
        this.window = window;
        this.rules = rules;
        this.violations = violations;
        tally = new Tally(rules.population().seriesCount(), rules.settings().closesAtS(window));
    }

    static long asOfS(WindowState state) {
        Instant asOf = state.asOf();
        return asOf == null ? Long.MIN_VALUE : asOf.getEpochSecond();
    }

    /** Empty until a reader has been told. */
    List<String> ownersByBucket() {
        return ownersByBucket;
    }

    void sawOwners(Owners reply) {
        String[] table = new String[Partitioner.BUCKETS];
        Arrays.fill(table, "nobody");
        reply.owners().forEach((owner, buckets) -> buckets.forEach(bucket -> table[bucket] = owner));
        List<String> told = List.of(table);
        int listed = reply.owners().values().stream().mapToInt(List::size).sum();
        boolean eachOnce = listed == table.length
                && reply.owners().values().stream()
                                .flatMap(List::stream)
                                .distinct()
                                .count()
                        == listed;
        if (reply.isFixed() && !eachOnce) {
            wrong("its owners do not list each bucket exactly once");
        }
        if (!ownersByBucket.isEmpty() && (!ownersByBucket.equals(told) || epoch != reply.epoch())) {
            wrong("its owners changed after it opened");
        } else if (reply.isFixed()) {
            ownersByBucket = told;
            epoch = reply.epoch();
        }
    }

    /** @param before what had been seen when the read began */
    void sawState(WindowState before, WindowState state) {
        if (state.version() < before.version() || (before.sealed() && !state.equals(before))) {
            wrong("a read gave " + state + " after another gave " + before);
        }
        Settings settings = rules.settings();
        long earliestS = state.sealed() ? settings.sealsAtS(window) : settings.closesAtS(window);
        if (state.isFinal() && (asOfS(state) < earliestS || state.version() < 1)) {
            wrong("a read gave " + state + " too soon");
        }
        if (!seen.sealed() && state.version() >= seen.version() && (state.sealed() || asOfS(state) >= asOfS(seen))) {
            seen = state;
        } else if (state.version() > seen.version()) {
            wrong("one read gave " + state + " and another " + seen);
        }
    }

    /** Every event that was sent before the reply came must be in the tally. */
    void check(WindowState state, Reading rows) {
        long digest = rows.digest();
        Long earlier = digests.putIfAbsent(new Numbers(state.version(), rows.fromSeries, rows.toSeries), digest);
        if (earlier != null && earlier != digest) {
            wrong("version " + state.version() + " has had two sets of numbers");
        }
        Tally.Expected expected = tally.expected(rows.fromSeries, rows.toSeries, asOfS(state), state.sealed());
        for (int series = rows.fromSeries, at = 0; series < rows.toSeries; series++, at += 2) {
            long moreCount = rows.totals[at] - expected.totals()[at];
            long moreUnits = rows.totals[at + 1] - expected.totals()[at + 1];
            if (moreCount != 0 || moreUnits != 0) {
                Tally.Slack slack = expected.slack().get(series);
                if (slack == null || !slack.covers(moreCount, moreUnits)) {
                    wrong(describe(series, rows.totals[at], moreCount, moreUnits) + " in " + state);
                }
            }
        }
        Population population = rules.population();
        int sliced = population.slicedSeries();
        if (rows.toSeries <= sliced || (rows.fromSeries == sliced && rows.toSeries == population.seriesCount())) {
            pieces.merge(rows.fromSeries, new Piece(state, rows.eventsByOwner), BinaryOperator.maxBy(OLDEST_FIRST));
            if (pieces.size() > sliced / population.meters()) {
                joinPieces();
            }
        }
    }

    private void joinPieces() {
        checked = Collections.min(pieces.values(), OLDEST_FIRST).state();
        eventsByOwner = new HashMap<>();
        pieces.values()
                .forEach(piece ->
                        piece.eventsByOwner().forEach((owner, count) -> eventsByOwner.merge(owner, count, Long::sum)));
    }

    /** Whether a read in this state holds every event that has been accepted for the window. */
    boolean isComplete(WindowState state) {
        return state.sealed() || asOfS(state) > tally.lastLoggedS();
    }

    private String describe(int series, long count, long moreCount, long moreUnits) {
        Population population = rules.population();
        return "%s %s counts %d instead of %d, and its sum is off by %s"
                .formatted(
                        population.tenant(series),
                        population.meter(series),
                        count,
                        count - moreCount,
                        BigDecimal.valueOf(moreUnits, population.decimals()).toPlainString());
    }

    private void wrong(String why) {
        violations.add(window + ": " + why);
    }
}

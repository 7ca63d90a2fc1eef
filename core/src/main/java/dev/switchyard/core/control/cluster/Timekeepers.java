package dev.switchyard.core.control.cluster;

import dev.switchyard.core.control.clock.ClusterClock;
import dev.switchyard.core.control.cluster.NodeReports.Heard;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/** Gathers what nodes have said of the time. Every member has one vote, so no zone or machine has more than its share. */
public final class Timekeepers {
    private static final long CLOCK_FRESH_MS = 2500;
    /** A silent node counts for this long, so that the first few to speak after an outage are not taken for most. */
    private static final long AWAITED_MS = 60_000;

    private Timekeepers() {}

    public static ClusterClock.Readings read(Roster roster, NodeReports census, long nowMs) {
        List<String> voters = roster.seats().keySet().stream()
                .filter(node -> census.silentMs(node, nowMs) < AWAITED_MS)
                .toList();
        List<Heard> heard =
                voters.stream().map(census::last).filter(Objects::nonNull).toList();
        List<Heard> fresh = heard.stream()
                .filter(node -> nowMs - node.atMs() < CLOCK_FRESH_MS)
                .toList();
        return new ClusterClock.Readings(
                fresh.stream().map(Heard::clockOffsetMs).toList(),
                heard.stream()
                        .flatMapToLong(node -> witnessOffsetMs(node).stream())
                        .boxed()
                        .toList(),
                fresh.stream()
                        .filter(node -> node.beat().clockSynchronized())
                        .map(Heard::clockOffsetMs)
                        .toList(),
                reachedBy(Math.max(2, voters.size() / 2 + 1), heard),
                census.complete(roster, nowMs));
    }

    private static OptionalLong reachedBy(int nodes, List<Heard> heard) {
        long[] timesMs = heard.stream()
                .mapToLong(node ->
                        Math.max(node.clockOffsetMs(), witnessOffsetMs(node).orElse(Long.MIN_VALUE)))
                .sorted()
                .toArray();
        return timesMs.length < nodes ? OptionalLong.empty() : OptionalLong.of(timesMs[timesMs.length - nodes]);
    }

    private static OptionalLong witnessOffsetMs(Heard node) {
        Long witnessedMs = node.beat().witnessedMs();
        return witnessedMs == null ? OptionalLong.empty() : OptionalLong.of(witnessedMs - node.atMs());
    }
}

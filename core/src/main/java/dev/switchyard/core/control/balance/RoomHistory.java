package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.Growth;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** What placing by room remembers between rounds, so that a burst moves no replica and none moves back. */
final class RoomHistory {
    /** Rates are averaged over this share of the time that the room has left, since that is what they must foretell. */
    private static final double SHARE_OF_TIME_LEFT = 0.125;

    /** Logs of a cluster at its limit stall and catch up by turns, within about this time. */
    private static final long SWING_MS = 120_000;

    /** A large cluster's plan takes several rounds to make. */
    private static final long PLANNING_MS = 30_000;

    private static final long LEAST_AVERAGED_MS = 10_000;
    /** A new leader of control acts after this long, even if it would like to know more. */
    private static final long LONG_ENOUGH_MS = 300_000;

    private static final long LEAST_STAY_AWAY_MS = 600_000;

    private record Departure(GroupId group, String node) {}

    private record Averaged(Growth.Log log, long sinceMs, long atMs) {}

    private final Map<GroupId, Averaged> logs = new HashMap<>();
    private final Map<Departure, Long> awayUntilMs = new HashMap<>();
    private final Map<String, Long> processes = new HashMap<>();
    private final RoomPlan plan = new RoomPlan();
    private long averagedMs = LONG_ENOUGH_MS;
    private boolean outsized;
    private long planningEndsMs;
    private long restEndsMs;

    void look(Roster roster, NodeReports census, long nowMs) {
        logs.keySet().retainAll(roster.placement().keySet());
        awayUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
        // One that has restarted may have been given more room.
        awayUntilMs.keySet().removeIf(departure -> hasRestarted(departure.node, census, nowMs));
        census.allUp(nowMs)
                .forEach(node ->
                        processes.put(node.beat().member().name(), node.beat().process()));
        // A split halves every rate at once.
        if (roster.births() != null) {
            logs.clear();
        }
        census.leaders(nowMs).forEach((group, lead) -> {
            Growth growth = census.growth(lead.node(), nowMs);
            Growth.Log said = growth == null ? null : growth.logs().get(group);
            if (said != null) {
                logs.merge(group, new Averaged(said, nowMs, nowMs), this::blend);
            }
        });
    }

    private boolean hasRestarted(String node, NodeReports census, long nowMs) {
        NodeReports.Heard heard = census.up(node, nowMs);
        return heard != null
                && !Objects.equals(processes.get(node), heard.beat().process());
    }

    private Averaged blend(Averaged old, Averaged fresh) {
        double share = Math.min(
                1, (double) (fresh.atMs - old.atMs) / Math.max(1, Math.min(averagedMs, fresh.atMs - old.sinceMs)));
        double identitiesPerS = old.log.identities().perS() * (1 - share)
                + fresh.log.identities().perS() * share;
        double bytesPerS =
                old.log.entries().perS() * (1 - share) + fresh.log.entries().perS() * share;
        return new Averaged(
                new Growth.Log(
                        fresh.log.identities().at(identitiesPerS),
                        fresh.log.entries().at(bytesPerS)),
                old.sinceMs,
                fresh.atMs);
    }

    void note(RoomOutlook outlook) {
        long leftMs = (long) (outlook.horizonS() * 1000);
        averagedMs = Math.max(
                Math.max(LEAST_AVERAGED_MS, (long) (SHARE_OF_TIME_LEFT * leftMs)), Math.min(leftMs / 2, SWING_MS));
        outsized = outlook.hasOutsizedLog();
    }

    boolean hasOutsizedLog() {
        return outsized;
    }

    RoomPlan plan() {
        return plan;
    }

    boolean mayPlan(long nowMs) {
        return plan.isEmpty() ? nowMs >= restEndsMs : nowMs < planningEndsMs;
    }

    void planned(boolean begun, long nowMs) {
        planningEndsMs = begun ? nowMs + PLANNING_MS : planningEndsMs;
    }

    void copying(long nowMs) {
        restEndsMs = nowMs + SWING_MS;
    }

    /** With their average rates. */
    Map<GroupId, Growth.Log> logs() {
        Map<GroupId, Growth.Log> all = new HashMap<>();
        logs.forEach((group, averaged) -> all.put(group, averaged.log));
        return all;
    }

    /** Whether it has watched every log for long enough to go by its rate. A node that is nearly full cannot wait for that. */
    boolean knowsRates(Roster roster, boolean urgent, long nowMs) {
        long enoughMs = urgent ? LEAST_AVERAGED_MS : Math.min(averagedMs, LONG_ENOUGH_MS);
        return roster.placement().keySet().stream()
                .filter(GroupId::isPartition)
                .map(logs::get)
                .allMatch(log -> log != null && nowMs - log.sinceMs >= enoughMs);
    }

    void left(GroupId group, String node, long nowMs) {
        awayUntilMs.put(new Departure(group, node), nowMs + Math.max(LEAST_STAY_AWAY_MS, 2 * averagedMs));
    }

    boolean hasMovedAny() {
        return !awayUntilMs.isEmpty();
    }

    boolean hasLeft(GroupId group, String node) {
        return awayUntilMs.containsKey(new Departure(group, node));
    }
}

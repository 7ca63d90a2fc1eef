package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What the balancers remember between rounds, so that they act on what lasts and see the effect of one move before the next. */
public final class LoadHistory {
    /** A new leader's replay is over by then, and has left the node's reading of its CPU. */
    private static final long SETTLE_MS = 10_000;
    /** A large log is slow under any new leader, and so would be under the next one that it was passed on to. */
    private static final long WARM_MS = 30_000;
    /** A node that loses a log so soon after it was handed one was not up to it. */
    private static final long TRIAL_MS = 2 * WARM_MS;
    /** A node that leads this many has small ones. */
    private static final int MANY_LOGS = 4;
    /** Long enough for heartbeats to show who leads. */
    private static final long HEARD_MS = 3000;
    /** Every handover stops all senders for a moment, so rounds are a second apart for each node, up to this. */
    private static final int MOST_BETWEEN_ROUNDS_S = 60;

    /** A replica's move copies its whole log, so it takes more than a leader's. */
    private static final double OVERWORKED_CPU = 0.75;

    private static final long OVERWORKED_MS = 30_000;
    /** A node that has given up a replica takes none for evenness in this time. */
    private static final long UNBURDENED_MS = 600_000;
    /** A round's share in a node's lasting CPU, which so covers about 20 of them. */
    private static final double NEWEST_SHARE = 0.05;

    /** A worker that has work for this share of its time, waits for a core included, does not catch up. */
    private static final double RESTLESS_SHARE = 0.9;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final Map<String, Past> nodes = new HashMap<>();

    private final Returns returns = new Returns();
    private final RoomHistory room = new RoomHistory();
    private long roundMs = NEVER;
    private long troubledMs = NEVER;

    private static final class Past {
        final Rest rest = new Rest();
        final Rest afterLosingALog = new Rest();
        long gaveMs = NEVER;
        long tookMs = NEVER;
        long gainedLogMs = NEVER;
        int logs = MANY_LOGS;
        double lastingCpu = Double.NaN;
        long unburdenedMs = NEVER;
        long easyMs;
        long workersRestedMs;
        long unrelievableMs;

        Past(long nowMs) {
            easyMs = workersRestedMs = unrelievableMs = nowMs;
        }
    }

    /** Call it before each round. */
    public void look(Roster roster, NodeReports census, long nowMs) {
        nodes.keySet().retainAll(roster.seats().keySet());
        returns.look(roster, census, nowMs);
        room.look(roster, census, nowMs);
        Set<String> copying = new HashSet<>();
        roster.moves().keySet().forEach(group -> copying.addAll(roster.nodesOf(group)));
        roster.moves().values().forEach(copying::addAll);
        for (String node : roster.seats().keySet()) {
            Past past = of(node, nowMs);
            if (census.up(node, nowMs) != null) {
                double cpu = census.strain(node, nowMs).cpu();
                past.lastingCpu =
                        Double.isNaN(past.lastingCpu) ? cpu : past.lastingCpu + NEWEST_SHARE * (cpu - past.lastingCpu);
            }
            int logs = census.logsLedBy(node, nowMs);
            if (logs > past.logs && past.logs < MANY_LOGS) {
                past.gainedLogMs = nowMs;
            }
            if (logs < past.logs && nowMs - past.tookMs < TRIAL_MS) {
                past.afterLosingALog.begin(nowMs);
            }
            past.logs = logs;
            if (census.strain(node, nowMs).urgentCpu() < OVERWORKED_CPU || copying.contains(node)) {
                past.easyMs = nowMs;
            }
            if (census.busiestOwner(node, nowMs) < RESTLESS_SHARE) {
                past.workersRestedMs = nowMs;
            }
        }
    }

    public Returns returns() {
        return returns;
    }

    RoomHistory room() {
        return room;
    }

    /** Whether, at the last round, one log was growing too large for any node. Only spreading its tenants helps then. */
    public boolean hasOutsizedLog() {
        return room.hasOutsizedLog();
    }

    /** Its mean over the last rounds; 0 if it has not spoken. */
    double lastingCpu(String node, long nowMs) {
        double cpu = of(node, nowMs).lastingCpu;
        return Double.isNaN(cpu) ? 0 : cpu;
    }

    /** Notes whether the cluster as a whole is well, and returns whether it has been for longer than a lull. */
    boolean staysQuiet(boolean quiet, long nowMs) {
        troubledMs = quiet ? troubledMs : nowMs;
        return nowMs - troubledMs >= OVERWORKED_MS;
    }

    void unburdened(String node, long nowMs) {
        of(node, nowMs).unburdenedMs = nowMs;
    }

    boolean wasUnburdened(String node, long nowMs) {
        return nowMs - of(node, nowMs).unburdenedMs < UNBURDENED_MS;
    }

    /** Whether it has stayed very busy, although it had time to give its leaders away. */
    boolean isOverworked(String node, long nowMs) {
        Past past = of(node, nowMs);
        return nowMs - Math.max(past.easyMs, past.gaveMs) >= OVERWORKED_MS;
    }

    /** Whether windows have waited for its workers for longer than a new leader's replay takes. Acks may be prompt all the same. */
    boolean hasStarvedWorkers(String node, long nowMs) {
        return nowMs - of(node, nowMs).workersRestedMs >= OVERWORKED_MS;
    }

    /** Notes whether others could now relieve a node, and returns for how long that has been so. */
    long relievableForMs(String node, boolean relievable, long nowMs) {
        Past past = of(node, nowMs);
        if (!relievable) {
            past.unrelievableMs = nowMs;
        }
        return nowMs - past.unrelievableMs;
    }

    /** Whether handovers that could wait have waited long enough. */
    boolean isRoundDue(long nowMs) {
        return nowMs - roundMs >= 1000L * Math.min(nodes.size(), MOST_BETWEEN_ROUNDS_S);
    }

    void handed(String from, String to, long nowMs) {
        roundMs = nowMs;
        of(from, nowMs).gaveMs = nowMs;
        of(to, nowMs).tookMs = nowMs;
    }

    void relieved(String node, long nowMs) {
        of(node, nowMs).rest.begin(nowMs);
    }

    boolean rests(String node, long nowMs) {
        return of(node, nowMs).rest.lasts(nowMs);
    }

    /** Whether it has lately been handed a log and lost one again, as a leader with a bad disk or link does. */
    boolean couldNotKeepALog(String node, long nowMs) {
        return of(node, nowMs).afterLosingALog.lasts(nowMs);
    }

    /** Whether its readings show the effect of its last handover. */
    boolean isSettled(String node, long nowMs) {
        Past past = of(node, nowMs);
        return nowMs - Math.max(past.gaveMs, past.tookMs) >= SETTLE_MS;
    }

    /** Whether heartbeats have had time to show who leads since its last handover. */
    boolean isHeard(String node, long nowMs) {
        Past past = of(node, nowMs);
        return nowMs - Math.max(past.gaveMs, past.tookMs) >= HEARD_MS;
    }

    /** Whether a log that it has only just begun to lead may be what makes it busy or slow. */
    boolean isNewToLeading(String node, long nowMs) {
        Past past = of(node, nowMs);
        return nowMs - past.tookMs < SETTLE_MS || nowMs - past.gainedLogMs < WARM_MS;
    }

    private Past of(String node, long nowMs) {
        return nodes.computeIfAbsent(node, first -> new Past(nowMs));
    }
}

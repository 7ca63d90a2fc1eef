package dev.switchyard.routing;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Verdicts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where one sender, a gateway or a Java client, takes each log's events: to its leader, or to a relay in the {@link Grid}. A
 * relay is the leader of a log, so an election replaces one that is frozen, and no second detector of failures is needed.
 */
public final class GridRoute implements Leaders {
    /** Longer than an election. A log that cannot elect must not take its whole row with it. */
    static final long LEADERLESS_MS = 1_000;
    /** Finding a leader for the first time takes new connections, and impatience would add to a rush of them. */
    static final long UNSEEN_MS = 3_000;
    /** After this, a row goes back to the sender's own column, so that failures do not leave the grid uneven. */
    static final long DETOUR_MS = 10_000;
    /** For so long after its last event a log counts as in use, since its connections stay open about as long. */
    static final long IN_USE_MS = 30_000;

    /** A sender that can reach nobody must not go on to try everybody. */
    private static final int CHOICES = 3;
    /** A relayed run waits for two beats and a commit. */
    private static final long RELAYED_GRACE_MS = 300;

    private static final long SWEEP_MS = 1_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final Leaders leaders;
    private final Predicate<GroupId> isLedHere;
    private final LongSupplier clockMs;
    private final Map<Integer, Row> rows = new HashMap<>();
    private final Map<GroupId, Long> usedMs = new HashMap<>();
    private volatile @Nullable Grid grid;
    private int column;
    private long sweptMs;

    /** It names leaders until it is told to {@link #use} a grid. */
    public GridRoute(Leaders leaders, Predicate<GroupId> isLedHere, LongSupplier clockMs) {
        this.leaders = leaders;
        this.isLedHere = isLedHere;
        this.clockMs = clockMs;
    }

    /**
     * The column changes only with the grid, since each change opens new connections.
     *
     * @param newGrid null in a cluster so small that senders call every leader
     */
    public synchronized void use(@Nullable Grid newGrid, int newColumn) {
        if (newGrid == null || !newGrid.equals(grid)) {
            grid = newGrid;
            column = newColumn;
            rows.clear();
        }
    }

    @Override
    public @Nullable String leader(GroupId log) {
        Grid known = grid;
        return known == null || isLedHere.test(log) ? leaders.leader(log) : nextHop(known, log);
    }

    @Override
    public long handoverGraceMs() {
        return grid == null ? leaders.handoverGraceMs() : RELAYED_GRACE_MS;
    }

    /**
     * The carrier for the addresses that this route names.
     *
     * @param toRelays serves for leaders too, since a relay judges the runs of its own logs
     */
    public Carrier carrier(Carrier toLeaders, Carrier toRelays) {
        return (address, runs) -> {
            if (grid == null) {
                return toLeaders.carry(address, runs);
            }
            List<CompletableFuture<Verdicts>> answers = toRelays.carry(address, runs);
            answers.get(0).whenComplete((verdicts, failure) -> {
                if (failure != null) {
                    passOver(address);
                }
            });
            return answers;
        };
    }

    private synchronized void passOver(String relay) {
        rows.values().stream().filter(row -> relay.equals(row.relay)).forEach(row -> row.detour(clockMs.getAsLong()));
    }

    /** A sender that uses no more logs than the grid has rows, as one that routes by tenant does, gains nothing by relays. */
    private synchronized @Nullable String nextHop(Grid known, GroupId log) {
        long nowMs = clockMs.getAsLong();
        if (nowMs - sweptMs >= SWEEP_MS) {
            sweptMs = nowMs;
            usedMs.values().removeIf(atMs -> nowMs - atMs >= IN_USE_MS);
        }
        boolean isNew = usedMs.put(log, nowMs) == null;
        if (usedMs.size() > known.rows()) {
            return rows.computeIfAbsent(known.rowOf(log.value()), first -> new Row(known, first))
                    .choose(nowMs);
        }
        // A new log waits one round, which shows how many more there are. Else every sender would call the first few.
        return isNew ? null : leaders.leader(log);
    }

    private final class Row {
        private final Grid in;
        private final int firstLog;
        private int choice;
        private long chosenMs;
        private long patienceMs = UNSEEN_MS;
        private long leaderlessSinceMs = NEVER;
        private @Nullable String relay;

        Row(Grid in, int firstLog) {
            this.in = in;
            this.firstLog = firstLog;
        }

        @Nullable
        String choose(long nowMs) {
            if (choice != 0 && nowMs - chosenMs >= DETOUR_MS && leaderOf(0) != null) {
                choice = 0;
            }
            relay = leaderOf(choice);
            if (relay != null) {
                patienceMs = LEADERLESS_MS;
                leaderlessSinceMs = NEVER;
            } else if (leaderlessSinceMs == NEVER) {
                leaderlessSinceMs = nowMs;
            } else if (nowMs - leaderlessSinceMs >= patienceMs) {
                detour(nowMs);
            }
            return relay;
        }

        void detour(long nowMs) {
            choice = (choice + 1) % CHOICES;
            chosenMs = nowMs;
            patienceMs = UNSEEN_MS;
            leaderlessSinceMs = NEVER;
            relay = null;
        }

        private @Nullable String leaderOf(int nthChoice) {
            return leaders.leader(GroupId.partition(in.relayOf(firstLog, column + nthChoice)));
        }
    }
}

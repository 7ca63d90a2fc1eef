package dev.switchyard.core.timeline;

import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every tick and epoch that control has committed. Immutable. Any copy is a prefix of control's, so it can be taken
 * from anywhere. Log time is 0 before the first tick.
 *
 * @param runs unbroken runs of ticks, so the size grows with outages and not with time
 */
public record Timeline(List<Run> runs, Routing routing) {
    public static final Timeline EMPTY = new Timeline(List.of(), Routing.EMPTY);
    private static final int MAX_TICKS_AT_ONCE = 4096;

    public record Run(long firstS, long lastS) {}

    /** With no tick yet, and an epoch in which one version owns every bucket. */
    public static Timeline founding(String version, boolean closed) {
        return founding(version, closed, ClusterVersion.FIRST);
    }

    public static Timeline founding(String version, boolean closed, int clusterVersion) {
        Integer raised = clusterVersion == ClusterVersion.FIRST ? null : clusterVersion;
        return EMPTY.with(new Epoch(
                1, 0, Map.of(version, BucketSet.ALL), Map.of(), null, null, null, raised, closed, null, null));
    }

    public long timeS() {
        return runs.isEmpty() ? 0 : runs.get(runs.size() - 1).lastS();
    }

    /** The last tick before that time; 0 if there is none. */
    public long tickBeforeS(long timeS) {
        return runs.stream()
                .filter(run -> run.firstS() < timeS)
                .mapToLong(run -> Math.min(run.lastS(), timeS - 1))
                .max()
                .orElse(0);
    }

    /** The time that lies so many ticks before another. It leaves out outages, in which log time jumps. */
    public long ticksBeforeS(long timeS, long ticks) {
        long endS = timeS;
        long left = ticks;
        for (int i = runs.size() - 1; i >= 0 && left > 0; i--) {
            Run run = runs.get(i);
            if (run.firstS() <= timeS) {
                endS = Math.min(timeS, run.lastS());
                long taken = Math.min(left, endS - run.firstS() + 1);
                endS -= taken;
                left -= taken;
            }
        }
        return endS - left;
    }

    /** The first tick at or after that time, or the last of all. */
    public long tickFromS(long timeS) {
        return runs.stream()
                .filter(run -> run.lastS() >= timeS)
                .mapToLong(run -> Math.max(run.firstS(), timeS))
                .min()
                .orElse(timeS());
    }

    /** Without the ticks after that time. */
    public Timeline until(long lastS) {
        return lastS >= timeS() ? this : new Timeline(ticksBetween(0, lastS), routing);
    }

    /** Both included. */
    public List<Run> ticksBetween(long firstS, long lastS) {
        return runs.stream()
                .filter(run -> run.lastS() >= firstS && run.firstS() <= lastS)
                .map(run -> new Run(Math.max(run.firstS(), firstS), Math.min(run.lastS(), lastS)))
                .toList();
    }

    /** With those ticks in the place of all its own up to their last. It is sound only while no log has had any. */
    public Timeline beginningWith(List<Run> past) {
        if (past.isEmpty()
                || runs.isEmpty()
                || runs.subList(0, Math.min(runs.size(), past.size())).equals(past)) {
            return this;
        }
        List<Run> later = ticksBetween(past.get(past.size() - 1).lastS() + 1, Long.MAX_VALUE);
        return later.isEmpty()
                ? this
                : new Timeline(Stream.concat(past.stream(), later.stream()).toList(), routing);
    }

    /** A tick that does not advance log time is void. */
    public Timeline withTick(long tickS) {
        if (tickS <= timeS()) {
            return this;
        }
        List<Run> longer = new ArrayList<>(runs);
        boolean unbroken = !runs.isEmpty() && tickS == timeS() + 1;
        longer.add(new Run(unbroken ? longer.remove(longer.size() - 1).firstS() : tickS, tickS));
        return new Timeline(longer, routing);
    }

    /** Adds an epoch from the first boundary after every tick so far. It replaces any that is not yet in effect. */
    public Timeline withEpoch(Map<String, BucketSet> owners, Map<String, BucketSet> shadows, Settings settings) {
        return withEpoch(owners, shadows, null, null, settings);
    }

    public Timeline withEpoch(
            Map<String, BucketSet> owners,
            Map<String, BucketSet> shadows,
            @Nullable GuardTerms guard,
            @Nullable LedgerOrder order,
            Settings settings) {
        if (routing.epochs().isEmpty()) {
            return with(new Epoch(1, 0, owners, shadows, guard, order, null));
        }
        Epoch last = routing.newest();
        return with(new Epoch(
                last.number() + 1,
                settings.nextBoundaryS(timeS()),
                owners,
                shadows,
                guard,
                order,
                last.logs(),
                last.raisedVersion(),
                last.closed(),
                null,
                last.widths()));
    }

    /** Doubles the logs. */
    public Timeline withSplit(Settings settings) {
        Epoch last = routing.newest();
        return withSameOwners(
                new LogCount(2 * last.logCount(settings), timeS()),
                last.raisedVersion(),
                last.closed(),
                null,
                settings);
    }

    public Timeline withWidths(Widths widths, Settings settings) {
        Epoch last = routing.newest();
        return withSameOwners(last.logs(), last.raisedVersion(), last.closed(), null, widths, settings);
    }

    public Timeline withClusterVersion(int version, Settings settings) {
        return withSameOwners(routing.newest().logs(), version, routing.closed(), null, settings);
    }

    /** Closes the logs to events, or opens them again. */
    public Timeline withClosed(boolean closed, Settings settings) {
        return withSameOwners(routing.newest().logs(), routing.newest().raisedVersion(), closed, null, settings);
    }

    /** Notes a version's new build, unless neither that nor the one before defines a level. */
    public Timeline withLevels(LevelMeters levels, Settings settings) {
        return levels.meters().isEmpty() && routing.levelsOf(levels.version()).isEmpty()
                ? this
                : withSameOwners(
                        routing.newest().logs(), routing.newest().raisedVersion(), routing.closed(), levels, settings);
    }

    private Timeline withSameOwners(
            @Nullable LogCount logs,
            @Nullable Integer version,
            boolean closed,
            @Nullable LevelMeters levels,
            Settings settings) {
        return withSameOwners(logs, version, closed, levels, routing.newest().widths(), settings);
    }

    private Timeline withSameOwners(
            @Nullable LogCount logs,
            @Nullable Integer version,
            boolean closed,
            @Nullable LevelMeters levels,
            @Nullable Widths widths,
            Settings settings) {
        Epoch last = routing.newest();
        return with(new Epoch(
                last.number() + 1,
                settings.nextBoundaryS(timeS()),
                last.owners(),
                last.shadows(),
                last.guard(),
                null,
                logs,
                version,
                closed,
                levels,
                widths));
    }

    private Timeline with(Epoch epoch) {
        return new Timeline(runs, routing.with(List.of(epoch)));
    }

    /** What a copy that has reached this log time and epoch needs next; null if nothing. */
    public @Nullable Advance after(long timeS, long epochNumber) {
        int run = runs.size();
        while (run > 0 && runs.get(run - 1).lastS() > timeS) {
            run--;
        }
        long[] ticksS = runs.subList(run, runs.size()).stream()
                .flatMapToLong(r -> LongStream.rangeClosed(Math.max(r.firstS(), timeS + 1), r.lastS()))
                .limit(MAX_TICKS_AT_ONCE)
                .toArray();
        List<Epoch> all = routing.epochs();
        List<Epoch> epochs = all.subList((int) Math.min(epochNumber, all.size()), all.size());
        return ticksS.length == 0 && epochs.isEmpty() ? null : new Advance(timeS, epochNumber, epochs, ticksS);
    }

    /** Extends a copy. An advance that does not join on is ignored. */
    public Timeline with(Advance advance) {
        if (!advance.joins(timeS(), routing.newestNumber())) {
            return this;
        }
        Timeline longer = new Timeline(runs, routing.with(advance.epochs()));
        for (long tickS : advance.ticksS()) {
            longer = longer.withTick(tickS);
        }
        return longer;
    }
}

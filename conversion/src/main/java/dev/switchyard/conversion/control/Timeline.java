package dev.switchyard.conversion.control;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Every tick and epoch that control has committed. Immutable. Any copy is a prefix of control's, so it can be taken
 * from anywhere. Log time is 0 before the first tick.
 *
 * @param runs unbroken runs of ticks, so the size grows with outages and not with time
 */
record Timeline(List<Run> runs, Routing routing) {
    public static final Timeline EMPTY = new Timeline(List.of(), Routing.EMPTY);

    public record Run(long firstS, long lastS) {}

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

    /** The first tick at or after that time, or the last of all. */
    public long tickFromS(long timeS) {
        return runs.stream()
                .filter(run -> run.lastS() >= timeS)
                .mapToLong(run -> Math.max(run.firstS(), timeS))
                .min()
                .orElse(timeS());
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
        LogCount logs = routing.epochs().isEmpty() ? null : routing.newest().logs();
        return withEpoch(owners, shadows, guard, order, logs, settings);
    }

    /** Doubles the logs, in an epoch that is otherwise like the last. */
    public Timeline withSplit(Settings settings) {
        Epoch last = routing.newest();
        return withEpoch(
                last.owners(),
                last.shadows(),
                last.guard(),
                null,
                new LogCount(2 * last.logCount(settings), timeS()),
                settings);
    }

    private Timeline withEpoch(
            Map<String, BucketSet> owners,
            Map<String, BucketSet> shadows,
            @Nullable GuardTerms guard,
            @Nullable LedgerOrder order,
            @Nullable LogCount logs,
            Settings settings) {
        long effectiveFromS = routing.epochs().isEmpty() ? 0 : settings.nextBoundaryS(timeS());
        Epoch epoch = new Epoch(routing.newestNumber() + 1, effectiveFromS, owners, shadows, guard, order, logs);
        return new Timeline(runs, routing.with(List.of(epoch)));
    }
}

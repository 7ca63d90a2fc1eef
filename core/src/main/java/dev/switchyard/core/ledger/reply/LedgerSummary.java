package dev.switchyard.core.ledger.reply;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.WorkStatus;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the ledger stands.
 *
 * @param timeS its log time
 * @param epoch the newest epoch that it has
 * @param lanes every lane that an epoch has named, but for those that drained over an hour ago
 * @param recent the states of the newest opened windows of each size, oldest first
 * @param comparisons the newest ones of shadows on trial, oldest first
 * @param toMend the backfills that recomputes have yet to restate
 * @param levelsInDoubt why the levels of all windows to come may be wrong, if they may
 * @param openFlaws a few that an operator can end, in words
 * @param work what is under way, from the third cluster version on
 */
public record LedgerSummary(
        long timeS,
        long epoch,
        List<LaneProgress> lanes,
        List<WindowState> recent,
        List<Comparison> comparisons,
        Sealing sealing,
        List<Order> toMend,
        long ignoredCommits,
        long refusedCommits,
        Memory memory,
        @Nullable String levelsInDoubt,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> openFlaws,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<WorkStatus> work) {
    /** With no flaws and no work. */
    public LedgerSummary(
            long timeS,
            long epoch,
            List<LaneProgress> lanes,
            List<WindowState> recent,
            List<Comparison> comparisons,
            Sealing sealing,
            List<Order> toMend,
            long ignoredCommits,
            long refusedCommits,
            Memory memory,
            @Nullable String levelsInDoubt) {
        this(
                timeS,
                epoch,
                lanes,
                recent,
                comparisons,
                sealing,
                toMend,
                ignoredCommits,
                refusedCommits,
                memory,
                levelsInDoubt,
                List.of(),
                List.of());
    }

    /** As of its newest epoch. */
    public int logs() {
        return lanes.stream().mapToInt(lane -> lane.cursorsS().length).min().orElse(0);
    }

    /**
     * What unsealed windows take of the leader's heap.
     *
     * @param holding whether workers that are far ahead of the slowest are told to wait
     */
    public record Memory(long bytes, long limitBytes, boolean holding) {}

    /**
     * How far one lane has committed.
     *
     * @param cursorsS by partition
     * @param drained whether every window opened so far in which it has a bucket is sealed (for a shadow: compared)
     */
    public record LaneProgress(Lane lane, long[] cursorsS, long busyUntilS, boolean drained) {}

    /**
     * @param version 0 while the window is pending
     * @param incomplete whether a read of all its rows would call it so
     */
    public record WindowState(Window window, long epoch, long version, boolean sealed, boolean incomplete) {}
}

package dev.switchyard.core.adjustment;

import dev.switchyard.core.block.EventRange;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;

/**
 * The runs of restating that may record. Two with different builds would leave the windows that they share mixed, so the
 * later ends the earlier. That needs no guess at whether the earlier one's node is alive.
 */
public record RestateRuns(SortedStore store) {
    static final int BEGINS = -6;
    private static final int BEGINS_IF_FREE = -7;
    private static final int ENDS = -8;

    /**
     * @param id not 0
     * @param yields whether the cluster began it by itself, so that it must not end an operator's
     */
    public record Run(long id, long fromS, long untilS, String build, boolean yields) {
        /** One that yields has a single window, and leaves its rows as they are, which an operator's of any build does not. */
        private boolean clashesWith(Run other) {
            if (yields || other.yields) {
                return (yields && isWithin(other)) || (other.yields && other.isWithin(this));
            }
            return fromS < other.untilS && other.fromS < untilS && !build.equals(other.build);
        }

        private boolean isWithin(Run other) {
            return other.fromS <= fromS && untilS <= other.untilS;
        }
    }

    public static AdjustmentSlice beginning(long id, Window span, String version, String build, boolean yields) {
        int kind = yields ? BEGINS_IF_FREE : BEGINS;
        return AdjustmentSlice.empty(new AdjustmentSlice.Basis(
                        kind, span.startS(), span.endS(), EventRange.ALL, 0, Map.of(version, build)))
                .ofRun(id);
    }

    public static AdjustmentSlice ending(long id) {
        return AdjustmentSlice.empty(new AdjustmentSlice.Basis(ENDS, 0, 0)).ofRun(id);
    }

    public static boolean beginsAnOperators(AdjustmentSlice slice) {
        return slice.basis().partition() == BEGINS;
    }

    /** Ends all but those that the cluster began by itself. */
    public void endOperators() {
        list().removeIf(run -> !run.yields);
    }

    public List<Run> all() {
        return list().all();
    }

    /** Returns whether that is all: it was a mark, or its run has ended. */
    boolean take(AdjustmentSlice slice) {
        if (slice.run() == 0) {
            return false;
        }
        AdjustmentSlice.Basis basis = slice.basis();
        boolean running = all().stream().anyMatch(run -> run.id == slice.run());
        if (basis.partition() == ENDS) {
            list().removeIf(run -> run.id == slice.run());
        } else if (!running && (basis.partition() == BEGINS || basis.partition() == BEGINS_IF_FREE)) {
            String build = basis.builds().values().iterator().next();
            begin(new Run(slice.run(), basis.from(), basis.through(), build, basis.partition() == BEGINS_IF_FREE));
        }
        return !running || basis.partition() <= BEGINS;
    }

    private void begin(Run run) {
        if (!run.yields || all().stream().noneMatch(other -> !other.yields && other.clashesWith(run))) {
            list().removeIf(run::clashesWith);
            list().add(run);
        }
    }

    /** An operator has given that span up, but for the mends of some windows. */
    void endWithin(long fromS, long untilS, List<Window> mending) {
        list().removeIf(run -> fromS <= run.fromS
                && run.untilS <= untilS
                && !(run.yields && mending.contains(new Window(run.untilS - run.fromS, run.fromS))));
    }

    void endThoseOf(String build) {
        list().removeIf(run -> run.build.equals(build));
    }

    private StoredList<Run> list() {
        return new StoredList<>(store, AdjustmentKeys.RUNS, Run.class);
    }
}

package dev.switchyard.core.level;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Follows one key after another through time, for the plain or the adjusted totals. Each size of window has its own level. */
final class KeyWalk {
    interface Biller {
        void bill(Step level, long fromNanos, long untilNanos);
    }

    private final Step.Totals totals;
    private final Biller biller;
    private final List<Long> sizesS;
    private final long[] boundariesS;
    /** For each boundary, the size that is billed from there on. */
    private final int[] billedSizes;

    // By size.
    private final @Nullable Step[] levels;
    private final long[] endsNanos;
    private List<Undefined> undefined = List.of();

    private long checkpointNanos;
    private int passed;
    private long nowNanos;
    /** For each boundary, the largest windows' level there. */
    private final @Nullable Step[] held;

    KeyWalk(LevelSpan span, Step.Totals totals, Biller biller) {
        this.totals = totals;
        this.biller = biller;
        sizesS = span.sizesS();
        boundariesS = span.boundariesS();
        billedSizes = Arrays.stream(boundariesS).mapToInt(span::sizeAt).toArray();
        held = new Step[boundariesS.length];
        levels = new Step[sizesS.size()];
        endsNanos = new long[levels.length];
    }

    /** @param undefinedBySize it need say nothing of the time before the checkpoint */
    void begin(List<Undefined> undefinedBySize, long fromCheckpointNanos) {
        undefined = undefinedBySize;
        checkpointNanos = fromCheckpointNanos;
        Arrays.fill(levels, null);
        passed = 0;
    }

    /** All of the key's steps at its next time, in order. */
    void take(List<Step> steps) {
        long timeNanos = steps.get(0).timeNanos();
        moveTo(timeNanos);
        for (int size = 0; size < levels.length; size++) {
            Step winner = winner(steps, size);
            if (winner != null) {
                set(
                        size,
                        Objects.requireNonNull(winner.amount()).signum() == 0 ? null : winner,
                        Math.max(timeNanos, checkpointNanos));
            }
        }
    }

    void end() {
        moveTo(Long.MAX_VALUE);
    }

    /** After the end: the level that held at the span's opening or closing, if any did. */
    @Nullable
    Step heldAt(long timeS) {
        return held[Arrays.binarySearch(boundariesS, timeS)];
    }

    private @Nullable Step winner(List<Step> steps, int size) {
        if (steps.size() == 1) {
            Step only = steps.get(0);
            return counts(only, size) && only.amount() != null ? only : null;
        }
        Map<Object, Step> byRow = new HashMap<>();
        for (Step step : steps) {
            if (counts(step, size) && step.replaces()) {
                byRow.remove(step.rowName());
            }
            if (counts(step, size) && step.amount() != null) {
                byRow.merge(step.rowName(), step, BinaryOperator.minBy(Step.TIES));
            }
        }
        return byRow.values().stream().min(Step.TIES).orElse(null);
    }

    private boolean counts(Step step, int size) {
        return step.size() == size && (step.totals() == Step.Totals.BOTH || step.totals() == totals);
    }

    private void moveTo(long timeNanos) {
        for (; passed < boundariesS.length && LevelSpan.nanos(boundariesS[passed]) <= timeNanos; passed++) {
            billUntil(LevelSpan.nanos(boundariesS[passed]));
            held[passed] = stillHolding(levels.length - 1);
            for (int size = levels.length - 2; size >= 0; size--) {
                if (boundariesS[passed] % sizesS.get(size + 1) == 0) {
                    set(size, stillHolding(size + 1), nowNanos);
                }
            }
        }
        billUntil(timeNanos);
    }

    private @Nullable Step stillHolding(int size) {
        Step level = levels[size];
        return level != null && endsNanos[size] >= nowNanos && level.expiresAtNanos() > nowNanos ? level : null;
    }

    private void set(int size, @Nullable Step level, long fromNanos) {
        levels[size] = level;
        if (level != null) {
            endsNanos[size] =
                    Math.min(level.expiresAtNanos(), undefined.get(size).firstFrom(fromNanos));
        }
    }

    private void billUntil(long timeNanos) {
        int size = passed == 0 ? -1 : billedSizes[passed - 1];
        Step level = size < 0 ? null : levels[size];
        if (level != null && nowNanos < Math.min(timeNanos, endsNanos[size])) {
            biller.bill(level, nowNanos, Math.min(timeNanos, endsNanos[size]));
        }
        nowNanos = timeNanos;
    }
}

package dev.switchyard.core.level;

import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows one key after another through time, for the plain or the adjusted totals. Each size of window has its own level. */
final class KeyWalk {
    interface Biller {
        void bill(Step level, long fromNanos, long untilNanos);
    }

    /** Of the key's latest level, which may have ended since. */
    private record Wait(long patchNanos, long lastHeldNanos) {
        static final Wait NONE = new Wait(Step.NO_PATCH, Long.MIN_VALUE);

        Wait endedBy(long timeNanos) {
            return timeNanos < lastHeldNanos ? new Wait(patchNanos, timeNanos) : this;
        }
    }

    private final Step.Totals totals;
    private final Biller biller;
    private final Consumer<Step> onAmbiguity;
    private final long spanFromNanos;
    private final List<Long> sizesS;
    private final long[] boundariesS;
    /** For each boundary, the size that is billed from there on. */
    private final int[] billedSizes;

    // By size.
    private final @Nullable Step[] levels;
    private final long[] endsNanos;
    private final Wait[] waits;
    private List<Undefined> undefined = List.of();

    private long checkpointNanos;
    private int passed;
    private long nowNanos;

    /** The one that won, if the key's latest time has several events. A row does not tell whether their amounts differed. */
    private @Nullable Step unsure;
    /** For each boundary, the largest windows' level there. */
    private final @Nullable Step[] held;

    KeyWalk(LevelSpan span, Step.Totals totals, Biller biller, Consumer<Step> onAmbiguity) {
        this.onAmbiguity = onAmbiguity;
        spanFromNanos = LevelSpan.nanos(span.fromS());
        this.totals = totals;
        this.biller = biller;
        sizesS = span.sizesS();
        boundariesS = span.boundariesS();
        billedSizes = Arrays.stream(boundariesS).mapToInt(span::sizeAt).toArray();
        held = new Step[boundariesS.length];
        levels = new Step[sizesS.size()];
        endsNanos = new long[levels.length];
        waits = new Wait[levels.length];
    }

    /** @param undefinedBySize it need say nothing of the time before the checkpoint */
    void begin(List<Undefined> undefinedBySize, long fromCheckpointNanos) {
        undefined = undefinedBySize;
        checkpointNanos = fromCheckpointNanos;
        Arrays.fill(levels, null);
        Arrays.fill(waits, Wait.NONE);
        passed = 0;
    }

    /** All of the key's steps at its next time, in order. */
    void take(List<Step> steps) {
        long timeNanos = steps.get(0).timeNanos();
        reportUnsureUntil(timeNanos);
        moveTo(timeNanos);
        for (int size = 0; size < levels.length; size++) {
            Step winner = winner(steps, size);
            if (winner != null) {
                boolean stops = Objects.requireNonNull(winner.amount()).signum() == 0;
                if (events(steps, size) > 1) {
                    unsure = winner;
                }
                boolean holds = !stops && !precedeTheirMeter(steps, size);
                set(
                        size,
                        holds ? winner.awaiting(awaitedPatchNanos(winner, steps, size)) : null,
                        Math.max(timeNanos, checkpointNanos));
            }
        }
    }

    /**
     * A checkpoint's step has it already, and a change of a level that waits goes on waiting. So does a new start in the large window in
     * which that ended. A later one cannot, since a checkpoint keeps nothing of a level that has ended.
     */
    private long awaitedPatchNanos(Step winner, List<Step> steps, int size) {
        if (nowNanos < checkpointNanos) {
            return winner.patchNanos();
        }
        Wait before = waits[size];
        if (nowNanos < before.patchNanos() && before.lastHeldNanos() >= largeStartNanos()) {
            return before.patchNanos();
        }
        boolean cameInTime = false;
        for (Step step : steps) {
            BigDecimal amount = step.amount();
            cameInTime |=
                    step.size() == size && step.totals() == Step.Totals.BOTH && amount != null && amount.signum() != 0;
        }
        return undefined.get(size).awaitedPatchNanos(nowNanos, cameInTime);
    }

    private long largeStartNanos() {
        long nowS = Math.floorDiv(nowNanos, EventFormat.NANOS_PER_SECOND);
        return LevelSpan.nanos(
                Window.containing(sizesS.get(sizesS.size() - 1), nowS).startS());
    }

    /** A new meter knows nothing of what a backfill starts before it, however shortly. */
    private boolean precedeTheirMeter(List<Step> steps, int size) {
        return nowNanos >= checkpointNanos
                && stillHolding(size) == null
                && undefined.get(size).isAt(nowNanos)
                && steps.stream()
                        .filter(step -> counts(step, size))
                        .allMatch(step -> step.totals() == Step.Totals.ADJUSTED && !step.replaces());
    }

    void end() {
        reportUnsureUntil(Long.MAX_VALUE);
        moveTo(Long.MAX_VALUE);
    }

    /** The key's next event settles it, if that comes within a second or before the span. */
    private void reportUnsureUntil(long nextNanos) {
        if (unsure != null
                && nextNanos > spanFromNanos
                && nextNanos - EventFormat.NANOS_PER_SECOND > unsure.timeNanos()) {
            onAmbiguity.accept(unsure);
        }
        unsure = null;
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
        Map<Object, List<Step>> byRow = new HashMap<>();
        for (Step step : steps) {
            if (counts(step, size) && step.replaces()) {
                byRow.remove(step.rowName());
            }
            if (counts(step, size) && step.amount() != null) {
                byRow.computeIfAbsent(step.rowName(), first -> new ArrayList<>())
                        .add(step);
            }
        }
        return byRow.values().stream().flatMap(List::stream).min(Step.TIES).orElse(null);
    }

    private long events(List<Step> steps, int size) {
        long events = 0;
        for (Step step : steps) {
            events += counts(step, size) ? step.events() : 0;
        }
        return events;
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
                    waits[size] = waits[size + 1];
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
                    Math.min(level.expiresAtNanos(), undefined.get(size).endOf(level, fromNanos));
            waits[size] = new Wait(level.patchNanos(), Math.min(endsNanos[size], level.expiresAtNanos() - 1));
        } else {
            waits[size] = waits[size].endedBy(fromNanos);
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

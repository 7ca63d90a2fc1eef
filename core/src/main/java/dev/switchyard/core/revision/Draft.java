package dev.switchyard.core.revision;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import java.util.List;
import java.util.stream.Stream;

/**
 * A correction whose adjustments are being staged where no reader sees them. They are differences from the adjusted rows
 * as a pass found them, so cells that others adjust meanwhile take another pass.
 *
 * @param slices how many are staged
 * @param overtaken the cells that others have adjusted since the last pass began
 * @param heardS the log time of its last step
 * @param doneUntilS how far its last pass has come
 */
public record Draft(Revise.Begin plan, List<Pass> passes, int slices, Cells overtaken, long heardS, long doneUntilS) {
    private static final int FIRST_PAUSING_PASS = 3;
    private static final long PAUSE_S = 30;

    /** What it stages replaces all that earlier passes staged for its cells. */
    public record Pass(int firstSlice, Cells cells) {}

    static Draft begun(Revise.Begin plan, long timeS) {
        return new Draft(
                plan,
                List.of(new Pass(0, plan.cells())),
                0,
                Cells.NONE,
                timeS,
                plan.cells().span().startS());
    }

    public long id() {
        return plan.draft();
    }

    /** Whether an operator has asked for it, in some of those cells. */
    public boolean restates(Target target) {
        return plan.asked() != null && plan.asked().target().overlaps(target);
    }

    /** Whether only one of the two can have its way. */
    public boolean rivals(Revise.Asked other) {
        return plan.asked() != null
                && restates(other.target())
                && !plan.asked().build().equals(other.build());
    }

    /** Those of the present pass. */
    public Cells due() {
        return passes.get(passes.size() - 1).cells;
    }

    Draft with(Revise.Stage slice, long timeS) {
        return new Draft(plan, passes, slices + 1, overtaken, timeS, slice.doneUntilS());
    }

    /** Without the slices after that place, or if it lies in an earlier pass, without those of the present one. */
    Draft rewoundTo(Work.Progress place) {
        return place.pass() == passes.size()
                ? new Draft(plan, passes, place.slices(), overtaken, heardS, place.doneUntilS())
                : new Draft(
                        plan,
                        passes,
                        passes.get(passes.size() - 1).firstSlice,
                        overtaken,
                        heardS,
                        due().span().startS());
    }

    Draft withNextPass(long timeS) {
        List<Pass> all = Stream.concat(passes.stream(), Stream.of(new Pass(slices, overtaken)))
                .toList();
        return new Draft(plan, all, slices, Cells.NONE, timeS, overtaken.span().startS());
    }

    /** It keeps one span and one set of whole buckets, which is small, and is what a replay takes. */
    Draft overtakenIn(Cells adjusted, List<Long> sizesS) {
        Cells all = overtaken.union(adjusted.intersection(plan.cells()));
        if (!all.any()) {
            return this;
        }
        Cells around = Cells.within(
                all.span().startS(),
                all.span().endS(),
                sizesS,
                Tenants.of(all.tenants().touchedBuckets()));
        return new Draft(plan, passes, slices, around.intersection(plan.cells()), heardS, doneUntilS);
    }

    /** Whether a backfill of these cells must wait, since a steady stream would overtake every pass. Its node may be dead, so not for long. */
    boolean pauses(Cells backfilled, long timeS) {
        return passes.size() >= FIRST_PAUSING_PASS
                && timeS < heardS + PAUSE_S
                && plan.cells().meets(backfilled);
    }

    /** Whether no later pass has replaced a block that came in that slice. */
    boolean keeps(AdjustmentBlock block, int slice) {
        return passes.stream()
                .filter(pass -> pass.firstSlice > slice)
                .noneMatch(
                        pass -> pass.cells.at(block.window()).touchedBuckets().contains(block.bucket()));
    }
}

package dev.switchyard.core.restate;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentList;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Draft;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Computes some sealed cells again, stages how they differ from their adjusted rows, and has the ledger swap that in. */
final class Reconciler {
    private static final int MAX_PASSES = 8;
    private static final int MAX_LISTED = 1000;

    private record Listed(Window window, RestateReport.Difference difference) {}

    private final RestateHost node;
    private final Revise.Begin plan;
    private final Function<Cut, List<Recount>> recounts;
    private final List<Listed> listed = new ArrayList<>();

    private long found;
    private int slices;
    private boolean mayHaveEffect;
    private Runnable beforeEffect = () -> {};

    /** @param recounts one for each build of the recipe */
    Reconciler(RestateHost node, Cells cells, List<Recount> recounts, Revise.@Nullable Asked asked) {
        this(node, new Revise.Begin(node.newId(), cells, buildsOf(recounts), asked), any -> recounts);
    }

    /** @param recounts it is asked at each pass */
    Reconciler(RestateHost node, Revise.Begin plan, Function<Cut, List<Recount>> recounts) {
        this.node = node;
        this.plan = plan;
        this.recounts = recounts;
    }

    private static Map<String, String> buildsOf(List<Recount> recounts) {
        Map<String, String> builds = new TreeMap<>();
        recounts.forEach(each -> builds.putAll(each.builds()));
        return builds;
    }

    /** Returns how many adjustments it would publish. */
    long dryRun() {
        Cut cut = node.cut();
        requirePresentBuilds(cut);
        recount(plan.cells(), cut, (blocks, doneUntilS) -> {});
        return found;
    }

    /** Returns how many adjustments it has published. */
    long run() {
        return run(() -> {});
    }

    /** @param beforeEffect runs once, before an operator's draft changes anything. It may still refuse. */
    long run(Runnable beforeEffect) {
        this.beforeEffect = beforeEffect;
        Cut cut = node.revise(plan);
        try {
            for (int pass = 1; cut.publishedBy(plan.draft()).isEmpty(); pass++) {
                cut = pass(pass, cut);
            }
        } catch (Obstacle e) {
            drop();
            throw mayHaveEffect
                    ? Obstacle.unsure(
                            e.getMessage()
                                    + ". It counts wholly or not at all; run it again. Invoices wait only where it has recorded a difference")
                    : e;
        }

        return cut.publishedBy(plan.draft()).orElseThrow();
    }

    private Cut pass(int number, Cut begun) {
        Cells due = draftIn(begun).due();
        if (number > MAX_PASSES) {
            throw Obstacle.unsure("other adjustments of these windows keep arriving");
        }
        listed.removeIf(each -> due.at(each.window).contains(each.difference.tenant()));
        recount(due, begun, this::stage);

        beginToTakeEffect();
        Revise swap = new Revise.Swap(plan.draft(), number);
        while (true) { // Each call publishes some more, of this draft or of one that came first.
            Cut cut = node.revise(swap);
            if (cut.draft(plan.draft())
                    .filter(draft -> draft.passes().size() == number)
                    .isEmpty()) {
                return cut;
            }
        }
    }

    private void recount(Cells cells, Cut cut, ObjLongConsumer<List<AdjustmentBlock>> differences) {
        long largestS = node.settings().largestS();
        long leastS =
                Math.max(1, node.limits().smallestWindows() * node.settings().smallestS() / largestS) * largestS;
        for (Recount recount : recounts.apply(cut)) {
            new RecountInPieces(recount, cut, (blocks, doneUntilS) -> {
                        differences.accept(blocks, doneUntilS);
                        blocks.forEach(this::note);
                    })
                    .recount(cells, leastS);
        }
    }

    /** Even no blocks, which shows the ledger that the draft is alive. */
    private void stage(List<AdjustmentBlock> blocks, long doneUntilS) {
        if (!blocks.isEmpty()) {
            beginToTakeEffect();
        }
        int most = node.limits().blocks();
        for (int first = 0; first == 0 || first < blocks.size(); first += most) {
            List<AdjustmentBlock> some = blocks.subList(first, Math.min(blocks.size(), first + most));
            BucketSet changed = BucketSet.of(some.stream().mapToInt(AdjustmentBlock::bucket));
            for (Iterator<Bytes> parts = new AdjustmentList(some)
                            .inSlices(AdjustmentSlice.MAX_BYTES)
                            .iterator();
                    parts.hasNext(); ) {
                byte[] part = parts.next().copy();
                Cut cut = node.revise(
                        new Revise.Stage(plan.draft(), slices++, part, parts.hasNext() ? null : changed, doneUntilS));
                if (draftIn(cut).slices() != slices) {
                    throw Obstacle.unsure("the ledger did not take a part of it");
                }
            }
        }
    }

    private void beginToTakeEffect() {
        if (plan.asked() != null && !mayHaveEffect) {
            draftIn(node.cut());
            beforeEffect.run();
            mayHaveEffect = true;
        }
    }

    /** The ledger decides whether a draft goes on. This only gives the cause. */
    private Draft draftIn(Cut cut) {
        return cut.draft(plan.draft()).orElseThrow(() -> {
            requirePresentBuilds(cut);
            Restatement.requireOpen(node);
            return Obstacle.refused(
                    "another `restate` of these windows, with another build or --abandon, has taken over");
        });
    }

    private void requirePresentBuilds(Cut cut) {
        String objection = cut.objectionTo(plan.builds());
        if (objection != null) {
            throw Obstacle.unsure(objection);
        }
    }

    private void drop() {
        try {
            node.revise(new Revise.Drop(plan.draft()));
        } catch (Obstacle e) {
            // The ledger drops a silent draft by itself.
        }
    }

    private void note(AdjustmentBlock block) {
        found += block.size();
        if (listed.size() < MAX_LISTED) {
            block.adjustments(-1, null, MAX_LISTED - listed.size(), Integer.MAX_VALUE)
                    .forEach(each -> listed.add(new Listed(block.window(), RestateReport.Difference.of(each))));
        }
    }

    /** The first few. */
    List<RestateReport.Difference> differences() {
        return listed.stream().map(Listed::difference).toList();
    }
}

package dev.switchyard.core.restate;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentList;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.impact.Sides;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Draft;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.WorkStep;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Computes some sealed cells again, stages how they differ from their adjusted rows, and has the ledger swap that in. */
final class Reconciler {
    private static final int MAX_PASSES = 8;

    private final RestateHost node;
    private final Revise.Begin plan;
    private final Function<Cut, List<Recount>> recounts;

    private @Nullable Turn turn;
    private Findings findings = Findings.NONE;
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

    Revise.Begin plan() {
        return plan;
    }

    private static Map<String, String> buildsOf(List<Recount> recounts) {
        Map<String, String> builds = new TreeMap<>();
        recounts.forEach(each -> builds.putAll(each.builds()));
        return builds;
    }

    /** Goes on where the work's last turn left off, and notes its own progress there. A restatement's draft has begun with the work. */
    Reconciler in(Turn own, Findings soFar) {
        turn = own;
        findings = soFar;
        return this;
    }

    /** Returns how many adjustments it would publish. */
    long dryRun() {
        return dryRun(sides -> {}, () -> {});
    }

    /** @param beforeProgress it must keep what it has been given, since no later turn will give it that again */
    long dryRun(Consumer<Sides> compared, Runnable beforeProgress) {
        Cut cut = node.cut();
        requirePresentBuilds(cut);
        recount(plan.cells(), 1, cut, (found, doneUntilS) -> found.sides().forEach(compared), beforeProgress);
        return findings.found();
    }

    /** Returns how many adjustments it has published. */
    long run() {
        return run(() -> {});
    }

    /** @param beforeEffect runs once, before an operator's draft changes anything. It may still refuse. */
    long run(Runnable beforeEffect) {
        this.beforeEffect = beforeEffect;
        Cut cut = turn == null ? node.revise(plan) : turn.begun();
        try {
            while (cut.publishedBy(plan.draft()).isEmpty()) {
                cut = pass(cut);
            }
        } catch (Obstacle e) {
            if (turn == null) {
                drop();
            } else if (e.isPassing()) {
                throw e;
            }
            throw mayHaveEffect ? inDoubt(e) : e;
        }
        return cut.publishedBy(plan.draft()).orElseThrow();
    }

    /** For what may have taken effect. */
    static Obstacle inDoubt(Obstacle cause) {
        String advice =
                ". It counts wholly or not at all; run it again. Invoices wait only where it has recorded a difference";
        String why = String.valueOf(cause.getMessage());
        return Obstacle.unsure(why.endsWith(advice) ? why : why + advice);
    }

    private Cut pass(Cut begun) {
        Draft draft = draftIn(begun);
        int number = draft.passes().size();
        if (number > MAX_PASSES) {
            throw Obstacle.unsure("other adjustments of these windows keep arriving");
        }
        slices = draft.slices();
        findings = doneUntilS(number) == Long.MIN_VALUE ? findings.without(draft.due()) : findings;
        recount(draft.due(), number, begun, (found, doneUntilS) -> stage(found.blocks(), doneUntilS), () -> {});
        beginToTakeEffect();
        Revise.Swap swap = new Revise.Swap(plan.draft(), number);
        while (true) { // Each call publishes some more, of this draft or of one that came first.
            Cut cut = turn == null ? node.revise(swap) : turn.step(new WorkStep.Swap(swap));
            if (cut.draft(plan.draft())
                    .filter(open -> open.passes().size() == number)
                    .isEmpty()) {
                return cut;
            }
        }
    }

    /** How far earlier turns have taken that pass. */
    private long doneUntilS(int pass) {
        return turn != null && turn.work().progress().pass() == pass
                ? turn.work().progress().doneUntilS()
                : Long.MIN_VALUE;
    }

    private void recount(
            Cells cells, int pass, Cut cut, ObjLongConsumer<Recount.Found> differences, Runnable beforeProgress) {
        long largestS = node.settings().largestS();
        long leastS =
                Math.max(1, node.limits().smallestWindows() * node.settings().smallestS() / largestS) * largestS;
        long fromS = Math.max(cells.span().startS(), doneUntilS(pass));
        if (fromS >= cells.span().endS()) {
            return;
        }
        Window left = new Window(cells.span().endS() - fromS, fromS);
        BucketSet buckets = cells.tenants().touchedBuckets();
        ObjLongConsumer<Recount.Found> noting = (found, doneUntilS) -> {
            differences.accept(found, doneUntilS);
            findings = findings.with(found.blocks());
        };
        for (Recount recount : recounts.apply(cut)) {
            if (plan.asked() == null) { // A mend is of one window's backfills, and may need several builds.
                new RecountInPieces(recount, cut, buckets, noting).recount(left, leastS);
                continue;
            }
            new RecountInSweeps(plan.draft(), recount, cut, node.limits(), leastS)
                    .recount(left, buckets, noting, untilS -> {
                        if (turn != null) {
                            beforeProgress.run();
                            turn.reach(pass, untilS, slices, Json.encode(findings));
                        }
                    });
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
                Revise.Stage slice =
                        new Revise.Stage(plan.draft(), slices++, part, parts.hasNext() ? null : changed, doneUntilS);
                Cut cut = turn == null ? node.revise(slice) : turn.step(new WorkStep.Stage(slice));
                if (draftIn(cut).slices() != slices) {
                    throw Obstacle.passing("the ledger did not take a part of it");
                }
            }
        }
    }

    private void beginToTakeEffect() {
        if (plan.asked() != null && !mayHaveEffect) {
            Cut now = node.cut();
            if (now.publishedBy(plan.draft()).isEmpty()) { // Ticks finish an earlier turn's publication.
                draftIn(now);
            }
            beforeEffect.run();
            mayHaveEffect = true;
        }
    }

    /** The ledger decides whether a draft goes on. This only gives the cause. */
    Draft draftIn(Cut cut) {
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

    /** The first few. */
    List<RestateReport.Difference> differences() {
        return findings.listed().stream().map(Findings.Listed::difference).toList();
    }
}

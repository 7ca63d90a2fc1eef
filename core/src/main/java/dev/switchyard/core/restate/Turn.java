package dev.switchyard.core.restate;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.revision.WorkStep;
import dev.switchyard.protocol.Bytes;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One node's turn at some {@link Work}. Once another has begun, or the work has ended, each of its steps throws {@link Over}. */
public final class Turn {
    /** Whatever is left to do is another's. */
    public static final class Over extends RuntimeException {
        private static final long serialVersionUID = 1;

        Over() {
            super("the turn is over", null, false, false);
        }
    }

    private final RestateHost node;
    private final Work work;
    private final Cut begun;
    private final Map<Work.Shelf, Integer> pages = new EnumMap<>(Work.Shelf.class);

    /** @param begun the answer to the step that began it */
    public Turn(RestateHost node, long id, long turn, Cut begun) {
        this.node = node;
        this.begun = begun;
        work = own(begun, id, turn);
        pages.put(Work.Shelf.SUMS, work.progress().sumPages());
        pages.put(Work.Shelf.ROWS, work.progress().rowPages());
    }

    /** Returns how things stand afterwards. The ledger may have left the work out for its draft's sake. */
    public static Cut start(RestateHost node, WorkStep.Start start) {
        long id = start.asked().id();
        Cut begun = node.revise(new Revise.OfWork(id, id, start));
        if (begun.work(id).isEmpty() && (start.draft() == null || begun.work().size() >= Work.MOST_UNDER_WAY)) {
            throw Obstacle.refused(Work.MOST_UNDER_WAY
                    + " restatements, dry runs or audits are under way already; `switchyard work` lists them");
        }
        return begun;
    }

    private static Work own(Cut cut, long id, long turn) {
        return cut.work(id).filter(work -> work.turn() == turn).orElseThrow(Over::new);
    }

    /** As it was when the turn began. */
    public Work work() {
        return work;
    }

    Cut begun() {
        return begun;
    }

    /** If not, an earlier one may have done anything. */
    boolean isFirst() {
        return work.turn() == work.id();
    }

    Cut step(WorkStep step) {
        Cut after = node.revise(new Revise.OfWork(work.id(), work.turn(), step));
        own(after, work.id(), work.turn());
        return after;
    }

    /** Adds pages to a shelf. */
    void keep(Work.Shelf shelf, Bytes bytes) {
        for (int from = bytes.offset(); from < bytes.end(); from += AdjustmentSlice.MAX_BYTES) {
            byte[] page =
                    Arrays.copyOfRange(bytes.array(), from, Math.min(bytes.end(), from + AdjustmentSlice.MAX_BYTES));
            step(new WorkStep.Keep(shelf, pages.merge(shelf, 1, Integer::sum) - 1, page));
        }
    }

    /** Those that earlier turns have kept. */
    void forEachPage(Work.Shelf shelf, Consumer<Bytes> receiver) {
        IntStream.range(0, count(shelf)).forEach(page -> receiver.accept(node.pageOfWork(work.id(), shelf, page)));
    }

    Bytes notes() {
        return node.pageOfWork(work.id(), Work.Shelf.NOTES, 0);
    }

    private int count(Work.Shelf shelf) {
        return pages.getOrDefault(shelf, 0);
    }

    /** All that has been staged and kept so far belongs to the windows before that time. */
    void reach(int pass, long doneUntilS, int slices, Bytes notes) {
        step(new WorkStep.Reach(
                new Work.Progress(pass, doneUntilS, slices, count(Work.Shelf.SUMS), count(Work.Shelf.ROWS), 0),
                notes.copy()));
    }

    public void finish(Bytes result) {
        keep(Work.Shelf.RESULT, result);
        Work.Outcome done = new Work.Outcome(200, null, count(Work.Shelf.RESULT));
        node.revise(new Revise.OfWork(work.id(), work.turn(), new WorkStep.End(done)));
    }
}

package dev.switchyard.core.revision;

import dev.switchyard.core.adjustment.AdjustmentKeys;
import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.protocol.Bytes;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Keeps each {@link Work} and its pages, until a day after it has ended. All that it knows is in the store. */
final class WorkBook {
    private static final int MOST_ENDED = 32;
    private static final long KEPT_S = 86_400;

    private final SortedStore store;
    private final StoredList<Work> works;
    private final Revisions revisions;
    private final Drafts drafts;
    private final Consumer<Revise> corrections;

    /** @param corrections takes a draft's steps as if they had come alone */
    WorkBook(SortedStore store, Revisions revisions, Drafts drafts, Consumer<Revise> corrections) {
        this.store = store;
        this.revisions = revisions;
        this.drafts = drafts;
        this.corrections = corrections;
        works = new StoredList<>(store, AdjustmentKeys.WORK, Work.class);
    }

    /** Oldest first. */
    List<Work> all() {
        return works.all();
    }

    boolean isUnderWay(long id) {
        return find(id).filter(work -> work.outcome() == null).isPresent();
    }

    private Optional<Work> find(long id) {
        return all().stream().filter(work -> work.id() == id).findAny();
    }

    /** Empty if there is none. */
    Bytes page(long id, Work.Shelf shelf, int page) {
        return store.get(AdjustmentKeys.ofWork(id, shelf.code, page));
    }

    void take(Revise.OfWork sent, long timeS) {
        Work work = find(sent.work()).orElse(null);
        if (work == null) {
            if (sent.what() instanceof WorkStep.Start start) {
                start(start, timeS);
            }
        } else if (sent.what() instanceof WorkStep.Rejoin again) {
            revisions.admit(again.asked(), timeS);
        } else if (work.outcome() == null && mayTake(work, sent)) {
            change(work.id(), same -> same.heardAt(timeS));
            take(work, sent.what(), timeS);
        }
    }

    private boolean mayTake(Work work, Revise.OfWork sent) {
        return sent.what() instanceof WorkStep.Stop
                ? work.published() == null && !drafts.isPublishing(work.id())
                : sent.turn() == work.turn();
    }

    private void start(WorkStep.Start start, long timeS) {
        long id = start.asked().id();
        if (all().stream().filter(work -> work.outcome() == null).count() >= Work.MOST_UNDER_WAY
                || drafts.isKnown(id)) {
            return;
        }
        if (start.draft() != null) {
            corrections.accept(start.draft());
        }
        if (start.draft() == null || drafts.isKnown(id)) {
            works.add(Work.begun(start.asked(), timeS));
            put(id, Work.Shelf.NOTES, 0, start.notes());
        }
    }

    private void take(Work work, WorkStep step, long timeS) {
        long id = work.id();
        if (step instanceof WorkStep.Take take) {
            drafts.rewind(id, work.progress());
            change(id, same -> same.takenBy(take.taker(), take.why()));
        } else if (step instanceof WorkStep.Stage stage) {
            corrections.accept(stage.slice());
        } else if (step instanceof WorkStep.Swap swap) {
            corrections.accept(swap.swap());
        } else if (step instanceof WorkStep.Keep keep) {
            put(id, keep.shelf(), keep.page(), keep.bytes());
        } else if (step instanceof WorkStep.Reach reach && reach.progress().isPast(work.progress())) {
            put(id, Work.Shelf.NOTES, 0, reach.notes());
            change(id, same -> same.reaching(reach.progress().at(timeS)));
        } else if (step instanceof WorkStep.End end) {
            end(id, end.outcome());
        } else if (step instanceof WorkStep.Stop) {
            end(id, new Work.Outcome(409, "an operator has stopped it", 0));
        }
    }

    private void end(long id, Work.Outcome outcome) {
        drafts.drop(draft -> draft.id() == id);
        change(id, same -> same.endedWith(outcome));
        deletePagesBefore(id, (outcome.problem() == null ? Work.Shelf.ROWS : Work.Shelf.RESULT).code);
    }

    /** Call it after every change of the drafts, of which only the last few to end are remembered. */
    void settle(long timeS) {
        for (Cut.Ended draft : drafts.ended.all()) {
            if (isUnderWay(draft.draft())) {
                change(draft.draft(), same -> same.havingPublished(draft.adjustments()));
            }
        }
        List<Work> ended = all().stream()
                .filter(work -> work.outcome() != null)
                .sorted(Comparator.comparingLong(Work::heardS).reversed())
                .toList();
        for (int newer = 0; newer < ended.size(); newer++) {
            Work old = ended.get(newer);
            if (newer >= MOST_ENDED || timeS > old.heardS() + KEPT_S) {
                deletePagesBefore(old.id(), Integer.MAX_VALUE);
                works.removeIf(old::equals);
            }
        }
    }

    private void change(long id, UnaryOperator<Work> change) {
        works.replaceIf(work -> work.id() == id, change);
    }

    private void put(long id, Work.Shelf shelf, int page, byte[] bytes) {
        store.put(AdjustmentKeys.ofWork(id, shelf.code, page), Bytes.of(bytes));
    }

    private void deletePagesBefore(long id, int shelf) {
        store.delete(AdjustmentKeys.ofWork(id, 0, 0), AdjustmentKeys.ofWork(id, shelf, 0));
    }
}

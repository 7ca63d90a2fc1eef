package dev.switchyard.core.revision;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentBook;
import dev.switchyard.core.adjustment.AdjustmentKeys;
import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Draft}s and what they have staged, and publishes one at a time. That may take many entries of the ledger, but
 * readers see all its adjustments at once, and no others are taken meanwhile.
 */
final class Drafts {
    private static final int MOST_ENDED = 32;

    /** One step numbers about so many, and windows wait meanwhile. */
    private static final int STEP_BLOCKS = 2000;

    private static final int STEP_SLICES = 16;

    /** @param afterPosition readers see the adjustments up to this one */
    record Publication(long draft, long afterPosition, int nextSlice, long adjustments) {}

    final StoredList<Draft> open;
    final StoredList<Cut.Ended> ended;

    /** At most one. */
    private final StoredList<Publication> publishing;

    private final AdjustmentBook adjustments;
    private final SortedStore store;
    private final Revisions revisions;
    private final List<Long> sizesS;

    Drafts(AdjustmentBook adjustments, Revisions revisions, List<Long> sizesS) {
        this.adjustments = adjustments;
        this.revisions = revisions;
        this.sizesS = sizesS;
        store = adjustments.view().store();
        open = new StoredList<>(store, AdjustmentKeys.DRAFTS, Draft.class);
        ended = new StoredList<>(store, AdjustmentKeys.ENDED_DRAFTS, Cut.Ended.class);
        publishing = new StoredList<>(store, AdjustmentKeys.PUBLICATION, Publication.class);
    }

    boolean isPublishing() {
        return !publishing.all().isEmpty();
    }

    boolean isPublishing(long id) {
        return publishing.all().stream().anyMatch(under -> under.draft == id);
    }

    boolean isPublishingIn(Target target) {
        return publishing.all().stream()
                .flatMap(under -> find(under.draft).stream())
                .anyMatch(draft -> draft.restates(target));
    }

    AdjustmentView published() {
        return adjustments.view().through(isPublishing() ? publishing.all().get(0).afterPosition : Long.MAX_VALUE);
    }

    boolean isKnown(long id) {
        return find(id).isPresent() || ended.all().stream().anyMatch(each -> each.draft() == id);
    }

    private Optional<Draft> find(long id) {
        return open.all().stream().filter(draft -> draft.id() == id).findAny();
    }

    /** A restatement's order grows with the differences that it finds, so nobody else's invoice waits. */
    void stage(Revise.Stage step, long timeS) {
        find(step.draft()).filter(draft -> draft.slices() == step.slice()).ifPresent(draft -> {
            store.put(
                    AdjustmentKeys.drafted(draft.id(), step.slice()),
                    new Encoder()
                            .putBoolean(step.changed() != null)
                            .putBytes(Bytes.of(step.bytes()))
                            .bytes());
            open.replaceIf(draft::equals, same -> same.with(step, timeS));
            Revise.Asked asked = draft.plan().asked();
            if (asked != null && step.changed() != null) {
                Cells all = draft.plan().cells();
                Cells changed = all.intersection(Cells.of(all.runs(), Tenants.of(step.changed())));
                revisions.add(new Order(asked.target(), changed, null, null, Order.State.OPEN));
                if (!step.changed().equals(BucketSet.NONE)) {
                    dropEarlierRivalsOf(draft);
                }
            }
        });
    }

    /** Forgets the slices beyond the place from which its next turn goes on, and that turn then writes over. */
    void rewind(long id, Work.Progress place) {
        open.replaceIf(draft -> draft.id() == id, draft -> draft.rewoundTo(place));
    }

    void swap(Revise.Swap step, long timeS) {
        Draft draft = find(step.draft()).orElse(null);
        if (draft == null || draft.passes().size() != step.pass() || isPublishing()) {
            return;
        }
        dropEarlierRivalsOf(draft);
        if (draft.overtaken().any()) {
            open.replaceIf(draft::equals, same -> same.withNextPass(timeS));
        } else if (endsWithWholeList(draft)) {
            publishing.add(new Publication(draft.id(), adjustments.view().newest(), 0, 0));
        } else {
            end(draft, null);
        }
    }

    private boolean endsWithWholeList(Draft draft) {
        return draft.slices() == 0
                || new Decoder(store.get(AdjustmentKeys.drafted(draft.id(), draft.slices() - 1))).getBoolean();
    }

    /** The later request wins, but only once it has an effect, so one that is refused has ended no other. */
    private void dropEarlierRivalsOf(Draft later) {
        Revise.Asked asked = later.plan().asked();
        List<Draft> earlier =
                open.all().stream().takeWhile(draft -> draft.id() != later.id()).toList();
        drop(draft -> asked != null && draft.rivals(asked) && earlier.contains(draft));
    }

    void publishSome(long timeS, long leastPosition) {
        if (!isPublishing()) {
            return;
        }
        Publication under = publishing.all().get(0);
        Draft draft = find(under.draft).orElseThrow();
        int slice = under.nextSlice;
        long count = under.adjustments;
        for (int blocks = 0;
                blocks < STEP_BLOCKS && slice < Math.min(draft.slices(), under.nextSlice + STEP_SLICES); ) {
            int first = slice;
            Encoder list = new Encoder();
            for (boolean last = false; !last; slice++) {
                Decoder staged = new Decoder(store.get(AdjustmentKeys.drafted(draft.id(), slice)));
                last = staged.getBoolean();
                list.putRaw(staged.getBytes());
            }
            for (AdjustmentBlock block : new Decoder(list.bytes()).getList(AdjustmentBlock::read)) {
                blocks++;
                if (draft.keeps(block, first)) {
                    adjustments.add(block, timeS, leastPosition);
                    count += block.size();
                }
            }
        }
        if (slice < draft.slices()) {
            publishing.put(Stream.of(new Publication(under.draft, under.afterPosition, slice, count)));
            return;
        }
        publishing.put(Stream.empty());
        revisions.swapIn(draft.plan());
        end(draft, count);
        if (count > 0) {
            overtake(draft.plan().cells());
        }
    }

    void overtake(Cells adjusted) {
        open.replaceIf(any -> true, draft -> draft.overtakenIn(adjusted, sizesS));
    }

    /** One that is being published goes on. */
    void drop(Predicate<Draft> which) {
        open.all().stream()
                .filter(draft -> !isPublishing(draft.id()))
                .filter(which)
                .forEach(draft -> end(draft, null));
    }

    private void end(Draft draft, @Nullable Long published) {
        store.delete(AdjustmentKeys.drafted(draft.id(), 0), AdjustmentKeys.drafted(draft.id(), Integer.MAX_VALUE));
        open.removeIf(draft::equals);
        ended.add(new Cut.Ended(draft.id(), published), MOST_ENDED);
    }
}

package dev.switchyard.core.revision;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentBook;
import dev.switchyard.core.adjustment.AdjustmentList;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.rows.LevelTotals;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The part of the ledger that takes backfills and corrections. All that it knows is in the store. Only the ledger's thread uses it. */
public final class RevisionBook {
    /** A draft whose node has died is dropped after this long, to free its disk. */
    private static final long MOST_SILENT_S = 6 * 3600;

    /**
     * What it needs of the rest of the ledger.
     *
     * @param leastPosition new positions lie above it
     * @param leastBuilds by patched version, the oldest build whose adjustments are taken
     */
    public record Ledger(
            LongSupplier timeS,
            Supplier<Routing> routing,
            LongSupplier leastPosition,
            Supplier<Map<String, String>> leastBuilds) {}

    private final Settings settings;
    private final Ledger ledger;
    private final AdjustmentBook adjustments;
    private final Revisions revisions;
    private final Drafts drafts;
    private final WorkBook work;
    private final LateStarts lateStarts;
    private final OlderLists olderLists;
    private final OlderEntries olderEntries;

    public RevisionBook(Settings settings, SortedStore store, Ledger ledger) {
        this.settings = settings;
        this.ledger = ledger;
        adjustments = new AdjustmentBook(store, () -> ledger.routing().get().clusterVersion() >= ClusterVersion.THIRD);
        revisions = new Revisions(store);
        drafts = new Drafts(adjustments, revisions, settings.windowsS());
        work = new WorkBook(store, revisions, drafts, this::take);
        lateStarts = new LateStarts(settings, store, ledger, revisions, drafts);
        olderLists = new OlderLists(adjustments, revisions, settings);
        olderEntries = new OlderEntries(olderLists, ledger);
    }

    /** Takes a step of a log's backfills once, however often it is offered. It may have to be offered again. */
    public void take(AdjustmentSlice slice) {
        AdjustmentSlice.Basis basis = slice.basis();
        if (isReplaced(basis.builds()) || missesRecompute(basis)) {
            return;
        }
        if (basis.partition() < 0) {
            olderEntries.take(slice);
        } else if (!drafts.isPublishing()
                && new BackfillStanding(adjustments.view().cursor(basis.partition()), heads()).takes(basis)) {
            adjustments.assemble(slice).ifPresent(list -> backfill(slice, list));
        }
    }

    /** A recompute mends only the backfills that are recorded by then, so a step from before it must be planned again. */
    private boolean missesRecompute(AdjustmentSlice.Basis step) {
        return step.epoch() != 0
                && ledger.routing().get().epochs().stream()
                        .filter(epoch -> epoch.number() > step.epoch())
                        .flatMap(epoch -> Stream.ofNullable(epoch.order()))
                        .anyMatch(order -> order.kind() == LedgerOrder.Kind.REPLACE);
    }

    private void backfill(AdjustmentSlice last, AdjustmentList list) {
        List<AdjustmentBlock> blocks = list.blocks();
        if (!ledger.routing().get().hasLevels()
                && blocks.stream().anyMatch(block -> LevelTotals.hasLevel(block.rows()))) {
            return; // The epoch with the first build's levels is on its way, and until then no read would fold them.
        }
        if (!drafts().isEmpty()) {
            Cells cells = Cells.of(AdjustmentBlock.bucketsOf(blocks::forEach));
            if (drafts().stream()
                    .anyMatch(draft -> draft.pauses(cells, ledger.timeS().getAsLong()))) {
                return;
            }
            drafts.overtake(cells);
        }
        if (!adjustments.use(list.leeway())) {
            return;
        }
        blocks.forEach(block -> adjustments.add(
                block, ledger.timeS().getAsLong(), ledger.leastPosition().getAsLong()));
        blocks.forEach(lateStarts::backfilled);
        list.leeway().stream()
                .filter(Leeway::provisional)
                .forEach(used -> revisions.add(Order.ofProvisional(
                        used, ledger.routing().get().at(used.window().startS()).owner(used.bucket()))));
        adjustments.pass(last);
    }

    public void take(Revise step) {
        long timeS = ledger.timeS().getAsLong();
        if (step instanceof Revise.Begin begin) {
            begin(begin);
        } else if (step instanceof Revise.Stage stage) {
            drafts.stage(stage, timeS);
        } else if (step instanceof Revise.Swap swap) {
            drafts.swap(swap, timeS);
            drafts.publishSome(timeS, ledger.leastPosition().getAsLong());
        } else if (step instanceof Revise.OfWork ofWork) {
            work.take(ofWork, timeS);
        } else if (step instanceof Revise.Drop drop) {
            drafts.drop(draft -> draft.id() == drop.draft());
        } else if (step instanceof Revise.MendFailed failed) {
            revisions.orders.replaceIf(
                    order -> order.needsMending() && order.target().span().equals(failed.window()),
                    order -> order.in(Order.State.OPEN));
        } else if (step instanceof Revise.ConfirmLevels word && word.knowsOf(revisions.flaws.all())) {
            revisions.confirmLevels(word.fromS(), settings.windowsS());
        } else if (step instanceof Revise.ConfirmRestore word) {
            revisions.flaws.removeIf(flaw -> flaw.awaitsWord() && word.causes().contains(flaw.cause()));
        } else if (step instanceof Revise.GiveUp lost) {
            revisions.flaws.add(lost.flaw());
        } else if (step instanceof Revise.Abandon abandon && overrule(abandon.asked())) {
            revisions.abandon(abandon.asked().target().cells(settings.windowsS()));
        } else if (step instanceof Revise.HandOver over
                && !isReplaced(over.asked().builds())
                && overrule(over.asked())) {
            revisions.addHead(over.asked().target(), over.asked().build(), true, over.owned());
        }
        dropUnwanted();
    }

    private void begin(Revise.Begin plan) {
        if (!drafts.isKnown(plan.draft()) && isWanted(plan) && (plan.asked() == null || admit(plan.asked()))) {
            drafts.open.add(Draft.begun(plan, ledger.timeS().getAsLong()));
        }
    }

    private boolean admit(Revise.Asked asked) {
        return hasFirstRules()
                ? overrule(asked)
                : drafts().stream().noneMatch(asked::yieldsTo)
                        && revisions.admit(asked, ledger.timeS().getAsLong());
    }

    /**
     * The newest request wins. That needs no guess at whether an earlier one's node is alive. But nothing stops a publication,
     * which would undo the request.
     */
    private boolean overrule(Revise.Asked asked) {
        if ((!hasFirstRules()
                        && (drafts.isPublishingIn(asked.target())
                                || drafts().stream().anyMatch(asked::yieldsTo)))
                || !revisions.admit(asked, ledger.timeS().getAsLong())) {
            return false;
        }
        drafts.drop(draft -> draft.rivals(asked));
        return true;
    }

    private boolean hasFirstRules() {
        return ledger.routing().get().clusterVersion() < ClusterVersion.SECOND;
    }

    /** Every change ends with this, so a draft that is open may be swapped in. */
    private void dropUnwanted() {
        long timeS = ledger.timeS().getAsLong();
        drafts.drop(draft ->
                !isWanted(draft.plan()) || (timeS > draft.heardS() + MOST_SILENT_S && !work.isUnderWay(draft.id())));
        work.settle(timeS);
    }

    /** A closed cluster's last backup would lack an operator's restatement. It waits for mends. */
    private boolean isWanted(Revise.Begin plan) {
        return !isReplaced(plan.builds())
                && (plan.asked() == null
                        ? revisions.awaitMending(plan)
                        : !ledger.routing().get().closed());
    }

    private boolean isReplaced(Map<String, String> builds) {
        return Build.isAnyOlder(builds, ledger.leastBuilds().get());
    }

    /** Finishes a publication whose node has died. */
    public void tick() {
        drafts.publishSome(ledger.timeS().getAsLong(), ledger.leastPosition().getAsLong());
        dropUnwanted();
    }

    /** Call it once the rest of the ledger has the epoch. */
    public void addEpoch(Epoch epoch) {
        if (epoch.number() == 1) {
            olderLists.markConverted();
        }
        new RecomputeOrders(adjustments(), revisions, ledger.routing().get(), settings).give(epoch);
        dropUnwanted();
    }

    /** See {@link LateAdditions#doubt}. */
    public void doubt(LedgerOrder order, long sealedS, long sealedNowS) {
        while (drafts.isPublishing()) { // Or its swap would pass for the remedy.
            tick();
        }
        lateAdditions().doubt(order, sealedS, sealedNowS);
    }

    /** Takes each order to replace once it has been carried out, since until then it may be waived. */
    public void recomputed(LedgerOrder replace) {
        lateAdditions().recomputed(replace);
        lateStarts.recomputed(replace);
        ended(new ReplacementEnd(replace, ReplacementEnd.Replaced.ALL));
    }

    /** Takes each order to replace that a later order has cut short. */
    public void ended(ReplacementEnd end) {
        Routing routing = ledger.routing().get();
        routing.epochs().stream()
                .filter(epoch -> end.order().equals(epoch.order()))
                .reduce((older, newer) -> newer)
                .filter(epoch -> epoch.clusterVersion() >= ClusterVersion.SECOND
                        && end.order().reach() != null)
                .ifPresent(epoch -> {
                    new RecomputeOrders(adjustments(), revisions, routing, settings)
                            .ended(epoch, end.replaced() == ReplacementEnd.Replaced.ALL);
                    new UnreplacedRows(revisions, routing, settings).ended(end);
                });
    }

    private LateAdditions lateAdditions() {
        return new LateAdditions(adjustments(), revisions, ledger.routing().get(), settings);
    }

    /** A backup's adjustments keep their positions. */
    public void restore(AdjustmentBlock numbered) {
        if (numbered.size() == 0) {
            adjustments.add(numbered, 0, 0);
        } else {
            adjustments.put(numbered);
        }
    }

    /** The backup has the adjustments of what any log backfills through this serial. */
    public void passBackfillsThrough(long serial) {
        IntStream.range(0, ledger.routing().get().logs(settings)).forEach(log -> adjustments.beginAfter(log, serial));
    }

    /** After the backup's adjustments. See {@link Revisions#inherit}. */
    public void restore(Unfinished unfinished, long eventsFromS) {
        revisions.inherit(unfinished, eventsFromS);
        olderLists.findTornCells();
    }

    /** After the orders of an archive's backup. */
    public void restore(RecomputeMark mark) {
        mark.forLogs(ledger.routing().get().logs(settings))
                .store(unfinished().toMend(), adjustments().store());
    }

    /** Call it when a snapshot has been read, which an earlier release may have written. */
    public void convert() {
        olderLists.convertOnce(
                ledger.leastPosition().getAsLong(), ledger.routing().get());
    }

    public LateStarts lateStarts() {
        return lateStarts;
    }

    public AdjustmentView adjustments() {
        return drafts.published();
    }

    /** The newest position that is taken, also by a publication that readers do not see yet. */
    public long numberedThrough() {
        return adjustments.view().newest();
    }

    /** The last that came with a backfill; empty if none has. */
    public Bytes finding() {
        return adjustments.finding();
    }

    /** This cluster's own, oldest first. */
    public List<Head> heads() {
        return revisions.heads.all();
    }

    public Unfinished unfinished() {
        return revisions.unfinished();
    }

    public List<Draft> drafts() {
        return drafts.open.all();
    }

    /** With what has ended of late, oldest first. */
    public List<Work> work() {
        return work.all();
    }

    public List<Work> workUnderWay() {
        return work().stream().filter(each -> each.outcome() == null).toList();
    }

    /** Empty if there is none. */
    public Bytes pageOfWork(long id, Work.Shelf shelf, int page) {
        return work.page(id, shelf, page);
    }

    public List<Cut.Ended> endedDrafts() {
        return drafts.ended.all();
    }
}

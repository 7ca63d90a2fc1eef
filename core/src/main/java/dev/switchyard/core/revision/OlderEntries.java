package dev.switchyard.core.revision;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentBook;
import dev.switchyard.core.adjustment.AdjustmentKeys;
import dev.switchyard.core.adjustment.AdjustmentList;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.job.Aggregate;
import java.util.List;

/**
 * Does what the ledger's entries of releases 0.3 and 0.4 did. Those restated in pieces that counted at once, and sent each
 * step as a slice with a negative partition. Nothing writes them any more.
 */
final class OlderEntries {
    private static final int RESTATES = -1;
    private static final int BEGINS_A_PIECE = -2;
    private static final int FINISHES = -3;
    private static final int TAKES_BACKFILLS = -4;
    private static final int MENDED = -5;
    private static final int BEGINS_A_RUN = -6;
    private static final int BEGINS_A_MEND = -7;
    private static final int ENDS_A_RUN = -8;

    /** A slice that names a run counts only while that lasts. */
    record Run(long id, long fromS, long untilS, String build, boolean yields) {
        private Target target() {
            return new Target(fromS, untilS, null);
        }

        private boolean clashesWith(Run other) {
            if (yields || other.yields) {
                return (yields && other.target().holds(target())) || (other.yields && target().holds(other.target()));
            }
            return target().overlaps(other.target()) && !build.equals(other.build);
        }
    }

    private final OlderLists lists;
    private final AdjustmentBook adjustments;
    private final Revisions revisions;
    private final RevisionBook.Ledger ledger;
    private final StoredList<Run> runs;

    OlderEntries(OlderLists lists, RevisionBook.Ledger ledger) {
        this.lists = lists;
        this.ledger = ledger;
        adjustments = lists.adjustments();
        revisions = lists.revisions();
        runs = new StoredList<>(adjustments.view().store(), AdjustmentKeys.OLDER_RUNS, Run.class);
    }

    void take(AdjustmentSlice slice) {
        AdjustmentSlice.Basis basis = slice.basis();
        int kind = basis.partition();
        Target span = new Target(basis.from(), basis.through(), null);
        String build = basis.builds().values().stream().findAny().orElse("");
        boolean dated = (kind == BEGINS_A_RUN || kind == FINISHES) && basis.head() != 0;
        if (dated
                && !revisions.admit(
                        new Revise.Asked(span, build, basis.head()),
                        ledger.timeS().getAsLong())) {
            return;
        }
        if (slice.run() != 0 && runs.all().stream().noneMatch(run -> run.id == slice.run())) {
            if (kind == BEGINS_A_RUN || kind == BEGINS_A_MEND) {
                begin(new Run(slice.run(), span.fromS(), span.untilS(), build, kind == BEGINS_A_MEND));
            }
            return;
        }
        switch (kind) {
            case RESTATES -> restate(slice);
            case BEGINS_A_PIECE -> beginAPiece(span);
            case FINISHES -> {
                runs.removeIf(run -> slice.run() == 0 && span.holds(run.target()));
                revisions.orders.removeIf(order -> span.holds(order.target()));
            }
            case TAKES_BACKFILLS -> revisions.addHead(span, build, false);
            case MENDED ->
                revisions.orders.removeIf(order -> order.target().equals(span)
                        && order.needsMending()
                        && order.recompute() != null
                        && order.recompute().epoch() == basis.head());
            case ENDS_A_RUN -> runs.removeIf(run -> run.id == slice.run());
            default -> {}
        }
    }

    private void begin(Run run) {
        if (!run.yields || runs.all().stream().noneMatch(other -> !other.yields && other.clashesWith(run))) {
            runs.removeIf(run::clashesWith);
            runs.add(run);
        }
    }

    private void beginAPiece(Target span) {
        if (revisions.orders.all().stream()
                .noneMatch(order -> order.tornAfter() != null && order.target().equals(span))) {
            long whole = revisions.unfinished().wholeThrough(adjustments.view().newest());
            revisions.orders.add(
                    lists.withTornCells(new OlderLists.Span(span.fromS(), span.untilS(), whole).order(), whole));
        }
    }

    private void restate(AdjustmentSlice slice) {
        long before = adjustments.view().newest();
        for (AdjustmentBlock block :
                adjustments.assemble(slice).map(AdjustmentList::blocks).orElse(List.of())) {
            if (!isOvertaken(block, slice.basis().from())) {
                adjustments.add(
                        block,
                        ledger.timeS().getAsLong(),
                        ledger.leastPosition().getAsLong());
            }
        }
        revisions.orders.replaceIf(order -> order.tornAfter() != null, order -> lists.withTornCells(order, before));
        if (slice.run() == 0) {
            lists.findHeadsOfRelease03(before, ledger.routing().get());
        }
    }

    /** Whether the rows from which this difference was taken have changed since, in a way that makes it wrong. */
    private boolean isOvertaken(AdjustmentBlock restated, long seenPosition) {
        List<AdjustmentBlock> later = adjustments.view().of(restated.window(), restated.bucket(), seenPosition);
        boolean onlySums = RowReader.rowsWhere(row -> row.aggregate() != Aggregate.SUM, restated.rows())
                .isEmpty();
        return !later.isEmpty() && (!onlySums || later.stream().anyMatch(AdjustmentBlock::restated));
    }
}

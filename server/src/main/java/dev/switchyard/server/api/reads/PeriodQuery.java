package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.spill.PageCursor;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.ledger.Tiling;
import dev.switchyard.server.ledger.WindowRead;
import dev.switchyard.server.rollup.RollUps;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's totals over a period, from windows of several sizes.
 *
 * @param tiling it fills the period from its start, and ends early only if the total so far is asked for
 * @param undividedS an incomplete window of a larger size than this is {@link Divisible}
 */
record PeriodQuery(Asked asked, Tiling tiling, long undividedS, UsageTotals totals) implements RowReads.Query {
    record Asked(String tenant, long fromS, long toS, boolean soFar, boolean incompleteWanted) {}

    /** The total so far must end before this window does. */
    static final class StillPending extends RuntimeException {
        private static final long serialVersionUID = 1;

        final long endS;

        StillPending(long endS) {
            super(null, null, false, false);
            this.endS = endS;
        }
    }

    /** An incomplete window may lack what a backup had sealed of the smaller ones in it. */
    static final class Divisible extends RuntimeException {
        private static final long serialVersionUID = 1;

        Divisible() {
            super(null, null, false, false);
        }
    }

    private record Head(
            String status,
            boolean sealed,
            Instant from,
            Instant to,
            @Nullable Instant through,
            @Nullable Instant asOf,
            @Nullable Instant lacksCorrectionsAfter,
            @Nullable String levelsInDoubt,
            @Nullable List<String> ambiguousKeys) {}

    @Override
    public List<WindowRun> runs() {
        return tiling.runs();
    }

    @Override
    public Selection rows() {
        return Selection.of(asked.tenant);
    }

    /** A restated maximum replaces that of its own window and no other. */
    @Override
    public List<RollUps.Piece> pieces(WindowRun run, RollUps rollUps) {
        return rollUps.divide(
                run, asked.tenant, totals.fixedThroughS(), totals.adjustments().replacedWindows());
    }

    /** This also has the missing roll-ups fetched, while the read waits for its turn. */
    @Override
    public long windowsInLedger(RollUps rollUps) {
        return runs().stream()
                .flatMap(run -> rollUps.divide(run, asked.tenant, totals.fixedThroughS(), Set.of()).stream())
                .filter(piece -> piece.rows() == null)
                .mapToLong(piece -> piece.run().count())
                .sum();
    }

    @Override
    public void sort(int window, Bytes block, RowSorter sorter) {
        totals.add(tiling.window(window), block, sorter);
    }

    @Override
    public CompletableFuture<Void> sortRest(RowSorter sorter, Executor threads) {
        return totals.adjust(sorter, threads);
    }

    @Override
    public CompletableFuture<Void> prepare(RowReads.Turn turn) {
        return totals.adjustments().survey(turn);
    }

    @Override
    public Source<Bytes> render(List<WindowRead> windows, RowSorter sorted) {
        return render(windows, sorted, new LevelNotes());
    }

    @Override
    public Source<Bytes> render(List<WindowRead> windows, RowSorter sorted, LevelNotes levels) {
        UsageTotals.Overall overall = UsageTotals.Overall.of(windows, asked.incompleteWanted);
        Optional<WindowRead> pending = windows.stream()
                .filter(window -> window.rows().header() == null)
                .findFirst();
        if (pending.isPresent() && asked.soFar) {
            throw new StillPending(pending.orElseThrow().rows().window().endS());
        }
        if (windows.stream()
                .map(WindowRead::rows)
                .anyMatch(rows ->
                        rows.origin() == Origin.INCOMPLETE && rows.window().sizeS() > undividedS)) {
            throw new Divisible();
        }
        List<WindowRun> runs = runs();
        JsonParts json = new JsonParts();
        Instant from = Instant.ofEpochSecond(asked.fromS);
        Instant to = Instant.ofEpochSecond(asked.toS);
        if (pending.isPresent()) {
            return json.parts(json.object(
                    new Head(overall.status(), false, from, to, null, null, null, null, null), Source.empty()));
        }
        Instant through = runs.isEmpty()
                ? from
                : Instant.ofEpochSecond(runs.get(runs.size() - 1).toS());
        UsageTotals.Overall shown = through.equals(to)
                ? totals.withCorrections(overall, asked.incompleteWanted)
                : totals.unsealed("partial");
        Head head = new Head(
                shown.status(),
                shown.sealed(),
                from,
                to,
                through,
                levels.asOf(windows),
                totals.standing().lacksCorrectionsAfter(),
                totals.standing().levelsInDoubt(),
                levels.ambiguous());
        return json.parts(json.object(head, totals.fields(json, new PageCursor(sorted.pages()))));
    }
}

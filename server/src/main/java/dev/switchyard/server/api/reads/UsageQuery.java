package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.spill.PageCursor;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.ledger.WindowRead;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One tenant's windows of one size, each in a group of its own, and then their totals. */
record UsageQuery(WindowRun run, Selection rows, boolean incompleteWanted, UsageTotals totals)
        implements RowReads.Query {
    private record Head(
            String status,
            boolean sealed,
            @Nullable Instant lacksCorrectionsAfter,
            @Nullable String levelsInDoubt,
            @Nullable Instant asOf,
            @Nullable List<String> ambiguousKeys) {}

    @Override
    public List<WindowRun> runs() {
        return List.of(run);
    }

    @Override
    public void sort(int window, Bytes block, RowSorter sorter) {
        sorter.addUnique(window, block);
        totals.add(run.window(window), block, sorter);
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
        UsageTotals.Overall overall =
                totals.withCorrections(UsageTotals.Overall.of(windows, incompleteWanted), incompleteWanted);
        JsonParts json = new JsonParts();
        PageCursor groups = new PageCursor(sorted.pages());
        Source<JsonParts.Step> fields = json.array(
                "windows",
                Source.<Integer>of(IntStream.range(0, windows.size()).boxed().toList())
                        .flatMap(i -> WindowReply.steps(json, windows.get(i), false, groups.sorted(i))));
        if (!overall.status().equals(UsageTotals.PENDING)) {
            fields = fields.then(() -> totals.fields(json, groups));
        }
        Head head = new Head(
                overall.status(),
                overall.sealed(),
                totals.standing().lacksCorrectionsAfter(),
                totals.standing().levelsInDoubt(),
                levels.anyUnsealed() ? levels.asOf(windows) : null,
                levels.ambiguous());
        return json.parts(json.object(head, fields));
    }
}

package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.rows.LevelTotals;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.Tiling;
import dev.switchyard.server.ledger.WindowRead;
import dev.switchyard.server.rollup.RollUps;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The sum of some sealed windows and their adjustments, as stored rows. A restated maximum replaces that of its own window
 * and no other, so such a window is a run by itself. The ledger adds up those between.
 *
 * @param mostBytes what its reader has room for
 */
record AdjustedSumQuery(
        Tiling tiling, Selection rows, long mostBytes, boolean incompleteWanted, SpanAdjustments adjustments)
        implements RowReads.Query {

    @Override
    public List<WindowRun> runs() {
        List<WindowRun> runs = new ArrayList<>();
        for (WindowRun span : tiling.runs()) {
            long fromS = span.fromS();
            for (Window window : adjustments.replacedWindows()) {
                if (window.sizeS() == span.sizeS() && span.fromS() <= window.startS() && window.endS() <= span.toS()) {
                    runs.add(new WindowRun(span.sizeS(), fromS, window.startS()));
                    runs.add(WindowRun.of(window));
                    fromS = window.endS();
                }
            }
            runs.add(new WindowRun(span.sizeS(), fromS, span.toS()));
        }
        return runs.stream().filter(run -> run.count() > 0).toList();
    }

    @Override
    public long windowsInLedger(RollUps rollUps) {
        return tiling.runs().stream().mapToLong(WindowRun::count).sum();
    }

    @Override
    public boolean addsWindowsUp() {
        return true;
    }

    @Override
    public String contentType() {
        return "application/octet-stream";
    }

    @Override
    public void sort(int window, Bytes block, RowSorter sorter) {
        sorter.add(0, adjustments.pass(tiling.window(window), LevelTotals.counted(block)));
    }

    @Override
    public CompletableFuture<Void> sortRest(RowSorter sorter, Executor threads) {
        return adjustments.pour(block -> sorter.add(0, block), threads);
    }

    @Override
    public CompletableFuture<Void> prepare(RowReads.Turn turn) {
        return adjustments.survey(turn);
    }

    @Override
    public Source<Bytes> render(List<WindowRead> windows, RowSorter sorted) {
        for (WindowRead window : windows) {
            WindowHeader header = WindowReply.headerOf(window.rows(), incompleteWanted);
            if (header == null || !header.sealed()) {
                throw new Problem(409, "the window " + window.rows().window() + " is not sealed");
            }
        }
        long bytes = 0;
        Source<Page> measured = sorted.pages();
        for (Page page = measured.next(); page != null; page = measured.next()) {
            bytes += page.rows().length();
            if (bytes > mostBytes) {
                throw new Problem(413, "these rows are over 'most_bytes': ask for fewer buckets");
            }
        }
        return new RowReads.Measured(sorted.pages().map(Page::rows), bytes);
    }
}

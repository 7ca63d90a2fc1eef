package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.ledger.WindowRead;
import java.util.List;
import java.util.Map;

/** One window's rows, by tenant and meter. */
record WindowQuery(Window first, Selection rows, boolean incompleteWanted) implements RowReads.Query {
    static final Response PENDING = Response.json(Map.of("status", UsageTotals.PENDING));

    @Override
    public List<WindowRun> runs() {
        return List.of(WindowRun.of(first));
    }

    @Override
    public void sort(int window, Bytes block, RowSorter sorter) {
        sorter.addUnique(0, block);
    }

    @Override
    public Source<Bytes> render(List<WindowRead> windows, RowSorter sorted) {
        if (WindowReply.headerOf(windows.get(0).rows(), incompleteWanted) == null) {
            return Source.of(List.of(PENDING.body()));
        }
        JsonParts json = new JsonParts();
        return json.parts(
                WindowReply.steps(json, windows.get(0), true, sorted.pages().map(Page::rows)));
    }
}

package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.Origin;
import dev.switchyard.core.ledger.Selection;
import dev.switchyard.core.ledger.WindowHeader;
import dev.switchyard.core.spill.PageCursor;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.ledger.WindowRead;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One tenant's windows, each in a group of its own. The next group has their sum, and the last their adjusted sum. */
record UsageQuery(Window first, int count, Selection rows, boolean incompleteWanted, Map<Window, AdjustedRows> adjusted)
        implements RowReads.Query {
    private record Overall(String status, boolean sealed) {}

    @Override
    public void sort(int window, Bytes block, RowSorter sorter) {
        sorter.addUnique(window, block);
        sorter.add(count, block);
        AdjustedRows changes = adjusted.get(new Window(first.sizeS(), first.startS() + window * first.sizeS()));
        sorter.add(count + 1, changes == null ? block : changes.unchanged(block));
    }

    @Override
    public Source<Bytes> render(List<WindowRead> windows, RowSorter sorted) {
        boolean allFinal = true;
        boolean allSealed = true;
        for (WindowRead window : windows) {
            WindowHeader header = WindowReply.headerOf(window.rows(), incompleteWanted);
            allFinal &= header != null;
            allSealed &= header != null && header.sealed();
        }
        boolean complete = windows.stream().noneMatch(window -> window.rows().origin() == Origin.INCOMPLETE);
        Overall overall = new Overall(!allFinal ? "pending" : complete ? "final" : "incomplete", allSealed && complete);

        adjusted.values().forEach(changes -> sorted.add(count + 1, changes.changed()));
        JsonParts json = new JsonParts();
        PageCursor groups = new PageCursor(sorted.pages());
        Source<JsonParts.Step> fields = json.array(
                "windows",
                Source.<Integer>of(IntStream.range(0, windows.size()).boxed().toList())
                        .flatMap(i -> WindowReply.steps(json, windows.get(i), false, groups.sorted(i))));
        if (allFinal) {
            fields = fields.then(() -> json.array("totals", json.meterTotals(groups.sorted(count))))
                    .then(() -> json.array("adjusted_totals", json.meterTotals(groups.sorted(count + 1))));
        }
        return json.parts(json.object(overall, fields));
    }
}

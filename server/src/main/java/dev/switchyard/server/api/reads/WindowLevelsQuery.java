package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.ledger.WindowRead;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The value of each level in each of some windows, adjustments included, as lines of JSON. Each window is a group of the sorter. */
record WindowLevelsQuery(WindowRun run, Selection rows, boolean unsealedWanted, boolean incompleteWanted)
        implements RowReads.Query {
    private record Line(
            Instant start,
            String tenant,
            String meter,
            Map<String, String> dimensions,
            @Nullable BigDecimal value) {}

    @Override
    public List<WindowRun> runs() {
        return List.of(run);
    }

    @Override
    public boolean addsWindowsUp() {
        return true;
    }

    @Override
    public String contentType() {
        return "application/x-ndjson";
    }

    @Override
    public void sort(int window, Bytes block, RowSorter sorter) {}

    @Override
    public Source<Bytes> render(List<WindowRead> windows, RowSorter sorted) {
        for (WindowRead window : windows) {
            WindowHeader header = WindowReply.headerOf(window.rows(), incompleteWanted);
            if (header == null || !(unsealedWanted || header.sealed())) {
                throw new Problem(
                        409,
                        "the window " + window.rows().window() + " is not " + (header == null ? "final" : "sealed"));
            }
        }
        // The last line tells a whole reply from one that a proxy has cut short.
        return sorted.pages()
                .map(this::lines)
                .filter(lines -> !lines.isEmpty())
                .then(() -> Source.of(List.of(Bytes.utf8("null\n"))));
    }

    private Bytes lines(Page page) {
        Instant start = Instant.ofEpochSecond(run.window(page.bucket()).startS());
        Encoder out = new Encoder();
        for (Row row : Row.merged(List.of(page.rows()))) {
            out.putRaw(Response.json(new Line(start, row.tenant(), row.meter(), row.dimensions(), row.value()))
                            .body())
                    .putByte('\n');
        }
        return out.bytes();
    }
}

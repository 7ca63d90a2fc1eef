package dev.switchyard.server.ledger;

import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord.Sealed;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.api.reads.RowReads;
import dev.switchyard.server.http.Problem;
import java.util.List;

/** One large sealed window, as a backup's frames. */
final class BackupPartsQuery implements RowReads.Query {
    private static final int PART_BYTES = 256 * 1024;

    private final WindowHeader header;
    private int parts;
    private boolean ended;

    BackupPartsQuery(WindowHeader header) {
        this.header = header;
    }

    @Override
    public List<WindowRun> runs() {
        return List.of(WindowRun.of(header.window()));
    }

    @Override
    public Selection rows() {
        return Selection.ALL;
    }

    @Override
    public String contentType() {
        return "application/octet-stream";
    }

    @Override
    public void sort(int window, Bytes block, RowSorter sorter) {
        sorter.addUnique(Page.holding(block).bucket(), block);
    }

    @Override
    public Source<Bytes> render(List<WindowRead> windows, RowSorter sorted) {
        if (windows.get(0).rows().expired()) {
            throw new Problem(503, header.window() + " has just expired; ask again");
        }
        Source<Page> pages = sorted.pages();
        return () -> {
            if (ended) {
                return null;
            }
            List<Page> next = Page.take(pages, PART_BYTES);
            ended = next.isEmpty();
            return BackupFormat.frame(Sealed.of(header, next, parts++, ended));
        };
    }
}

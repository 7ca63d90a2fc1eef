package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntFunction;

/** Interleaves sources of sorted rows, about a page at a time. No source repeats a series. */
final class SortedMerge {
    private static final class Cursor {
        final int number;
        final Source<Bytes> blocks;
        RowReader row = new RowReader(Bytes.EMPTY);

        Cursor(int number, Source<Bytes> blocks) {
            this.number = number;
            this.blocks = blocks;
        }

        boolean advance() {
            while (!row.next()) {
                Bytes block = blocks.next();
                if (block == null) {
                    return false;
                }
                row = new RowReader(block);
            }
            return true;
        }
    }

    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>((a, b) -> RowReader.compare(a.row, b.row));

    SortedMerge(List<Source<Bytes>> sources) {
        for (int number = 0; number < sources.size(); number++) {
            advance(new Cursor(number, sources.get(number)));
        }
    }

    boolean hasMore() {
        return !cursors.isEmpty();
    }

    /**
     * Copies the next rows, and never parts two of one series. Returns whether there were two such.
     *
     * @param targets by the number of a row's source
     */
    boolean copyPage(IntFunction<Encoder> targets) {
        boolean repeats = false;
        boolean tied = false;
        for (int bytes = 0; hasMore() && (tied || bytes < Page.BYTES); ) {
            Cursor least = cursors.remove();
            Encoder out = targets.apply(least.number);
            bytes -= out.size();
            least.row.copyTo(out);
            bytes += out.size();
            tied = hasMore() && RowReader.compare(least.row, cursors.element().row) == 0;
            repeats |= tied;
            advance(least);
        }
        return repeats;
    }

    private void advance(Cursor cursor) {
        if (cursor.advance()) {
            cursors.add(cursor);
        }
    }
}

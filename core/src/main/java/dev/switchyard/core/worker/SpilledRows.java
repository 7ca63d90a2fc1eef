package dev.switchyard.core.worker;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;

/** A table's rows in a file, as blocks of these lengths. */
record SpilledRows(RowFiles.Stored file, List<Integer> lengths) {
    private static final int BLOCK_BYTES = 256 * 1024;

    static SpilledRows of(RowTable rows, RowFiles.Draft draft) {
        List<Integer> lengths = new ArrayList<>();
        Encoder block = new Encoder();
        Runnable endBlock = () -> {
            draft.append(block.bytes());
            lengths.add(block.size());
            block.truncate(0);
        };
        rows.forEach(row -> {
            if (block.size() >= BLOCK_BYTES) {
                endBlock.run();
            }
            rows.write(row, block);
        });
        endBlock.run();
        return new SpilledRows(draft.finish(), lengths);
    }

    void writeTo(CommitWriter commit, long windowStartS) {
        long offset = 0;
        for (int length : lengths) {
            for (RowReader row = new RowReader(file.read(offset, length)); row.next(); ) {
                row.copyTo(commit.row(windowStartS));
            }
            offset += length;
        }
    }
}

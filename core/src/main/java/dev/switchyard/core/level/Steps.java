package dev.switchyard.core.level;

import dev.switchyard.core.rows.LevelChange;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Gathers the changes of levels from any number of rows, for a {@link LevelFold}. */
public final class Steps implements AutoCloseable {
    private final RowSorter sorter;
    private final List<Long> sizesS;
    private final Encoder name = new Encoder();
    private final Encoder ofBucket = new Encoder();
    private long bytes;

    public Steps(RowSorter sorter, List<Long> sizesS) {
        this.sorter = sorter;
        this.sizesS = sizesS;
    }

    /**
     * Takes a block of any rows of windows of one size.
     *
     * @param position of the block's adjustments; 0 for the windows' own rows
     * @param checkpointS by bucket, the time before which a checkpoint speaks for the changes
     */
    public void add(Bytes block, long sizeS, long position, IntToLongFunction checkpointS) {
        int size = sizesS.indexOf(sizeS);
        int bucket = 0;
        for (RowReader row = new RowReader(block); row.next(); ) {
            LevelChange change = LevelChange.of(row);
            if (change != null && change.timeNanos() >= LevelSpan.nanos(checkpointS.applyAsLong(row.bucket()))) {
                if (row.bucket() != bucket) {
                    flush(bucket);
                    bucket = row.bucket();
                }
                Step.of(row, change, size, position == 0 ? Step.Totals.BOTH : Step.Totals.ADJUSTED)
                        .write(row.tenantBytes(), position, name, ofBucket);
            }
        }
        flush(bucket);
    }

    private void flush(int bucket) {
        addCheckpoint(bucket, ofBucket.bytes());
        ofBucket.truncate(0);
    }

    /** Takes a block that {@link LevelFold.Receiver#carry} was given. */
    public void addCheckpoint(int bucket, Bytes block) {
        if (!block.isEmpty()) {
            bytes += block.length();
            sorter.addUnique(bucket, block);
        }
    }

    public long bytes() {
        return bytes;
    }

    Source<Page> sorted() {
        return sorter.pages();
    }

    /** Leaves it empty. */
    @Override
    public void close() {
        sorter.close();
        bytes = 0;
    }
}

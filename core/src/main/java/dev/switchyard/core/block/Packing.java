package dev.switchyard.core.block;

/** A block's columns, which a {@link Packer} may be filling while the writer's thread judges the next run. */
final class Packing {
    /** A run is taken to fit in this many times its length. */
    private static final int MOST_GROWTH = 3;

    private ColumnWriter columns = new ColumnWriter();
    private Packer packer = Packer.AT_ONCE;

    // The lengths of all runs given to a packer, and of those that it has packed. While they agree, the columns are the
    // writer's.
    private int startedBytes;
    private volatile int finishedBytes;

    private volatile int packedBytes;
    private volatile int packedWideningBytes;

    void add(ScannedRun run, int[] chosen, Packer next) {
        if (!next.equals(packer) || waitingBytes() == 0) {
            measure(columns());
            packer = next;
        }
        startedBytes += run.bytes();
        int before = startedBytes - run.bytes();
        packer.start(() -> {
            if (finishedBytes == before) { // Otherwise one has failed.
                columns.add(run, chosen, chosen.length);
                measure(columns);
                finishedBytes = before + run.bytes();
            }
        });
    }

    /** With every run so far. */
    ColumnWriter columns() {
        if (waitingBytes() != 0) {
            packer.finish();
        }
        if (waitingBytes() != 0) {
            throw new IllegalStateException("a block lacks events that were accepted");
        }
        return columns;
    }

    private int waitingBytes() {
        return startedBytes - finishedBytes;
    }

    private void measure(ColumnWriter packed) {
        packedBytes = packed.bytes();
        packedWideningBytes = packed.wideningBytes();
    }

    int bytes() {
        int waiting = waitingBytes();
        return waiting == 0 ? columns.bytes() : waiting + packedBytes;
    }

    int mostBytes() {
        int waiting = waitingBytes();
        return waiting == 0
                ? columns.bytes() + columns.wideningBytes()
                : MOST_GROWTH * waiting + packedBytes + packedWideningBytes;
    }

    /** Lets go of the buffers of empty columns. */
    void shrink() {
        columns().rests.shrink();
        columns = new ColumnWriter(columns.rests);
    }
}

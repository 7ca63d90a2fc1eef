package dev.switchyard.server.api.reads;

import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.level.LevelCheckpoints;
import dev.switchyard.core.level.LevelFold;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The checkpoints that one read leaves at one time, a bucket after another. */
final class NewCheckpoints implements LevelFold.Carrier, AutoCloseable {
    private final LevelCheckpoints store;
    private final long atS;
    private final Corrected corrected;
    private final Queue<LevelCheckpoints.Scope> due;
    /** Of the first that is due. */
    private LevelCheckpoints.@Nullable Writer writer;

    /** @param due in order of bucket */
    NewCheckpoints(LevelCheckpoints store, long atS, Corrected corrected, List<LevelCheckpoints.Scope> due) {
        this.store = store;
        this.atS = atS;
        this.corrected = corrected;
        this.due = new ArrayDeque<>(due);
    }

    boolean anyDue() {
        return !due.isEmpty();
    }

    @Override
    public long atS() {
        return atS;
    }

    @Override
    public void carry(int bucket, Bytes block) {
        finishBefore(bucket);
        if (anyDue() && due.element().bucket() == bucket) {
            writer().append(block);
        }
    }

    void finish() {
        finishBefore(Partitioner.BUCKETS);
    }

    /** A bucket with no level gets an empty one. */
    private void finishBefore(int bucket) {
        while (anyDue() && due.element().bucket() < bucket) {
            writer().finish();
            close();
            due.remove();
        }
    }

    private LevelCheckpoints.Writer writer() {
        writer = writer != null ? writer : store.create(due.element(), atS, corrected);
        return writer;
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
            writer = null;
        }
    }
}

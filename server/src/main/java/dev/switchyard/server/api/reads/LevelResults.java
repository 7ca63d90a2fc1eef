package dev.switchyard.server.api.reads;

import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.level.LevelCheckpoints;
import dev.switchyard.core.level.LevelFold;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Takes what a fold makes: the values go into a reply, and the levels at its opening into checkpoints. */
final class LevelResults implements LevelFold.Receiver, AutoCloseable {
    private static final long MANY_KEYS = 100_000;

    private final ReadServices node;
    private final WantedLevels wanted;
    private final RowSorter totals;
    private final long openingS;
    private final Corrected corrected;
    private final Queue<LevelCheckpoints.Scope> due;
    /** Of the first that is due. */
    private LevelCheckpoints.@Nullable Writer writer;

    /** @param due in order of bucket */
    LevelResults(
            ReadServices node,
            WantedLevels wanted,
            RowSorter totals,
            long openingS,
            Corrected corrected,
            List<LevelCheckpoints.Scope> due) {
        this.node = node;
        this.wanted = wanted;
        this.totals = totals;
        this.openingS = openingS;
        this.corrected = corrected;
        this.due = new ArrayDeque<>(due);
    }

    @Override
    public void bill(boolean adjusted, int cell, Bytes block) {
        Integer plainGroup = wanted.plainGroup();
        if (adjusted) {
            totals.add(wanted.adjustedGroup() + cell, block);
        } else if (plainGroup != null) {
            totals.add(plainGroup + cell, block);
        }
    }

    @Override
    public void carry(int bucket, Bytes block) {
        finishBefore(bucket);
        if (!due.isEmpty() && due.element().bucket() == bucket) {
            writer().append(block);
        }
    }

    @Override
    public void count(String tenant, long keys) {
        if (keys > MANY_KEYS) {
            node.account()
                    .reachedLimit("The tenant '" + tenant + "' has " + keys
                            + " keys of levels in one span, so its reads wait among the large ones.");
        }
    }

    void finish() {
        finishBefore(Partitioner.BUCKETS);
    }

    /** A bucket with no level gets an empty one. */
    private void finishBefore(int bucket) {
        while (!due.isEmpty() && due.element().bucket() < bucket) {
            writer().finish();
            close();
            due.remove();
        }
    }

    private LevelCheckpoints.Writer writer() {
        writer = writer != null ? writer : node.checkpoints().create(due.element(), openingS, corrected);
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

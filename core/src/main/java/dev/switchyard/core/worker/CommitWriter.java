package dev.switchyard.core.worker;

import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.EventCounts;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Cuts one commit into chunks that fit a log entry. */
final class CommitWriter {
    private final Task task;
    private final String build;
    private final long fromS;
    private final long toS;
    private final int chunkBytes;
    private final Consumer<Commit> out;
    private List<Commit.Block> blocks = new ArrayList<>();
    private List<Commit.Counts> counts = new ArrayList<>();
    private Encoder rows = new Encoder();
    private long windowStartS;
    private int bytes;
    private int chunk;

    CommitWriter(Task task, String build, long fromS, long toS, int chunkBytes, Consumer<Commit> out) {
        this.task = task;
        this.build = build;
        this.fromS = fromS;
        this.toS = toS;
        this.chunkBytes = chunkBytes;
        this.out = out;
    }

    /** Where to write one more row of a window. */
    Encoder row(long startS) {
        if (bytes + rows.size() >= chunkBytes) {
            send(false);
        } else if (startS != windowStartS) {
            endBlock();
        }
        windowStartS = startS;
        return rows;
    }

    /** Ramps weigh buckets by what their owners count, so other runs' counts are left out. */
    void count(long startS, EventCounts events) {
        Bytes encoded = task.lane().shadow() || task.audit() != null ? Bytes.EMPTY : events.encode();
        if (encoded.isEmpty()) {
            return;
        }
        if (bytes + rows.size() >= chunkBytes) {
            send(false);
        }
        counts.add(new Commit.Counts(startS, encoded));
        bytes += encoded.length() + Long.BYTES;
    }

    void finish() {
        send(true);
    }

    private void endBlock() {
        if (rows.size() > 0) {
            blocks.add(new Commit.Block(windowStartS, rows.bytes()));
            bytes += rows.size();
            rows = new Encoder();
        }
    }

    private void send(boolean last) {
        endBlock();
        out.accept(new Commit(
                task.lane(),
                task.partition(),
                fromS,
                toS,
                build,
                task.attempt(),
                chunk++,
                last,
                blocks,
                counts,
                false));
        counts = new ArrayList<>();
        blocks = new ArrayList<>();
        bytes = 0;
    }
}

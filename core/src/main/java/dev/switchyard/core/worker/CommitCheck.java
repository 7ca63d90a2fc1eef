package dev.switchyard.core.worker;

import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.EventCounts;
import dev.switchyard.core.rows.RowCheck;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;

/** A node's check of what one run in a worker sends, so that nothing enters the ledger's log unless it will apply. */
public final class CommitCheck {
    /** A chunk ends with the row that fills it. */
    public static final int MAX_CHUNK_BYTES = 2 * Computation.CHUNK_BYTES;

    private final Settings settings;
    private final Task task;
    private final String build;
    private long committedS;
    private long tickS;
    private int nextChunk;

    public CommitCheck(Settings settings, Task task, String build) {
        this.settings = settings;
        this.task = task;
        this.build = build;
        committedS = task.cursorS();
    }

    /** Returns the run's next chunk, marked as checked. Throws {@link MalformedException}, with the cause. */
    public Commit next(Bytes encoded) {
        require(encoded.length() <= MAX_CHUNK_BYTES, "it is too large");
        Decoder in = new Decoder(encoded);
        Commit chunk = Commit.read(in);
        require(!in.hasMore(), "there are bytes after its end");
        require(
                chunk.lane().equals(task.lane())
                        && chunk.partition() == task.partition()
                        && chunk.attempt() == task.attempt()
                        && chunk.build().equals(build),
                "it is another run's");
        require(
                chunk.chunk() == nextChunk
                        && chunk.fromS() >= 0
                        && chunk.fromS() <= committedS
                        && chunk.toS() > committedS
                        && (nextChunk == 0 || chunk.toS() == tickS),
                "it is out of order");
        for (Commit.Block block : chunk.blocks()) {
            require(canHold(chunk, block.windowStartS()), "it has rows of a window that takes none");
            RowCheck.requireWellFormed(block.rows());
        }
        for (Commit.Counts counts : chunk.counts()) {
            require(canHold(chunk, counts.windowStartS()), "it counts events of a window that takes none");
            EventCounts.forEach(counts.events(), (bucket, events) -> {});
        }
        tickS = chunk.toS();
        committedS = chunk.last() ? tickS : committedS;
        nextChunk = chunk.last() ? 0 : nextChunk + 1;
        return chunk.asChecked();
    }

    private boolean canHold(Commit chunk, long startS) {
        return Window.containing(settings.smallestS(), startS).startS() == startS && startS <= chunk.toS();
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedException(otherwise);
        }
    }
}

package dev.switchyard.raft.host;

import java.io.IOException;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a replica's log again as {@link SnapshotScrub} does its snapshot. A read that meets damage begins its repair. */
final class LogScrub {
    private static final Logger LOG = LoggerFactory.getLogger(LogScrub.class);
    private static final int READ_BYTES = 1 << 20;

    private final LongSupplier nanoTime;
    private long dueNs;
    private long next;
    private long last = -1;

    LogScrub(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        dueNs = nanoTime.getAsLong() + SnapshotScrub.FIRST_AFTER_NS;
    }

    /** Reads about that many bytes, and returns how many. */
    long check(Engine engine, long budgetBytes) {
        if (next > last && nanoTime.getAsLong() - dueNs >= 0) {
            dueNs = nanoTime.getAsLong() + SnapshotScrub.EVERY_NS;
            next = 0;
            last = Math.min(engine.log().getLastCommittedIndex(), engine.log().getFlushIndex());
        }
        next = Math.max(next, engine.snapshots().last().index() + 1);
        long bytes = 0;
        try {
            // A repair takes the replica out for a moment, which a group that lacks a member cannot afford.
            while (bytes < budgetBytes && next <= last && !engine.replica().hasMemberBehind()) {
                for (LogEntryProto entry : engine.entries(next, last, READ_BYTES)) {
                    bytes += entry.getSerializedSize();
                    next++;
                }
            }
        } catch (IOException e) {
            LOG.debug("Passing over entry {} until the next round", next++, e);
        }
        return bytes;
    }
}

package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.server.runtime.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Carries a node's commits to the groups of the ledger that hold their partitions, and brings back cursors. */
public final class CommitSender implements AutoCloseable {
    private static final long MAX_QUEUED_BYTES =
            Math.min(64L << 20, Runtime.getRuntime().maxMemory() / 32);

    /** A partition that this node leads. It is called on the sender's thread. */
    @FunctionalInterface
    public interface Subscriber {
        /** The cursors as they stood after those chunks were offered. */
        void answered(Cursors cursors, List<Commit> offered);
    }

    private final RemoteLedger ledger;
    private final Loop loop = new Loop("commits");
    private final Map<GroupId, CommitLine> lines = new HashMap<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    public CommitSender(RemoteLedger ledger) {
        this.ledger = ledger;
        loop.every(CommitLine.ASK_EVERY_MS / 3, () -> lines.values().forEach(CommitLine::refreshIfOld));
    }

    public void subscribe(int partition, Subscriber subscriber) {
        loop.execute(() -> lineOf(partition).subscribe(partition, subscriber));
    }

    public void unsubscribe(int partition, Subscriber subscriber) {
        loop.execute(() -> lineOf(partition).unsubscribe(partition, subscriber));
    }

    /** Gets every subscriber fresh cursors soon. */
    public void refresh() {
        loop.execute(() -> lines.values().forEach(CommitLine::refresh));
    }

    public void offer(Commit chunk) {
        queuedBytes.addAndGet(chunk.bytes());
        loop.execute(() -> lineOf(chunk.partition()).offer(chunk));
    }

    /** Where a partition's backfills go instead. */
    public RemoteAdjustments adjustments() {
        return ledger.adjustments();
    }

    /** While it has none, workers must not be fed. */
    public boolean hasRoom() {
        return queuedBytes.get() < MAX_QUEUED_BYTES;
    }

    private CommitLine lineOf(int partition) {
        return lines.computeIfAbsent(
                ledger.groupOf(partition), group -> new CommitLine(group, ledger, loop, queuedBytes));
    }

    @Override
    public void close() {
        loop.close();
    }
}

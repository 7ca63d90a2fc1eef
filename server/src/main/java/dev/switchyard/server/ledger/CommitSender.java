package dev.switchyard.server.ledger;

import dev.switchyard.core.backfill.WindowSoFar;
import dev.switchyard.core.feed.CommitLine;
import dev.switchyard.core.feed.CommitLine.Subscriber;
import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.ledger.LedgerLeader;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.runtime.LastingFailures;
import dev.switchyard.server.runtime.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Carries a node's commits to the groups of the ledger that hold their partitions, and brings back cursors. */
public final class CommitSender implements AutoCloseable {
    private static final long MAX_QUEUED_BYTES =
            Math.min(64L << 20, Runtime.getRuntime().maxMemory() / 32);

    private final RemoteLedger ledger;
    private final LastingFailures failures;
    private final LogForMending forMending;
    private final LogForFlaws forFlaws;
    private final Loop loop = new Loop("commits");
    private final Map<GroupId, CommitLine> lines = new HashMap<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    public CommitSender(RemoteLedger ledger, LastingFailures failures) {
        this.ledger = ledger;
        this.failures = failures;
        forMending = new LogForMending(ledger::summary, Loop::nowMs);
        forFlaws = new LogForFlaws(() -> ledger.adjustments()
                .cut()
                .thenApply(cut -> new LogForFlaws.Needs(cut.unfinished().flaws(), cut.work())));
        loop.every(CommitLine.LOOK_EVERY_MS, () -> lines.values().forEach(CommitLine::refreshIfOld));
    }

    /** It is called on the sender's thread. */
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

    /** What the logs must keep beside what their cursors say. */
    public LogForMending forMending() {
        return forMending;
    }

    public LogForFlaws forFlaws() {
        return forFlaws;
    }

    /** See {@link TotalsSoFar}. */
    public CompletableFuture<WindowSoFar> totalsSoFar(
            long smallestS, Window window, Bytes rows, boolean withLeeway, long unaccountedThroughS) {
        return TotalsSoFar.read(ledger, smallestS, window, rows, withLeeway, unaccountedThroughS);
    }

    /** While it has none, workers must not be fed. */
    public boolean hasRoom() {
        return queuedBytes.get() < MAX_QUEUED_BYTES;
    }

    private CommitLine lineOf(int partition) {
        return lines.computeIfAbsent(ledger.groupOf(partition), group -> new CommitLine(new Host(group)));
    }

    private final class Host implements CommitLine.Host {
        private final GroupId group;
        private final String task;

        Host(GroupId group) {
            this.group = group;
            task = "send its workers' commits to " + group;
        }

        @Override
        public long nowMs() {
            return Loop.nowMs();
        }

        @Override
        public void after(long delayMs, Runnable task) {
            loop.after(delayMs, task);
        }

        @Override
        public int maxRequestBytes() {
            return LedgerLeader.MAX_COMMIT_BYTES;
        }

        @Override
        public void delivered(int bytes) {
            queuedBytes.addAndGet(-bytes);
        }

        @Override
        public void send(
                Set<Integer> partitions, List<Commit> commits, Consumer<List<Cursors>> answered, Runnable failed) {
            ledger.commit(group, partitions, commits).whenComplete((answer, error) -> {
                failures.note(task, error);
                loop.execute(error == null ? () -> answered.accept(answer) : failed);
            });
        }
    }

    @Override
    public void close() {
        loop.close();
    }
}

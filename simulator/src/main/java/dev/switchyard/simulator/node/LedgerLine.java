package dev.switchyard.simulator.node;

import dev.switchyard.core.feed.CommitLine;
import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.ledger.LedgerLeader;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.simulator.world.World;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Hosts a node's {@link CommitLine} to one group of the ledger. */
final class LedgerLine implements CommitLine.Host {
    private final Node node;
    private final World world;
    private final GroupId group;
    /** Often small enough to hold feeds back. */
    private final long maxQueuedBytes;

    private long queuedBytes;
    private CommitLine line = new CommitLine(this);

    LedgerLine(Node node, GroupId group) {
        this.node = node;
        this.group = group;
        world = node.machine.world;
        maxQueuedBytes = world.oneOf(List.of(2_000, 200_000));
        node.machine.onStart(emptyDisk -> {
            queuedBytes = 0;
            line = new CommitLine(this);
            node.machine.every(CommitLine.LOOK_EVERY_MS, () -> true, line::refreshIfOld);
        });
    }

    CommitLine line() {
        return line;
    }

    void offer(Commit chunk) {
        if (!node.losesCommits) {
            queuedBytes += chunk.bytes();
            line.offer(chunk);
        }
    }

    boolean hasRoom() {
        return queuedBytes < maxQueuedBytes;
    }

    @Override
    public long nowMs() {
        return world.nowMs();
    }

    @Override
    public void after(long delayMs, Runnable task) {
        node.machine.after(delayMs, task);
    }

    /** Sometimes a request ends in the middle of a commit, as a full one would. */
    @Override
    public int maxRequestBytes() {
        return world.chance(0.3) ? world.between(200, 4000) : LedgerLeader.MAX_COMMIT_BYTES;
    }

    @Override
    public void delivered(int bytes) {
        queuedBytes -= bytes;
    }

    @Override
    public void send(Set<Integer> partitions, List<Commit> commits, Consumer<List<Cursors>> answered, Runnable failed) {
        // Worse than a real node, which loses whole requests only: the ledger must not rely on its senders.
        List<Commit> arriving = commits.stream()
                .filter(chunk -> !world.chance(world.weather.losses()))
                .toList();
        node.cluster.askLedger(
                node.machine,
                group,
                new LedgerReplica.Question<>(
                        Offer.of(arriving),
                        reads -> false,
                        reads -> partitions.stream().map(reads::cursors).toList()),
                answered,
                failed);
    }
}

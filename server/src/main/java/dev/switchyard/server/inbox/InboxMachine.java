package dev.switchyard.server.inbox;

import dev.switchyard.core.Log;
import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.inbox.Delivery;
import dev.switchyard.core.inbox.InboxHost;
import dev.switchyard.core.inbox.InboxLeader;
import dev.switchyard.core.inbox.InboxState;
import dev.switchyard.core.inbox.Receipt;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.ReplicaLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs an {@link InboxState} on a replica's log, and its {@link InboxLeader} while the replica leads. */
final class InboxMachine implements ReplicatedMachine, InboxHost {
    final Replica replica;

    private final int inbox;
    private final InboxService node;
    private final Loop loop;
    private final Log log;
    private final Deliveries deliveries;
    private @Nullable KeptEntries entries;
    private @Nullable InboxLeader leader;
    private @Nullable ScheduledFuture<?> timer;
    private long timerAtMs = Long.MAX_VALUE;
    private volatile boolean open;

    InboxMachine(int inbox, Replica replica, InboxService node) {
        this.inbox = inbox;
        this.replica = replica;
        this.node = node;
        loop = node.loop;
        log = new ReplicaLog(replica, loop, () -> {});
        deliveries = new Deliveries(node.line(), loop);
    }

    @Override
    public void restore(@Nullable Path snapshot, long index) throws IOException {
        KeptEntries restored = new KeptEntries(replica, node, snapshot, index);
        loop.await(() -> {
            drop();
            entries = restored;
        });
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public void apply(long index, Bytes entry) {
        loop.awaitOnEitherThread(() -> {
            state().apply(index, entry);
            poll();
        });
    }

    @Override
    public void leading(boolean leading) {
        loop.await(() -> {
            follow();
            if (leading) {
                leader = state().lead(inbox, this, ThreadLocalRandom.current().nextLong(), Loop.nowMs());
                poll();
            }
        });
    }

    private void follow() {
        open = false;
        leader = null;
        if (entries != null) {
            entries.state.follow();
        }
    }

    private void drop() {
        follow();
        if (entries != null) {
            entries.close();
            entries = null;
        }
    }

    private InboxState state() {
        return Objects.requireNonNull(entries).state;
    }

    @Override
    public void close(boolean removed) {
        node.closed(inbox, this);
        loop.await(this::drop);
    }

    /** Any thread may ask. */
    boolean isOpen() {
        return open;
    }

    /** From any thread. The run must end with its pieces. */
    CompletableFuture<Receipt> store(Bytes run) {
        CompletableFuture<Receipt> receipt = new CompletableFuture<>();
        loop.executeHereIfIdle(() -> storeNow(run, null, receipt));
        return receipt;
    }

    /**
     * From any thread, for so many rows that this node has made, and only lends. It mostly reads them at once.
     *
     * @return a copy of them, unless it has taken them all
     */
    Bytes store(Bytes rows, int count, PieceTable pieces, CompletableFuture<Receipt> receipt) {
        AtomicInteger taken = new AtomicInteger();
        boolean isRead = loop.tryHere(() -> taken.set(storeNow(rows, pieces, receipt)));
        Bytes copy = taken.get() == count ? Bytes.EMPTY : Bytes.of(rows.copy());
        if (!isRead) {
            loop.execute(() -> storeNow(copy, pieces, receipt));
        }
        return copy;
    }

    private int storeNow(Bytes run, @Nullable PieceTable pieces, CompletableFuture<Receipt> receipt) {
        if (leader == null) {
            receipt.complete(Receipt.nothing());
            return 0;
        }
        int taken = leader.store(run, pieces, Loop.nowMs(), receipt::complete);
        // The loop's own thread cuts entries and sorts rounds, so that no sender's thread is kept from its sockets.
        pollBy(leader.entryDueMs());
        return taken;
    }

    void poll() {
        if (leader == null) {
            return;
        }
        InboxLink link = node.link;
        long dueMs = leader.poll(link.timeline(), link.hold(), link.inboxes(), Loop.nowMs());
        open = leader.isOpen();
        pollBy(dueMs);
    }

    private void pollBy(long dueMs) {
        if (dueMs < timerAtMs) {
            if (timer != null) {
                timer.cancel(false);
            }
            timerAtMs = dueMs;
            timer = loop.after(dueMs - Loop.nowMs(), () -> {
                timerAtMs = Long.MAX_VALUE;
                poll();
            });
        }
    }

    /** Null unless it leads. */
    InboxNews.@Nullable Release release() {
        return leader == null ? null : leader.release();
    }

    void shrink() {
        if (entries != null) {
            entries.shrink();
        }
    }

    /** Of events that some home may lack. */
    long keptBytes() {
        return entries == null ? 0 : entries.state.keptBytes();
    }

    @Override
    public void append(Bytes entry, Runnable onDoubt) {
        log.append(entry, onDoubt);
    }

    @Override
    public Settings settings() {
        return node.settings;
    }

    @Override
    public Limits limits() {
        return node.limits(!replica.followersLackRoom());
    }

    @Override
    public long lingerMs() {
        return node.beat.lingerMs();
    }

    @Override
    public void deliver(Delivery delivery, Consumer<Verdicts> reply) {
        deliveries.add(delivery, reply);
    }

    @Override
    public void read(List<Long> indexes, Consumer<List<Bytes>> reply) {
        KeptEntries from = Objects.requireNonNull(entries);
        var unused = CompletableFuture.supplyAsync(() -> from.read(indexes), node.files)
                .thenAcceptAsync(reply, loop);
    }
}

package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.raft.store.Snapshots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls a {@link ReplicatedMachine} one call at a time, and stops the process if a call throws. */
final class MachineDriver implements StoredLog.Resumer, Snapshots.OwnChecks {
    /** A beat and a commit. A leader that needs longer is better replaced at once. */
    private static final long MOST_DRAIN_MS = 250;

    private final RatisReplica replica;
    private final ReentrantLock calls = new ReentrantLock(true);
    private volatile @Nullable ReplicatedMachine machine;
    private long toldTerm;
    private boolean broken;
    private volatile boolean idle;

    private interface Call {
        void on(ReplicatedMachine machine) throws IOException;
    }

    MachineDriver(RatisReplica replica) {
        this.replica = replica;
    }

    boolean checksOnlyOnRead(String fileName) {
        return created().checksOnlyOnRead(fileName);
    }

    boolean checksOnRead(String fileName) {
        return created().checksOnRead(fileName);
    }

    @Override
    public boolean canRemake(String fileName) {
        ReplicatedMachine existing = machine;
        return existing != null && existing.canRemake(fileName);
    }

    @Override
    public void check(Path file) throws IOException {
        ReplicatedMachine existing = machine;
        if (existing == null) {
            throw new IOException(replica.group() + " has closed");
        }
        try {
            existing.check(file);
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Makes the machine, unless it exists. */
    ReplicatedMachine created() {
        calls.lock();
        try {
            if (machine == null) {
                machine = replica.host().machines().create(replica.group(), replica.handle());
            }
            return machine;
        } finally {
            calls.unlock();
        }
    }

    /** The one call that may fail and be made again, since it drops all state. */
    void restore(@Nullable Path snapshot, long index) throws IOException {
        restore(target -> target.restore(snapshot, index));
    }

    void restoreDamaged(Path snapshot, long index) throws IOException {
        restore(target -> target.restoreDamaged(snapshot, index));
    }

    private void restore(Call restore) throws IOException {
        calls.lock();
        try {
            updateLeading();
            idle = false;
            restore.on(created());
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        } finally {
            calls.unlock();
        }
    }

    /** In place of {@link #restore}, for a run that only keeps the log. The machine is given no entries. */
    void idle() {
        call(target -> idle = true);
    }

    ReplicatedMachine.@Nullable Preparation preparation() {
        return created().preparation();
    }

    @Override
    public long resume(List<Replica.Entry> bookmarks) {
        AtomicLong chosen = new AtomicLong(-1);
        call(target -> chosen.set(idle ? newestOf(bookmarks) : target.resume(bookmarks)));
        return chosen.get();
    }

    @Override
    public boolean dropBeyond(long lastIndex) throws IOException {
        AtomicBoolean dropped = new AtomicBoolean();
        if (!idle) {
            restore(target -> dropped.set(target.dropBeyond(lastIndex)));
        }
        return dropped.get();
    }

    private static long newestOf(List<Replica.Entry> bookmarks) {
        return bookmarks.stream().mapToLong(Replica.Entry::index).max().orElse(-1);
    }

    void apply(long index, Bytes entry, Bytes hint) {
        call(target -> {
            try {
                if (!idle) {
                    target.apply(index, entry, hint);
                }
            } catch (UncheckedIOException e) {
                idle = true;
                replica.failRun("The state machine of " + replica.group() + " failed", e);
            }
        });
    }

    /** See {@link ReplicatedMachine#loop}. */
    @Nullable
    Executor loop() {
        ReplicatedMachine existing = machine;
        return existing == null ? null : existing.loop();
    }

    /** For the machine's loop, which must not wait here, since the call in progress may be waiting for it. */
    void ifFree(Runnable calling) {
        if (calls.tryLock()) {
            try {
                calling.run();
            } finally {
                calls.unlock();
            }
        }
    }

    /** Blocks for a moment. The transfer begins once the machine has drained, or has had its time to. */
    CompletableFuture<Void> drainFor(Supplier<CompletableFuture<Void>> transfer) {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        CompletableFuture<Boolean> drained = new CompletableFuture<>();
        call(target -> target.drain(ended).whenComplete((done, closed) -> drained.complete(true)));
        drained.completeOnTimeout(false, MOST_DRAIN_MS, TimeUnit.MILLISECONDS).join();
        return HostContext.attempt(transfer::get).whenComplete((done, failure) -> ended.complete(null));
    }

    /** Tells the machine of any change of leadership, so that it never applies a successor's entry as a leader. */
    void updateLeading() {
        call(target -> {});
    }

    private void call(Call call) {
        calls.lock();
        try {
            if (machine != null && !broken) {
                tellLeading(machine);
                call.on(machine);
            }
        } catch (Throwable failure) {
            // Ratis would log a failed apply and go on to the next entry.
            broken = true;
            replica.host().fail("The state machine of " + replica.group() + " failed", failure);
        } finally {
            calls.unlock();
        }
    }

    private void tellLeading(ReplicatedMachine target) {
        long term = replica.leadingTerm();
        if (toldTerm != 0 && toldTerm != term) {
            toldTerm = 0;
            target.leading(false);
        }
        if (toldTerm != term) {
            toldTerm = term;
            target.leading(true);
        }
    }

    void close(boolean removed) {
        call(target -> {
            machine = null;
            target.close(removed);
        });
    }
}

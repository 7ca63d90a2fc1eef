package dev.switchyard.server.ledger;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.ledger.LedgerLeader;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.Quick;
import dev.switchyard.core.ledger.ReadBarrier;
import dev.switchyard.core.ledger.ShardReport;
import dev.switchyard.core.ledger.ShardReportReply;
import dev.switchyard.core.ledger.ShardReporter;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.Salvageable;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.server.runtime.ReplicaLog;
import dev.switchyard.storage.DiskRowFiles;
import dev.switchyard.storage.Folders;
import dev.switchyard.storage.RocksSealedStore;
import dev.switchyard.storage.SealedSalvage;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one replica of the ledger, or of one of its shards, on its own thread. */
final class LedgerMachine implements Salvageable {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerMachine.class);
    private static final long REVIEW_EVERY_MS = 1_000;
    private static final long LOOK_MS = 50;
    private static final int MAX_PARKED = 50_000;

    /** What the node gives each of them. */
    record Shared(
            Charter charter,
            ClusterLink link,
            Readers readers,
            RemoteLedger root,
            LedgerMemory memory,
            PagedReplies pages,
            Consumer<LedgerMachine> onClose) {}

    /** It has passed its barrier, so any later state is a linearizable answer. */
    private record Parked(Question question, long untilMs, CompletableFuture<Bytes> reply) {}

    private record Open(
            LedgerState state, WriteBehindStore sealed, RowSpace space, DiskRowFiles files, LedgerSnapshot snapshots) {}

    private interface History {
        RocksSealedStore open() throws IOException;
    }

    private final GroupId group;
    private final Path folder;
    private final Settings settings;
    private final SnapshotSchedule snapshots;

    private final Replica replica;
    private final Shared node;
    private final Loop loop = new Loop("ledger", this::spoil);
    private final List<Parked> parked = new ArrayList<>();
    private final ReadBarrier barrier = new ReadBarrier(() -> state().reads(), this::checkLeading);
    private volatile @Nullable Open open;
    private volatile @Nullable LedgerLeader leader;
    private @Nullable ShardReporter reporter;
    private boolean looking;
    private long appliedIndex;
    /** The damage that has left the state half changed. It is then out of use until the next restore. */
    private @Nullable String spoiledBy;
    /** A snapshot from this entry on holds no part of a window, as one from the middle of a restore may. */
    private volatile long wholeFromIndex = Long.MAX_VALUE;

    LedgerMachine(GroupId group, Path folder, Replica replica, Shared node) {
        this.group = group;
        this.folder = folder;
        this.replica = replica;
        this.node = node;
        settings = node.charter.settings();
        snapshots = new SnapshotSchedule(settings, Math::random);
        loop.every(REVIEW_EVERY_MS, this::review);
    }

    static RpcException notLeader() {
        return new RpcException(RpcException.Kind.NOT_LEADER, "this node does not lead the ledger");
    }

    @Override
    public boolean checksOnRead(String fileName) {
        return RocksSealedStore.checksOnRead(fileName) || DiskRowFiles.checksOnRead(fileName);
    }

    @Override
    public void check(Path file) throws IOException {
        RocksSealedStore.check(file, folder);
        Open current = open;
        if (current != null) {
            current.files.check(file);
        }
    }

    @Override
    public void restore(@Nullable Path snapshot, long index) {
        restore(snapshot, () -> RocksSealedStore.open(folder, snapshot));
        loop.await(() -> appliedIndex = index);
    }

    @Override
    public boolean bearsDamage(String fileName) {
        return RocksSealedStore.checksOnRead(fileName);
    }

    @Override
    public void restoreDamaged(Path snapshot, long index) {
        restore(snapshot, () -> RocksSealedStore.openDamaged(folder, snapshot));
        loop.await(() -> {
            appliedIndex = index;
            noteIfWhole(index);
        });
    }

    private void noteIfWhole(long index) {
        if (!node.charter.awaitsRestore() || state().reads().restoreProgress().done()) {
            wholeFromIndex = Math.min(wholeFromIndex, index);
        }
    }

    @Override
    public boolean canSalvage(long index) {
        return index >= wholeFromIndex;
    }

    @Override
    public void salvage(Path own, Path peers, Path into) throws IOException {
        SealedSalvage.run(own, peers, into);
    }

    private void restore(@Nullable Path snapshot, History history) {
        loop.await(() -> {
            shut();
            spoiledBy = null;
            try {
                load(snapshot, new WriteBehindStore(history.open()));
            } catch (UncheckedIOException e) {
                throw e.getCause(); // Damage must reach the replica, which can mend it.
            }
        });
    }

    private void load(@Nullable Path snapshot, WriteBehindStore sealed) throws IOException {
        DiskRowFiles files = null;
        try {
            files = new DiskRowFiles(folder.resolve("rows"), snapshot, Loop::nowMs);
            RowSpace space = new RowSpace(files, node.memory.merges()::execute);
            LedgerState state = new LedgerState(
                    settings,
                    group,
                    node.charter.awaitsRestore(),
                    sealed,
                    space,
                    problem -> LOG.error("The ledger {}", problem));
            if (!node.charter.predatesClusterVersions()) {
                state.useOwnPositions();
            }
            state.limitMemory(node.memory.shareBytes());
            open = new Open(state, sealed, space, files, new LedgerSnapshot(folder.resolve("packs")));
            long stateBytes = snapshot == null ? 0 : LedgerSnapshot.read(snapshot, state::read);
            snapshots.restart(state.timeS(), stateBytes);
        } catch (IOException | UncheckedIOException e) {
            open = null;
            sealed.close(); // Or its lock would keep this process from opening the folder again.
            if (files != null) {
                files.close();
            }
            throw e;
        }
    }

    /** An entry cannot be skipped, or a later one would take its adjustments' numbers. So this replica's run ends. */
    private void spoil(RuntimeException damage) {
        spoiledBy = String.valueOf(damage.getMessage());
        resign();
        replica.damaged(spoiledBy);
    }

    @Override
    public void apply(long index, Bytes entry) {
        LedgerState.Prepared prepared = new LedgerState.Prepared(entry); // Reads go on meanwhile.
        loop.awaitOnEitherThread(() -> {
            if (spoiledBy != null) {
                return;
            }
            state().apply(prepared);
            appliedIndex = index;
            poll();
            // A snapshot would queue behind the windows that are being stored, and hold up other writes meanwhile.
            boolean waits = replica.hasMemberBehind()
                    || Objects.requireNonNull(open).space.isComputing()
                    || Objects.requireNonNull(open).sealed.isStoring();
            if (snapshots.isDueAfter(entry.length(), state().timeS(), waits)) {
                snapshot(index);
            }
        });
    }

    /** It only takes hold of the state here. Writing it, and the flush of sealed history, would keep reads waiting. */
    private void snapshot(long index) {
        Open current = Objects.requireNonNull(open);
        noteIfWhole(index);
        List<Bytes> frames = new ArrayList<>();
        current.state.write(frames::add);
        snapshots.restart(current.state.timeS(), LedgerSnapshot.unpackedBytes(frames));
        DiskRowFiles.Kept files = current.files.keep();
        current.sealed.snapshotLater(history -> {
            try (files) {
                replica.trim(index, into -> {
                    history.accept(into);
                    files.linkTo(into);
                    current.snapshots.write(into, frames);
                });
            }
        });
    }

    @Override
    public void leading(boolean leading) {
        loop.execute(() -> {
            resign();
            if (leading && open != null && spoiledBy == null) {
                LedgerLeader started = state().lead(
                                new ReplicaLog(replica, loop, () -> {}),
                                ThreadLocalRandom.current().nextLong());
                leader = started;
                reporter = group.isLedgerShard() ? new ShardReporter(state(), started, this::report) : null;
                poll();
            }
        });
    }

    private void report(ShardReport report, Consumer<ShardReportReply> answered, Runnable failed) {
        node.root
                .report(report)
                .whenCompleteAsync(
                        (standing, failure) -> {
                            if (failure == null) {
                                answered.accept(standing);
                                poll();
                            } else {
                                failed.run();
                            }
                        },
                        loop);
    }

    void wake() {
        if (leader != null) {
            loop.execute(this::poll);
        }
    }

    CompletableFuture<Reading> reading() {
        return replica.confirmLeading()
                .thenApplyAsync(
                        confirmed -> {
                            if (leader == null) {
                                throw notLeader();
                            }
                            return Reading.of(appliedIndex, group, state().reads(), settings);
                        },
                        loop);
    }

    boolean leads() {
        return leader != null;
    }

    Bytes vouch() {
        return replica.vouch();
    }

    CompletableFuture<Bytes> ask(Question question) {
        if (leader == null) {
            throw notLeader();
        }
        CompletableFuture<Bytes> reply = new CompletableFuture<>();
        Executor turn = question.offer() == null ? loop::executeHereIfIdle : loop;
        turn.execute(() -> ask(question, reply));
        return reply;
    }

    private void ask(Question question, CompletableFuture<Bytes> reply) {
        LedgerLeader current = leader;
        if (current == null) {
            reply.completeExceptionally(notLeader());
            return;
        }
        if (attempt(reply, () -> question.settled().test(state().reads()))) {
            finish(question, state().reads(), reply);
            return;
        }
        long nowMs = Loop.nowMs();
        LedgerLeader.Reply outcome = new LedgerLeader.Reply() {
            @Override
            public void confirmed(LedgerReads reads) {
                Parked waiting =
                        new Parked(question, parked.size() < MAX_PARKED ? nowMs + question.waitMs() : nowMs, reply);
                if (!answer(waiting, reads)) {
                    parked.add(waiting);
                    lookSoonIfBusy();
                }
            }

            @Override
            public void inDoubt() {
                // Every question is safe to repeat, and this kind makes the caller do so.
                reply.completeExceptionally(notLeader());
            }
        };
        if (question.offer() == null && replica.isConfirmedBy(question.voucher())) {
            outcome.confirmed(state().reads());
        } else if (question.offer() == null) {
            barrier.read(outcome);
        } else {
            current.offer(question.offer(), nowMs, outcome);
            current.poll(node.link.fedTimeline(), nowMs);
            lookSoonIfBusy();
        }
    }

    private void checkLeading(Runnable confirmed, Runnable inDoubt) {
        LedgerLeader asking = leader;
        replica.confirmLeading()
                .whenCompleteAsync(
                        (done, failure) -> (failure == null && asking != null && asking.equals(leader)
                                        ? confirmed
                                        : inDoubt)
                                .run(),
                        loop::executeHereIfIdle);
    }

    private boolean answer(Parked waiting, LedgerReads reads) {
        boolean now =
                attempt(waiting.reply, () -> waiting.question.ready().test(reads)) || Loop.nowMs() >= waiting.untilMs;
        if (now) {
            finish(waiting.question, reads, waiting.reply);
        }
        return now;
    }

    private void finish(Question question, LedgerReads reads, CompletableFuture<Bytes> reply) {
        attempt(reply, () -> {
            Supplier<Bytes> rest = question.answer().apply(reads);
            if (question.finisher() != null && !(rest instanceof Quick)) {
                reply.completeAsync(
                        () -> finishOffThread(rest), question.finisher().apply(node.readers));
            } else {
                reply.complete(rest.get());
            }
            return true;
        });
    }

    /** A read changes nothing, so one that fails, fails alone, and counts as answered. */
    private boolean attempt(CompletableFuture<Bytes> reply, BooleanSupplier read) {
        try {
            return read.getAsBoolean();
        } catch (UncheckedIOException failure) {
            reply.completeExceptionally(unread(failure));
            return true;
        } catch (RuntimeException failure) {
            LOG.warn("A read of the ledger failed", failure);
            reply.completeExceptionally(failure);
            return true;
        }
    }

    private Bytes finishOffThread(Supplier<Bytes> rest) {
        try {
            return rest.get();
        } catch (UncheckedIOException failure) {
            throw unread(failure);
        }
    }

    /** After damage the caller asks again, and a sound replica answers while this one is mended. */
    private RuntimeException unread(UncheckedIOException failure) {
        if (!DamageException.isDamage(failure)) {
            LOG.warn("A read of the ledger failed: {}", failure.toString());
            return failure;
        }
        replica.damaged(String.valueOf(failure.getMessage()));
        return notLeader();
    }

    private void poll() {
        LedgerLeader current = leader;
        if (current != null) {
            current.poll(node.link.fedTimeline(), Loop.nowMs());
            LedgerReads reads = state().reads();
            parked.removeIf(waiting -> answer(waiting, reads));
        }
        if (reporter != null) {
            reporter.poll(Loop.nowMs());
        }
        lookSoonIfBusy();
    }

    /** An idle replica sleeps until the next tick or request. */
    private void lookSoonIfBusy() {
        LedgerLeader current = leader;
        if (!looking && current != null && (current.isBusy() || !parked.isEmpty() || reporter != null)) {
            looking = true;
            loop.after(LOOK_MS, () -> {
                looking = false;
                poll();
            });
        }
    }

    private void review() {
        if (spoiledBy != null) {
            replica.damaged(spoiledBy); // One that is starting does not hear it.
        } else if (open != null) {
            open.sealed.requireSound();
            open.state.limitMemory(node.memory.shareBytes());
            node.memory.report(group, open.space.usage());
            DiskRowFiles files = open.files;
            node.readers.bulk().execute(() -> files.sweep(node.pages.oldestMs()));
        }
        LedgerLeader current = leader;
        if (current != null) {
            current.retain(node.link.retention());
            poll();
        }
    }

    private LedgerState state() {
        return Objects.requireNonNull(open).state;
    }

    private void resign() {
        if (leader != null) {
            leader = null;
            reporter = null;
            state().follow();
            parked.forEach(waiting -> waiting.reply.completeExceptionally(notLeader()));
            parked.clear();
        }
    }

    private void shut() {
        resign();
        if (open != null) {
            open.sealed.close();
            open.files.close();
            open = null;
        }
    }

    @Override
    public void close(boolean removed) {
        loop.await(() -> {
            shut();
            if (removed) {
                Folders.delete(folder);
            }
        });
        loop.close();
        node.memory.forget(group);
        node.onClose.accept(this);
    }
}

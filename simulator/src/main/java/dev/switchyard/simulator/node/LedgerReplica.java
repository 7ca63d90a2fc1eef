package dev.switchyard.simulator.node;

import dev.switchyard.core.Log;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.ledger.LedgerLeader;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.ledger.ReadBarrier;
import dev.switchyard.core.ledger.SealedStore;
import dev.switchyard.core.ledger.ShardReport;
import dev.switchyard.core.ledger.ShardReportReply;
import dev.switchyard.core.ledger.ShardReporter;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.world.ModelLog;
import dev.switchyard.simulator.world.Replica;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Hosts {@link LedgerState} and {@link LedgerLeader}. */
public final class LedgerReplica extends Replica<LedgerReplica.Snapshot> {
    private static final long POLL_MS = 1000;

    public record Snapshot(List<Bytes> frames, MemorySealedStore sealed, HeapFiles files) {}

    /** If {@code settled} holds, the answer can never change, and needs no barrier. With no offer, it writes nothing. */
    public record Question<T>(@Nullable Offer offer, Predicate<LedgerReads> settled, Function<LedgerReads, T> answer) {
        public static <T> Question<T> of(Function<LedgerReads, T> answer) {
            return new Question<>(Offer.NOTHING, reads -> false, answer);
        }
    }

    private final Node node;
    private MemorySealedStore sealed = new MemorySealedStore();
    private HeapFiles files = new HeapFiles();
    private LedgerState state;
    private @Nullable LedgerLeader leader;
    private @Nullable ShardReporter reporter;
    private ReadBarrier barrier = newBarrier();

    LedgerReplica(Node node, ModelLog<Snapshot> log) {
        super(node.machine, log);
        this.node = node;
        state = emptyState();
        node.onTimeline(this::poll);
    }

    /** A ledger that fails the run if it ever has to refuse a commit. */
    public static LedgerState emptyState(Settings settings, GroupId group, SealedStore sealed) {
        return emptyState(settings, group, sealed, new HeapFiles());
    }

    private LedgerState emptyState() {
        return emptyState(node.cluster.world, node.cluster.charter, log.group, sealed, files);
    }

    /** Where readers are followed from cluster to cluster, each founding has positions of its own, as on real nodes. */
    public static LedgerState emptyState(
            World world, Charter charter, GroupId group, SealedStore sealed, HeapFiles files) {
        LedgerState state = emptyState(charter, group, sealed, files);
        if (world.archives) {
            state.useOwnPositions();
        }
        return state;
    }

    public static LedgerState emptyState(Charter charter, GroupId group, SealedStore sealed, HeapFiles files) {
        return emptyState(charter.settings(), group, charter.awaitsRestore(), sealed, files);
    }

    public static LedgerState emptyState(Settings settings, GroupId group, SealedStore sealed, HeapFiles files) {
        return emptyState(settings, group, false, sealed, files);
    }

    private static LedgerState emptyState(
            Settings settings, GroupId group, boolean awaitsRestore, SealedStore sealed, HeapFiles files) {
        return new LedgerState(settings, group, awaitsRestore, sealed, new RowSpace(files, Runnable::run), alarm -> {
            throw new IllegalStateException("the ledger " + alarm);
        });
    }

    public LedgerState state() {
        return state;
    }

    @Override
    protected void restore(@Nullable Snapshot snapshot, boolean ownDisk) {
        leader = null;
        barrier = newBarrier();
        sealed = snapshot == null ? new MemorySealedStore() : snapshot.sealed.copy();
        files = snapshot == null ? new HeapFiles() : snapshot.files.copy();
        state = emptyState();
        if (snapshot != null) {
            state.read(snapshot.frames.iterator()::next);
        }
    }

    @Override
    protected void apply(long index, Bytes entry) {
        state.apply(entry);
        poll();
        if (world.chance(0.004)) {
            List<Bytes> frames = new ArrayList<>();
            state.write(frames::add);
            trim(index, new Snapshot(frames, sealed.copy(), files.copy()));
        }
    }

    @Override
    protected void lead(Log appender) {
        LedgerLeader term = state.lead(appender, world.random.nextLong());
        leader = term;
        reporter = log.group.isLedgerShard() ? new ShardReporter(state, term, this::report) : null;
        poll();
        machine.every(POLL_MS, () -> term.equals(leader), () -> {
            term.retain(node.retention());
            poll();
        });
    }

    @Override
    protected void follow() {
        leader = null;
        state.follow();
    }

    private void poll() {
        if (leader != null) {
            leader.poll(node.timeline(), world.nowMs());
        }
        if (leader != null && reporter != null) {
            reporter.poll(world.nowMs());
        }
    }

    private ReadBarrier newBarrier() {
        return new ReadBarrier(() -> state.reads(), this::confirmLeading);
    }

    private void report(ShardReport report, Consumer<ShardReportReply> answered, Runnable failed) {
        node.cluster.askLedger(
                machine,
                GroupId.LEDGER,
                new Question<>(Offer.of(report), reads -> false, reads -> reads.standing(report.shard())),
                answered.andThen(standing -> poll()),
                failed);
    }

    /** The reply is empty if this replica cannot be sure. */
    <T> void ask(Question<T> question, Consumer<Optional<T>> reply) {
        if (leader == null) {
            reply.accept(Optional.empty());
        } else if (question.settled.test(state.reads())) {
            reply.accept(Optional.of(question.answer.apply(state.reads())));
        } else {
            LedgerLeader.Reply outcome = new LedgerLeader.Reply() {
                @Override
                public void confirmed(LedgerReads reads) {
                    reply.accept(Optional.of(question.answer.apply(reads)));
                }

                @Override
                public void inDoubt() {
                    reply.accept(Optional.empty());
                }
            };
            if (question.offer == null) {
                barrier.read(outcome);
            } else {
                leader.offer(question.offer, world.nowMs(), outcome);
                poll();
            }
        }
    }
}

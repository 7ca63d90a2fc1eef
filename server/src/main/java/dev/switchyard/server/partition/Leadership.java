package dev.switchyard.server.partition;

import dev.switchyard.core.Log;
import dev.switchyard.core.feed.CommitLine;
import dev.switchyard.core.feed.LaneFeeders;
import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.partition.Cadence;
import dev.switchyard.core.partition.Deferred;
import dev.switchyard.core.partition.IdentityLookup;
import dev.switchyard.core.partition.Inquiry;
import dev.switchyard.core.partition.Intake;
import dev.switchyard.core.partition.PartitionLeader;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.partition.PreparedRun;
import dev.switchyard.core.partition.Recall;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.raft.Replica;
import dev.switchyard.routing.Tempo;
import dev.switchyard.server.ingest.PeerTraffic;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.ReplicaLog;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One stretch of leading a partition: it takes events, and feeds every lane that the ledger waits for. */
final class Leadership implements CommitLine.Subscriber {
    /** For all the logs that a node leads. */
    private static final long UNAPPLIED_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private final int partition;
    private final LocalLog source;
    private final Partitions.Shared node;
    private final PartitionLeader leader;
    private final BackfillFeeder backfills;
    private final Consumer<UncheckedIOException> onUnread;
    private final LaneFeeders feeders;
    private final RunQueue runs;
    private final LostEntries lostEntries;
    private final Tempo tempo = new Tempo();
    private final Unanswered unanswered = new Unanswered();
    private @Nullable ScheduledFuture<?> timer;
    private long timerAtMs = Long.MAX_VALUE;
    private volatile long heldS;
    private volatile long ownersLagS;
    private boolean over;

    Leadership(int partition, LocalLog source, Partitions.Shared node, Consumer<UncheckedIOException> onUnread) {
        this.onUnread = onUnread;
        this.partition = partition;
        this.source = source;
        this.node = node;
        runs = new RunQueue(turn -> source.loop().execute(() -> node.judging().time(partition, turn)), this::poll);
        Log log = new ReplicaLog(source.replica(), source.loop(), this::poll);
        leader = source.state()
                .lead(partition, log, ThreadLocalRandom.current().nextLong())
                .withBatchesUpTo(Replica.GATHERED_BYTES)
                .disksFullWhile(() -> node.disk().isLow() || source.replica().followersLackRoom())
                .hintsWhile(() -> !PeerTraffic.isDear(node.link()));
        feeders = new LaneFeeders(partition, source, new NodeFeedHost(partition, node, leader::holdBack));
        backfills = new BackfillFeeder(partition, source, node, leader);
        lostEntries = new LostEntries(source, node);
    }

    void start() {
        node.leading().incrementAndGet();
        node.warmUp().cancel();
        node.sender().subscribe(partition, this);
        poll();
    }

    void submit(Bytes events, @Nullable PreparedRun prepared, Intake intake, Consumer<Verdicts> sender) {
        Consumer<Verdicts> reply = unanswered.admit(verdicts -> {
            tempo.count(verdicts.codes().length, Loop.nowMs());
            sender.accept(verdicts);
        });
        if (reply == null) {
            return;
        }
        runs.add(() -> judge(
                () -> leader.submit(events, prepared, intake, node.timeline().guessRealTimeMs(), Loop.nowMs(), reply),
                reply));
    }

    void keep(RefusalRun run, Consumer<Verdicts> sender) {
        Consumer<Verdicts> reply = unanswered.admit(sender);
        if (reply != null) {
            leader.keep(run, Loop.nowMs(), reply);
            poll();
        }
    }

    private void judge(Supplier<@Nullable Deferred> attempt, Consumer<Verdicts> reply) {
        try {
            Deferred run = attempt.get();
            if (run == null) {
                return;
            }
            Runnable again = () -> runs.add(() -> judge(() -> resume(run), reply));
            if (run.search() instanceof Inquiry inquiry) {
                inquiry.ask(new Recalls(node.caller(), source.loop()), again);
            } else if (!node.longMemory().search(run.search(), run.run().length(), source.loop(), again)) {
                reply.accept(Verdicts.of(Verdicts.Outcome.OVERLOADED));
            }
        } catch (UncheckedIOException e) {
            onUnread.accept(e);
            reply.accept(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
        }
    }

    /** See {@link PartitionState#recall}. */
    void recall(Recall question, IdentityLookup.@Nullable Search finished, Consumer<Bytes> reply) {
        if (over) {
            reply.accept(Bytes.EMPTY);
            return;
        }
        try {
            IdentityLookup.Search search = source.state().recall(question, finished, reply);
            if (search != null
                    && !node.longMemory()
                            .search(search, question.bytes(), source.loop(), () -> recall(question, search, reply))) {
                reply.accept(Bytes.EMPTY);
            }
        } catch (UncheckedIOException e) {
            onUnread.accept(e);
            reply.accept(Bytes.EMPTY);
        }
    }

    private @Nullable Deferred resume(Deferred run) {
        return leader.resume(run, node.timeline().guessRealTimeMs(), Loop.nowMs());
    }

    /** Takes no more runs until the handover has ended, and completes once those that it has are answered. */
    CompletableFuture<Void> drain(CompletableFuture<?> handover) {
        var unused = handover.whenCompleteAsync((done, failure) -> unanswered.reopen(), source.loop());
        CompletableFuture<Void> drained = unanswered.drain();
        poll();
        return drained;
    }

    boolean isCurrent() {
        return leader.isCurrent();
    }

    LostEntries lostEntries() {
        return lostEntries;
    }

    BackfillFeeder backfills() {
        return backfills;
    }

    void applied(long previousIndex, long index, Bytes entry) {
        feeders.applied(previousIndex, index, entry);
        backfills.poll();
        poll();
    }

    void poll() {
        if (over) {
            return;
        }
        if (leader.isCurrent()) {
            lostEntries.leaderIsCurrent();
        }
        long nowMs = Loop.nowMs();
        leader.limitUnapplied(UNAPPLIED_BYTES / Math.max(1, node.leading().get()));
        // While it drains, no more runs can come, and all senders wait for its last entry.
        long dueMs = leader.poll(
                node.timeline().allowedFor(partition), unanswered.isDraining() ? Cadence.of(0) : cadence(), nowMs);
        if (dueMs < timerAtMs) {
            if (timer != null) {
                timer.cancel(false);
            }
            timerAtMs = dueMs;
            timer = source.loop().after(dueMs - nowMs, () -> {
                timerAtMs = Long.MAX_VALUE;
                poll();
            });
        }
    }

    private Cadence cadence() {
        int logs = source.state().routing().logs(node.settings());
        // No router calls more leaders than its beat has milliseconds.
        long wantedMs = logs > Tempo.QUICK_MS ? Tempo.USUAL_MS : tempo.periodMs();
        var leaders = new EntryBudget.Leaders(
                node.leading().get(), logs, node.link().members().size());
        return EntryBudget.OF_THIS_NODE.cadence(
                partition, leaders, wantedMs, node.timeline().wallZeroMs());
    }

    @Override
    public void answered(Cursors cursors, List<Commit> offered) {
        source.loop().execute(() -> {
            if (!over) {
                follow(cursors, offered);
            }
        });
    }

    private void follow(Cursors cursors, List<Commit> offered) {
        lostEntries.answered(cursors);
        feeders.answered(cursors, offered);
        leader.ownersCommitted(cursors.ownersS());
        // A node that has not heard of a recompute keeps what control took to be there when it accepted it.
        Timeline known = node.timeline().get();
        // Outages do not count, or a long one would take the log that the late list's next check may need.
        long expiredS = known.ticksBeforeS(
                Math.min(cursors.timeS(), known.timeS()),
                node.link().retention().keptLogS(node.settings()));
        long archivedS = node.link().archivedThroughS(partition);
        long neededS =
                Math.min(cursors.settledS(), node.sender().forMending().neededAfterS(known, node.settings(), expiredS));
        if (node.link().disksAreAmple()) {
            neededS = Math.min(
                    neededS,
                    node.sender()
                            .forFlaws()
                            .neededAfterS(cursors.timeS(), node.link().retention(), node.settings()));
        }
        leader.allowTrimBefore(Math.min(Math.min(neededS, archivedS), expiredS));
        ownersLagS = cursors.ownersS() == 0 ? 0 : cursors.timeS() - cursors.ownersS();
        heldS = cursors.settledS() == 0 ? 0 : cursors.timeS() - cursors.settledS();
    }

    /** How far the slowest lane is behind, and so how much log it keeps from being trimmed. */
    long heldS() {
        return heldS;
    }

    long ownersLagS() {
        return ownersLagS;
    }

    void end() {
        over = true;
        node.leading().decrementAndGet();
        node.sender().unsubscribe(partition, this);
        feeders.close();
        backfills.close();
        lostEntries.end();
        source.state().follow();
    }
}

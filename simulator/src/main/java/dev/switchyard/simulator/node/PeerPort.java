package dev.switchyard.simulator.node;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.backup.LogDue;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Widths;
import dev.switchyard.server.audit.KeptSweeps;
import dev.switchyard.server.audit.LedLogs;
import dev.switchyard.server.audit.LogQuestions;
import dev.switchyard.server.audit.SweptRows;
import dev.switchyard.server.ledger.LedgerQuestions;
import dev.switchyard.server.ledger.Question;
import dev.switchyard.server.partition.Recomputation;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcHandler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Answers other nodes' {@link Calls} from one node's replicas, with the handlers of a real node. */
final class PeerPort implements LedLogs, KeptSweeps.Logs {
    /** A simulated call is given up soon after. */
    private static final long MOST_WAIT_MS = 2000;

    private static final long LOOK_EVERY_MS = 200;

    private final Node node;
    private final Map<Integer, RpcHandler> handlers = new HashMap<>();

    PeerPort(Node node) {
        this.node = node;
        new LedgerQuestions(this::ask).serve(handlers::put);
        LogQuestions.serve(handlers::put, this);
        handlers.put(KeptSweeps.METHOD, ask -> node.gateway().sweeps.answer(ask));
        handlers.put(LateEventsNode.METHOD, question -> node.gateway().late.desk.answer(question));
    }

    CompletableFuture<Bytes> answer(int method, Bytes body) {
        return Objects.requireNonNull(handlers.get(method)).handle(body);
    }

    private CompletableFuture<Bytes> ask(GroupId group, Question question) {
        LedgerReplica ledger = (LedgerReplica) node.replicaOf(group);
        return within(
                        Math.min(question.waitMs(), MOST_WAIT_MS),
                        () -> !ledger.isLeading()
                                || question.ready().test(ledger.state().reads()))
                .thenCompose(ready -> askNow(ledger, question));
    }

    private static CompletableFuture<Bytes> askNow(LedgerReplica ledger, Question question) {
        CompletableFuture<Bytes> reply = new CompletableFuture<>();
        ledger.ask(
                new LedgerReplica.Question<>(
                        question.offer(),
                        question.settled(),
                        reads -> question.answer().apply(reads).get()),
                answer -> answer.ifPresentOrElse(
                        reply::complete,
                        () -> reply.completeExceptionally(
                                new RpcException(RpcException.Kind.NOT_LEADER, "it may not lead"))));
        return reply;
    }

    private PartitionReplica log(int number) {
        return (PartitionReplica) node.replicaOf(GroupId.partition(number));
    }

    @Override
    public boolean leads(int log) {
        return log(log).isReady();
    }

    @Override
    public CompletableFuture<Void> requireLogFrom(int log, long timeS) {
        return CompletableFuture.runAsync(
                () -> Recomputation.checkpointBefore(log(log).state(), log, timeS), Runnable::run);
    }

    @Override
    public CompletableFuture<Boolean> hasRecorded(int log, OptionalInt bucket, boolean urgent, Duration patience) {
        return withBackfills(log, backfills -> within(patience.toMillis(), backfills.areRecorded(bucket, urgent)));
    }

    private CompletableFuture<Boolean> within(long leftMs, BooleanSupplier done) {
        return done.getAsBoolean() || leftMs <= 0
                ? CompletableFuture.completedFuture(done.getAsBoolean())
                : node.machine.pause(LOOK_EVERY_MS).thenCompose(paused -> within(leftMs - LOOK_EVERY_MS, done));
    }

    @Override
    public CompletableFuture<Widths> widths(int log) {
        return CompletableFuture.completedFuture(log(log).state().routing().widths());
    }

    @Override
    public CompletableFuture<LogDue> due(int log, int logs) {
        if (node.cluster.silentToBackups.contains(log)) {
            return CompletableFuture.failedFuture(new RpcException(RpcException.Kind.FAILED, "it does not say"));
        }
        return CompletableFuture.completedFuture(LogDue.of(log(log).state(), node.cluster.charter.settings(), logs));
    }

    @Override
    public CompletableFuture<List<WaitingBackfills>> waitingBackfills(int log) {
        return withBackfills(log, backfills -> CompletableFuture.completedFuture(backfills.waiting()));
    }

    private <T> CompletableFuture<T> withBackfills(int log, Function<BackfillHost, CompletableFuture<T>> ask) {
        BackfillHost backfills = log(log).backfills();
        return backfills == null
                ? CompletableFuture.failedFuture(new RpcException(RpcException.Kind.NOT_LEADER, "it no longer leads"))
                : ask.apply(backfills);
    }

    @Override
    public CompletableFuture<Bytes> replay(Replay replay, Duration patience) {
        CompletableFuture<Bytes> rows = new CompletableFuture<>();
        node.machine.after(
                0, () -> log(replay.partition()).replay(replay, Recomputation.Gatherer.inMemory(replay), rows));
        return rows;
    }

    @Override
    public void sweep(Replay whole, SweptRows rows, CompletableFuture<Bytes> result) {
        node.machine.after(0, () -> log(whole.partition()).replay(whole, rows, result));
    }

    @Override
    public CompletableFuture<Void> confirmLeading(int log) {
        return log(log).confirmLeading();
    }
}

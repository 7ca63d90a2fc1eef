package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.server.runtime.Pools;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;

/** What a log's leader does with its lists for any node: it reads pages, and appends what it did not judge itself. */
final class ListService implements AutoCloseable {
    private static final int MAX_QUESTIONS = 4_096;

    private final LedLists led;
    private final ExecutorService thread = Pools.start("refusals", 1, Thread.MIN_PRIORITY);
    private final Semaphore questions = new Semaphore(MAX_QUESTIONS);

    /** By log, the last adoption. Three nodes bring the same events, so each must see what the one before it appended. */
    private final Map<Integer, CompletableFuture<Void>> adoptions = new ConcurrentHashMap<>();

    ListService(LedLists led) {
        this.led = led;
    }

    void serve(RpcRegistry peerPort) {
        peerPort.register(IngestProtocol.LIST_REFUSALS, request -> {
            Decoder in = IngestProtocol.open(request);
            int log = in.getInt();
            RefusalQuery query = RefusalQuery.read(in);
            return ask(
                    () -> led.listsOf(log).thenApply(view -> requireKnown(view, query)),
                    query.list(),
                    list -> list.page(query).encode());
        });
        peerPort.register(IngestProtocol.KEEP_REFUSALS, request -> {
            Decoder in = IngestProtocol.open(request);
            int log = in.getInt();
            RefusalRun run = RefusalRun.read(in);
            if (!run.adopted() && run.list() == RefusalList.LATE && run.count() + run.skipped() == 0) {
                List<Refusal> settlements = new RefusalRun(
                                run.list(), 0, 0, false, Bytes.of(run.records().copy()))
                        .refusals();
                return settleListed(log, keys -> settlements).thenApply(kept -> Bytes.EMPTY);
            }
            return (run.adopted() ? adopt(log, run) : append(log, run)).thenApply(kept -> Bytes.EMPTY);
        });
    }

    private static ReplicaLists.View requireKnown(ReplicaLists.View view, RefusalQuery query) {
        if (view.logs() > query.logs()) {
            throw new RpcException(
                    RpcException.Kind.FAILED, "the asker has missed a split, so it does not ask every log");
        }
        return view;
    }

    /** Appends those of the settlements that hide something, or a large backfill would push unbilled events off the list. */
    CompletableFuture<Void> settleListed(int log, Function<RefusalKeys, List<Refusal>> settlements) {
        return ask(
                        () -> led.listsOf(log),
                        RefusalList.LATE,
                        list -> list.records().end() == 0
                                ? List.<Refusal>of()
                                : list.select(
                                        settlements.apply(list.keys()),
                                        (settlement, standing) ->
                                                standing.filter(Refusal::isLate).isPresent()))
                .thenCompose(hiding -> RemoteLists.inRuns(RefusalList.LATE, hiding, 0, false, run -> append(log, run)));
    }

    private CompletableFuture<Void> adopt(int log, RefusalRun run) {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        return Objects.requireNonNullElse(adoptions.put(log, ended), CompletableFuture.completedFuture(null))
                .thenCompose(turn -> ask(
                        () -> led.listsOf(log),
                        run.list(),
                        list -> list.select(
                                run.refusals(),
                                (old, standing) -> standing.map(other -> old.supersedes(other, list.forgottenS()))
                                        .orElse(true))))
                .thenCompose(
                        news -> RemoteLists.inRuns(run.list(), news, run.skipped(), true, some -> append(log, some)))
                .whenComplete((done, failure) -> ended.complete(null));
    }

    CompletableFuture<Void> append(int log, RefusalRun run) {
        return led.append(log, run).thenAccept(answer -> {
            if (answer.outcome() != Verdicts.Outcome.JUDGED) {
                // Its caller then asks again, which does no harm: a listing shows each identity once.
                boolean passes = answer.outcome() != Verdicts.Outcome.NO_ROOM;
                throw new RpcException(
                        passes ? RpcException.Kind.NOT_LEADER : RpcException.Kind.FAILED,
                        "the refusals may not have been kept: " + answer.outcome());
            }
        });
    }

    private <T> CompletableFuture<T> ask(
            Supplier<CompletableFuture<ReplicaLists.View>> lists, RefusalList list, ReplicaLists.Question<T> question) {
        return read(lists, view -> view.lists().ask(list, view.ends(), view.forgottenS(), question));
    }

    interface Reading<T> {
        T of(ReplicaLists.View view) throws IOException;
    }

    <T> CompletableFuture<T> read(int log, Reading<T> reading) {
        return read(() -> led.listsOf(log), reading);
    }

    private <T> CompletableFuture<T> read(Supplier<CompletableFuture<ReplicaLists.View>> lists, Reading<T> reading) {
        if (!questions.tryAcquire()) {
            return CompletableFuture.failedFuture(
                    new RpcException(RpcException.Kind.FAILED, "too many reads of refused events are waiting"));
        }
        long deadlineMs = Loops.nowMs() + RemoteLists.PATIENCE.toMillis();
        return lists.get()
                .thenApplyAsync(
                        view -> {
                            if (Loops.nowMs() > deadlineMs) {
                                throw new RpcException(
                                        RpcException.Kind.FAILED, "nobody waits for the answer any more");
                            }
                            try {
                                return reading.of(view);
                            } catch (IOException | MalformedException e) {
                                throw new RpcException(RpcException.Kind.NOT_LEADER, "the list cannot be read: " + e);
                            }
                        },
                        thread)
                .whenComplete((answer, failure) -> questions.release());
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}

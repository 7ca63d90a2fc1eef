package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The calls to a log's {@link ListService}. */
record RemoteLists(GroupCaller caller) {
    /** Enough for an election. */
    static final Duration PATIENCE = Duration.ofSeconds(8);

    /** A busy leader can take longer than that to index a full list, and goes on with it meanwhile. */
    private static final int PAGE_ATTEMPTS = 3;

    /** With the largest record on top, a run is still within what a leader takes. */
    private static final int RUN_BYTES = EventFormat.MAX_RUN_BYTES / 2;

    CompletableFuture<RefusalPage> page(int log, RefusalQuery query) {
        return page(log, query, PAGE_ATTEMPTS).thenApply(RefusalPage::decode);
    }

    private CompletableFuture<Bytes> page(int log, RefusalQuery query, int attempts) {
        return call(log, IngestProtocol.LIST_REFUSALS, query::write)
                .exceptionallyCompose(
                        failure -> attempts > 1 && Failures.of(failure).kind() == RpcException.Kind.NO_REPLY
                                ? page(log, query, attempts - 1)
                                : CompletableFuture.failedFuture(failure));
    }

    /** Completes once they are committed. */
    CompletableFuture<Void> append(int log, RefusalList list, List<Refusal> refusals, long skipped, boolean adopted) {
        return inRuns(list, refusals, skipped, adopted, run -> call(log, IngestProtocol.KEEP_REFUSALS, run::write));
    }

    /** Copies the refusals at once, and gives them out a run at a time. */
    static CompletableFuture<Void> inRuns(
            RefusalList list,
            List<Refusal> refusals,
            long skipped,
            boolean adopted,
            Function<RefusalRun, CompletableFuture<?>> append) {
        CompletableFuture<?> done = CompletableFuture.completedFuture(null);
        long untold = skipped;
        for (int from = 0, to = 0; from < refusals.size() || untold > 0; from = to, untold = 0) {
            for (int bytes = 0; to < refusals.size() && bytes < RUN_BYTES; to++) {
                bytes += refusals.get(to).mostBytes();
            }
            RefusalRun run = RefusalRun.of(list, refusals.subList(from, to), untold, adopted);
            done = done.thenCompose(earlier -> append.apply(run));
        }
        return done.thenAccept(last -> {});
    }

    private CompletableFuture<Bytes> call(int log, int method, UnaryOperator<Encoder> body) {
        Bytes request = body.apply(IngestProtocol.start().putVarint(log)).bytes();
        return caller.call(GroupId.partition(log), method, PATIENCE, request);
    }
}

package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.AsOf;
import dev.switchyard.core.ledger.Selection;
import dev.switchyard.core.ledger.WindowRows;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.ledger.LedgerWire.RowsQuery;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.transport.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Completes what the root says of some windows with their rows from the shards. */
record ShardRows(LedgerCalls calls, Settings settings) {
    private static final long RETRY_MS = 20;

    /** Asks the root again for as long as some shard has moved on from what the root said. */
    CompletableFuture<List<WindowRead>> complete(Supplier<CompletableFuture<List<WindowRead>>> root, Selection rows) {
        return root.get()
                .thenCompose(reads -> complete(reads, root, rows, Loop.nowMs() + LedgerCalls.PATIENCE.toMillis()));
    }

    private CompletableFuture<List<WindowRead>> complete(
            List<WindowRead> reads, Supplier<CompletableFuture<List<WindowRead>>> root, Selection rows, long untilMs) {
        List<AsOf> wanted = reads.stream()
                .map(WindowRead::rows)
                .filter(WindowRows::hasRows)
                .map(window -> AsOf.of(Objects.requireNonNull(window.header())))
                .toList();
        List<GroupId> shards = rows.shards(settings);
        if (wanted.isEmpty() || shards.isEmpty()) {
            return CompletableFuture.completedFuture(reads);
        }
        RowsQuery query = new RowsQuery(wanted, rows);
        return calls.callEach(
                        shards,
                        LedgerWire.SHARD_ROWS,
                        out -> out.putJson(query),
                        reply -> new Decoder(reply).getList(WindowRows::read))
                .thenCompose(parts -> parts.stream().allMatch(part -> part.size() == wanted.size())
                        ? CompletableFuture.completedFuture(join(reads, parts))
                        : askAgain(root, untilMs).thenCompose(newer -> complete(newer, root, rows, untilMs)));
    }

    private static CompletableFuture<List<WindowRead>> askAgain(
            Supplier<CompletableFuture<List<WindowRead>>> root, long untilMs) {
        if (Loop.nowMs() >= untilMs) {
            throw new RpcException(RpcException.Kind.NO_REPLY, "a shard of the ledger is out of step with its root");
        }
        return CompletableFuture.supplyAsync(
                        root, CompletableFuture.delayedExecutor(RETRY_MS, TimeUnit.MILLISECONDS, Runnable::run))
                .thenCompose(reads -> reads);
    }

    private static List<WindowRead> join(List<WindowRead> reads, List<List<WindowRows>> byShard) {
        List<WindowRead> joined = new ArrayList<>();
        int next = 0;
        for (WindowRead read : reads) {
            if (read.rows().hasRows()) {
                int at = next++;
                List<WindowRows> parts =
                        byShard.stream().map(part -> part.get(at)).toList();
                joined.add(new WindowRead(read.rows().withParts(parts), read.owners()));
            } else {
                joined.add(read);
            }
        }
        return joined;
    }
}

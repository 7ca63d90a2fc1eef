package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.reply.AsOf;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.ledger.LedgerWire.RowsQuery;
import dev.switchyard.server.ledger.LedgerWire.WindowsQuery;
import dev.switchyard.transport.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One read of consecutive windows: what the root says of them, and their rows from it or from the shards. */
final class WindowFetch {
    private static final long RETRY_MS = 20;
    /** Keeps one request from holding the ledger's thread. */
    private static final int WINDOWS_AT_ONCE = 1_000;

    private final LedgerCalls calls;
    private final List<GroupId> shards;
    private final Selection rows;
    private final RowSink sink;
    private final List<WindowRead> done = new ArrayList<>();
    private long takenBytes;

    WindowFetch(LedgerCalls calls, Settings settings, Selection rows, RowSink sink) {
        this.calls = calls;
        this.rows = rows;
        this.sink = sink;
        shards = rows.shards(settings);
    }

    /** Once it has ended, in any way, the sink gets no more calls. */
    CompletableFuture<List<WindowRead>> of(Window first, int count, long waitMs) {
        if (done.size() == count) {
            return CompletableFuture.completedFuture(done);
        }
        WindowsQuery query = new WindowsQuery(
                new Window(first.sizeS(), first.startS() + done.size() * first.sizeS()),
                Math.min(sink.addsWindowsUp() ? WindowSums.MOST_WINDOWS : WINDOWS_AT_ONCE, count - done.size()),
                rows,
                waitMs,
                sink.takesManyPages(),
                sink.addsWindowsUp() && count > 1);
        return ask(query, calls.caller().nowMs() + waitMs + LedgerCalls.PATIENCE.toMillis())
                .thenCompose(reads -> {
                    done.addAll(reads);
                    return of(first, count, 0);
                });
    }

    private CompletableFuture<List<WindowRead>> ask(WindowsQuery query, long untilMs) {
        WindowItems root = new WindowItems(this::take);
        return calls.call(GroupId.LEDGER, LedgerWire.WINDOWS, query::write, query.waitMs(), page -> page)
                .thenCompose(page -> follow(GroupId.LEDGER, page, root))
                .thenCompose(reads -> addShards(query, reads, untilMs));
    }

    /** Asks the root again for as long as some shard has moved on from what the root said. */
    private CompletableFuture<List<WindowRead>> addShards(WindowsQuery query, List<WindowRead> reads, long untilMs) {
        int[] withRows = IntStream.range(0, reads.size())
                .filter(i -> reads.get(i).rows().hasRows())
                .toArray();
        if (withRows.length == 0 || shards.isEmpty()) {
            return CompletableFuture.completedFuture(reads);
        }
        List<AsOf> wanted = IntStream.of(withRows)
                .mapToObj(
                        i -> AsOf.of(Objects.requireNonNull(reads.get(i).rows().header())))
                .toList();
        RowsQuery parts = new RowsQuery(wanted, rows, sink.takesManyPages(), query.summed());
        return calls.callEach(shards, LedgerWire.SHARD_ROWS, out -> out.putJson(parts), page -> page)
                .thenCompose(pages -> pages.stream().anyMatch(WindowFetch::isEmpty)
                        ? askAgain(query, untilMs)
                        : followShards(pages, reads, withRows));
    }

    private static boolean isEmpty(Bytes page) {
        Decoder in = new Decoder(page);
        return in.getFixed() == PagedReplies.LAST && !in.hasMore();
    }

    private CompletableFuture<List<WindowRead>> askAgain(WindowsQuery query, long untilMs) {
        if (calls.caller().nowMs() >= untilMs) {
            throw new RpcException(RpcException.Kind.NO_REPLY, "a shard of the ledger is out of step with its root");
        }
        return calls.caller().pause(RETRY_MS).thenCompose(paused -> ask(query, untilMs));
    }

    private CompletableFuture<List<WindowRead>> followShards(
            List<Bytes> pages, List<WindowRead> reads, int[] withRows) {
        List<CompletableFuture<List<WindowRead>>> parts = IntStream.range(0, shards.size())
                .mapToObj(i ->
                        follow(shards.get(i), pages.get(i), new WindowItems((block, at) -> take(block, withRows[at]))))
                .toList();
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(all -> {
                    List<WindowRead> joined = new ArrayList<>(reads);
                    for (int i = 0; i < withRows.length; i++) {
                        int at = i;
                        List<WindowRows> heads = parts.stream()
                                .map(part -> part.join().get(at).rows())
                                .toList();
                        WindowRead root = reads.get(withRows[i]);
                        joined.set(withRows[i], new WindowRead(root.rows().withParts(heads), root.owners()));
                    }
                    return joined;
                });
    }

    /** A sink that takes many pages may use the disk, which a network thread must not. */
    private CompletableFuture<List<WindowRead>> follow(GroupId group, Bytes page, WindowItems items) {
        return CompletableFuture.supplyAsync(
                        () -> read(page, items), sink.takesManyPages() ? calls.decoders() : Runnable::run)
                .thenCompose(ticket -> ticket == PagedReplies.LAST
                        ? CompletableFuture.completedFuture(items.reads())
                        : rest(group, ticket, items));
    }

    /** A loop and no chain of futures, whose completion would recurse once for each page. */
    private CompletableFuture<List<WindowRead>> rest(GroupId group, long ticket, WindowItems items) {
        CompletableFuture<List<WindowRead>> result = new CompletableFuture<>();
        fetch(group, ticket, items, result);
        return result;
    }

    private void fetch(GroupId group, long ticket, WindowItems items, CompletableFuture<List<WindowRead>> result) {
        calls.call(group, LedgerWire.NEXT_PAGE, out -> out.putFixed(ticket), page -> page)
                .thenApplyAsync(page -> read(page, items), calls.decoders())
                .whenComplete((next, failure) -> {
                    if (failure != null) {
                        result.completeExceptionally(failure);
                    } else if (next == PagedReplies.LAST) {
                        result.complete(items.reads());
                    } else {
                        fetch(group, next, items, result);
                    }
                });
    }

    private static long read(Bytes page, WindowItems items) {
        Decoder in = new Decoder(page);
        long ticket = in.getFixed();
        if (ticket == PagedReplies.CUT) {
            throw new RowSink.TooLarge();
        }
        items.read(in);
        return ticket;
    }

    private synchronized void take(Bytes block, int window) {
        takenBytes += block.length();
        if (takenBytes > sink.limitBytes()) {
            throw new RowSink.TooLarge();
        }
        sink.add(done.size() + window, block);
    }
}

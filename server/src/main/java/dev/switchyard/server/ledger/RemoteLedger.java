package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.ledger.LedgerSummary;
import dev.switchyard.core.ledger.Selection;
import dev.switchyard.core.ledger.ShardReport;
import dev.switchyard.core.ledger.Standing;
import dev.switchyard.core.ledger.WindowHeader;
import dev.switchyard.core.ledger.WindowView;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.ledger.LedgerWire.ChangesQuery;
import dev.switchyard.server.ledger.LedgerWire.WindowsQuery;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.transport.GroupCaller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Asks the ledger's leader, wherever it is. */
public final class RemoteLedger implements LedgerClient {
    /** A long wait is cut into slices, so that one repeated at a new leader does not start over. */
    private static final long WAIT_SLICE_MS = 2_000;
    /** Keeps one request from holding the ledger's thread. */
    private static final int WINDOWS_AT_ONCE = 1_000;

    private final Settings settings;
    private final Readers readers;
    private final LedgerCalls calls;

    /** Large replies are decoded and sorted by the readers, as they would stall a network thread. */
    public RemoteLedger(Settings settings, GroupCaller caller, Readers readers) {
        this.settings = settings;
        this.readers = readers;
        calls = new LedgerCalls(caller, readers.prompt());
    }

    @Override
    public CompletableFuture<WindowView> window(Window window, Selection rows, Duration wait) {
        return waiting(
                Loop.nowMs() + wait.toMillis(),
                waitMs -> windows(window, 1, rows, waitMs).thenApply(views -> views.get(0)),
                view -> view.header() != null || view.expired());
    }

    @Override
    public CompletableFuture<List<WindowView>> usage(String tenant, Window first, int count) {
        CompletableFuture<List<WindowView>> all = CompletableFuture.completedFuture(new ArrayList<>());
        for (int done = 0; done < count; done += WINDOWS_AT_ONCE) {
            Window from = new Window(first.sizeS(), first.startS() + done * first.sizeS());
            int page = Math.min(WINDOWS_AT_ONCE, count - done);
            all = all.thenCompose(
                    views -> windows(from, page, Selection.of(tenant), 0).thenApply(more -> {
                        views.addAll(more);
                        return views;
                    }));
        }
        return all;
    }

    private CompletableFuture<List<WindowView>> windows(Window first, int count, Selection rows, long waitMs) {
        WindowsQuery query = new WindowsQuery(first, count, rows.tenant(), rows.buckets(), waitMs);
        LedgerCalls reading = new LedgerCalls(calls.caller(), readers.of(rows));
        return new ShardRows(reading, settings)
                .complete(
                        () -> reading.call(
                                GroupId.LEDGER,
                                LedgerWire.WINDOWS,
                                out -> out.putJson(query),
                                waitMs,
                                LedgerWire::readWindows),
                        rows)
                .thenApplyAsync(
                        // A leader of release 0.1.0 sends all buckets.
                        reads -> reads.stream()
                                .map(read ->
                                        read.rows().narrowedTo(rows.buckets()).view(read.owners()))
                                .toList(),
                        rows.tenant() == null ? reading.decoders() : Runnable::run);
    }

    @Override
    public CompletableFuture<Optional<Epoch>> owners(Window window) {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.OWNERS,
                out -> out.putJson(window),
                reply -> Arrays.stream(Json.decode(reply, Epoch[].class)).findAny());
    }

    @Override
    public CompletableFuture<List<WindowHeader>> changes(long afterPosition, int limit, Duration wait) {
        return waiting(
                Loop.nowMs() + wait.toMillis(),
                waitMs -> calls.call(
                        GroupId.LEDGER,
                        LedgerWire.CHANGES,
                        out -> out.putJson(new ChangesQuery(afterPosition, limit, waitMs)),
                        waitMs,
                        reply -> List.of(Json.decode(reply, WindowHeader[].class))),
                headers -> !headers.isEmpty());
    }

    @Override
    public CompletableFuture<long[]> traffic() {
        List<GroupId> holders = settings.ledgerShards() == 1 ? List.of(GroupId.LEDGER) : settings.shardGroups();
        return calls.callEach(
                        holders, LedgerWire.TRAFFIC, LedgerCalls.NO_BODY, reply -> Json.decode(reply, long[].class))
                .thenApply(parts -> IntStream.range(0, Partitioner.BUCKETS)
                        .mapToLong(bucket -> parts.get(bucket % parts.size())[bucket])
                        .toArray());
    }

    @Override
    public CompletableFuture<LedgerSummary> summary() {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.SUMMARY,
                LedgerCalls.NO_BODY,
                reply -> Json.decode(reply, LedgerSummary.class));
    }

    public RemoteAdjustments adjustments() {
        return new RemoteAdjustments(calls);
    }

    RemoteBackups backups() {
        return new RemoteBackups(new LedgerCalls(calls.caller(), readers.bulk()), settings);
    }

    GroupId groupOf(int partition) {
        return settings.ledgerOf(partition);
    }

    /** Offers commits to the group that holds those partitions, and returns their cursors afterwards. */
    CompletableFuture<List<Cursors>> commit(GroupId group, Collection<Integer> partitions, List<Commit> commits) {
        return calls.call(
                group,
                LedgerWire.COMMIT,
                out -> out.putList(partitions, partition -> out.putVarint(partition))
                        .putList(commits, commit -> commit.write(out)),
                reply -> new Decoder(reply).getList(Cursors::read));
    }

    CompletableFuture<Standing> report(ShardReport report) {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.REPORT,
                out -> out.putJson(report),
                reply -> Json.decode(reply, Standing.class));
    }

    static <T> CompletableFuture<T> waiting(long untilMs, LongFunction<CompletableFuture<T>> ask, Predicate<T> ready) {
        return ask.apply(Math.max(0, Math.min(WAIT_SLICE_MS, untilMs - Loop.nowMs())))
                .thenCompose(answer -> ready.test(answer) || Loop.nowMs() >= untilMs
                        ? CompletableFuture.completedFuture(answer)
                        : waiting(untilMs, ask, ready));
    }
}

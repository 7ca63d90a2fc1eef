package dev.switchyard.server.ledger;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.LogDue;
import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.ledger.ShardReport;
import dev.switchyard.core.ledger.ShardReportReply;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.core.level.LevelQuery;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.ledger.LedgerWire.ChangesQuery;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.transport.GroupCaller;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Asks the ledger's leader, wherever it is. */
public final class RemoteLedger implements LedgerClient {
    /** A long wait is cut into slices, so that one repeated at a new leader does not start over. */
    private static final long WAIT_SLICE_MS = 2_000;

    /** Sorted, and as objects, they take several times as much. */
    private static final long MAX_HELD_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private final Settings settings;
    private final Readers readers;
    private final LedgerCalls calls;
    private final BackfillBacklog backlog;

    /** Large replies are decoded and sorted by the readers, as they would stall a network thread. */
    public RemoteLedger(Settings settings, GroupCaller caller, Readers readers) {
        this.settings = settings;
        this.readers = readers;
        calls = new LedgerCalls(caller, readers.prompt());
        backlog = new BackfillBacklog(caller, adjustments(), settings);
    }

    @Override
    public CompletableFuture<WindowView> window(Window window, Selection rows, Duration wait) {
        return waiting(
                Loop.nowMs() + wait.toMillis(),
                waitMs -> held(window, rows, waitMs),
                view -> view.header() != null || view.expired());
    }

    @Override
    public CompletableFuture<Optional<TenantWindow>> smallWindow(Window window, String tenant) {
        return settings.ledgerShards() > 1
                ? CompletableFuture.completedFuture(Optional.empty())
                : calls.call(
                        GroupId.LEDGER,
                        LedgerWire.TENANT_WINDOW,
                        out -> TenantWindow.writeQuery(window, tenant, out),
                        TenantWindow::decode);
    }

    private CompletableFuture<WindowView> held(Window window, Selection rows, long waitMs) {
        HeldRows sink = new HeldRows(rows.equals(Selection.NONE) ? 0 : MAX_HELD_BYTES);
        return fetch(rows, sink)
                .of(window, 1, waitMs)
                .thenApply(reads ->
                        sink.with(reads.get(0).rows()).view(reads.get(0).owners()));
    }

    @Override
    public CompletableFuture<List<WindowRead>> read(Window first, int count, Selection rows, RowSink sink) {
        return fetch(rows, sink).of(first, count, 0);
    }

    @Override
    public CompletableFuture<GuardedSides> guardedSides(Window window, Bytes rows) {
        Map<GroupId, Encoder> byHolder = new LinkedHashMap<>();
        for (RowReader row = new RowReader(rows); row.next(); ) {
            row.copyTo(byHolder.computeIfAbsent(settings.ledgerOf(row.bucket()), first -> new Encoder()));
        }
        return byHolder.entrySet().stream()
                .map(some -> calls.call(
                        some.getKey(),
                        LedgerWire.GUARDED_SIDES,
                        out -> out.putJson(window).putBytes(some.getValue().bytes()),
                        GuardedSides::decode))
                .reduce(
                        CompletableFuture.completedFuture(GuardedSides.none(GuardedSides.Certainty.EXACT)),
                        (some, others) -> some.thenCombine(others, GuardedSides::and));
    }

    private WindowFetch fetch(Selection rows, RowSink sink) {
        return new WindowFetch(
                new LedgerCalls(calls.caller(), readers.of(sink.takesManyPages())), settings, rows, sink);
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
                        reply -> List.of(
                                Json.decode(ForeignPosition.checked(reply, afterPosition), WindowHeader[].class))),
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
    public CompletableFuture<?> giveUp(Flaw flaw) {
        return adjustments().revise(new Revise.GiveUp(flaw));
    }

    @Override
    public CompletableFuture<LedgerSummary> summary() {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.SUMMARY,
                LedgerCalls.NO_BODY,
                reply -> Json.decode(reply, LedgerSummary.class));
    }

    @Override
    public CompletableFuture<AdjustmentSpan.Page> adjustmentsOf(AdjustmentSpan span) {
        return adjustments().firstPage(span);
    }

    @Override
    public CompletableFuture<InvoiceStanding> invoiceStanding(
            String tenant, List<WindowRun> runs, List<WindowRun> adjusted) {
        LedgerWire.TenantQuery query = new LedgerWire.TenantQuery(tenant, runs, adjusted);
        return calls.call(
                GroupId.LEDGER, LedgerWire.TENANT_STANDING, query::write, AdjustmentQuestions::decodeStanding);
    }

    @Override
    public CompletableFuture<PeriodStanding> periodStanding(
            String tenant, List<WindowRun> runs, List<WindowRun> adjusted) {
        LedgerWire.TenantQuery query = new LedgerWire.TenantQuery(tenant, runs, adjusted);
        return calls.call(GroupId.LEDGER, LedgerWire.PERIOD_STANDING, query::write, AdjustmentQuestions::decodePeriod);
    }

    public CompletableFuture<InvoiceStanding> invoiceStanding(InvoiceStanding.Query query) {
        return adjustments().standing(query);
    }

    /** Without this cluster's corrections. It is empty while a restore is awaited. */
    public CompletableFuture<Optional<History>> pastUnlessAwaited() {
        return backups().history();
    }

    @Override
    public CompletableFuture<History> history() {
        return backups()
                .history()
                .thenCombine(
                        adjustments().cut(),
                        (history, cut) -> history.orElseThrow().with(Era.Corrections.of(cut)));
    }

    @Override
    public CompletableFuture<Optional<LevelQuery.Answer>> levels(LevelQuery query) {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.LEVELS,
                out -> out.putJson(query),
                reply -> reply.isEmpty() ? Optional.empty() : Optional.of(Json.decode(reply, LevelQuery.Answer.class)));
    }

    public RemoteAdjustments adjustments() {
        return new RemoteAdjustments(calls);
    }

    @Override
    public CompletableFuture<Boolean> hasBackfillsOf(String tenant) {
        return backlog().logsBehind(tenant).thenApply(behind -> behind == 0);
    }

    @Override
    public CompletableFuture<List<Optional<List<WaitingBackfills>>>> waitingBackfills() {
        return new LogDues(calls.caller(), adjustments())
                .ask()
                .thenApply(dues ->
                        dues.stream().map(due -> due.map(LogDue::waiting)).toList());
    }

    public BackfillBacklog backlog() {
        return backlog;
    }

    public RemoteWork work() {
        return new RemoteWork(calls);
    }

    /** The latest time of any event that a restore has brought. Empty while that is awaited. */
    public CompletableFuture<Optional<Long>> inheritedThroughS() {
        return backups().inheritedThroughS();
    }

    RemoteBackups backups() {
        return new RemoteBackups(new LedgerCalls(calls.caller(), readers.bulk()), settings);
    }

    void use(GroupCaller.OwnReplicas replicas) {
        calls.caller().use(replicas);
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

    CompletableFuture<ShardReportReply> report(ShardReport report) {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.REPORT,
                out -> out.putJson(report),
                reply -> Json.decode(reply, ShardReportReply.class));
    }

    static <T> CompletableFuture<T> waiting(long untilMs, LongFunction<CompletableFuture<T>> ask, Predicate<T> ready) {
        return ask.apply(Math.max(0, Math.min(WAIT_SLICE_MS, untilMs - Loop.nowMs())))
                .thenCompose(answer -> ready.test(answer) || Loop.nowMs() >= untilMs
                        ? CompletableFuture.completedFuture(answer)
                        : waiting(untilMs, ask, ready));
    }
}

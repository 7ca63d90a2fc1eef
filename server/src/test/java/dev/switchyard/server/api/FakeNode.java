package dev.switchyard.server.api;

import dev.switchyard.client.BatchResult;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.Totals;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.core.level.HeapCheckpoints;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.server.api.reads.AmbiguousKeys;
import dev.switchyard.server.api.reads.FeedCursors;
import dev.switchyard.server.api.reads.ReadServices;
import dev.switchyard.server.api.reads.RowReads;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.control.ControlClient;
import dev.switchyard.server.http.HttpLimits;
import dev.switchyard.server.http.SenderLoops;
import dev.switchyard.server.ingest.Gateway;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.ledger.TenantWindow;
import dev.switchyard.server.ledger.WindowRead;
import dev.switchyard.server.metrics.NodeMetrics;
import dev.switchyard.server.overload.Pressure;
import dev.switchyard.server.overload.Turnstile;
import dev.switchyard.server.runtime.MemoryBudget;
import dev.switchyard.transport.ConnectionLimit;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The HTTP API on a real socket, in front of services whose answers a test sets by method name. */
final class FakeNode implements AutoCloseable {
    static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 300, 2, 4);
    static final long LOG_TIME_S = Instant.parse("2027-01-04T10:05:59Z").getEpochSecond();

    final Map<String, Function<Object[], Object>> answers = new ConcurrentHashMap<>();
    final HttpApi api;
    final HeapFiles files = new HeapFiles();
    final MemoryBudget memory = new MemoryBudget(64 << 20, System::currentTimeMillis);
    final AmbiguousKeys ambiguousKeys = new AmbiguousKeys(() -> 0);
    final RowReads reads = new RowReads(new ReadServices(
            fake(LedgerClient.class),
            SETTINGS,
            new HeapCheckpoints(),
            files,
            memory.account(MemoryBudget.Use.REPLIES),
            ambiguousKeys,
            () -> this.clusterVersion));
    final FeedCursors cursors = new FeedCursors(
            "id", () -> ClusterVersion.NEWEST, () -> CompletableFuture.completedFuture(Optional.empty()));
    final Turnstile turnstile = new Turnstile(64 << 20, () -> Pressure.NONE);
    final int port;
    final SenderLoops senders = new SenderLoops(0);

    volatile boolean stalls;
    /** As its reads of rows see it. From the third on they use roll-ups. */
    volatile int clusterVersion = ClusterVersion.SECOND;

    FakeNode(HttpLimits limits) {
        answer("seenRevision", 0L);
        answers.put("onChange", call -> null);
        answers.put("clockTrouble", call -> null);
        answers.put("isInTouch", call -> true);
        answers.put("isSaidToStall", call -> stalls);
        answers.put("timeline", call -> Timeline.EMPTY.withTick(LOG_TIME_S));
        answers.put(
                "authenticate",
                call -> call[0].toString().startsWith("operator")
                        ? new Grant((String) call[0], Grant.Role.OPERATE, null)
                        : null);
        answer("adjustmentsOf", new AdjustmentSpan.Page(List.of(), 0, false));
        answer("invoiceStanding", new InvoiceStanding(Long.MAX_VALUE, true, null, List.of()));
        answer("smallWindow", Optional.empty());
        answer("hasBackfillsOf", true);
        judgeAs(false, Verdict.ACCEPTED);
        HttpApi.Services services = new HttpApi.Services(
                "n1",
                SETTINGS,
                fake(ClusterLink.class),
                fake(LedgerClient.class),
                reads,
                cursors,
                fake(Gateway.class),
                turnstile,
                (events, dropped) -> CompletableFuture.completedFuture(null),
                fake(ControlClient.class),
                command -> CompletableFuture.completedFuture(null),
                new NodeMetrics(),
                MemoryBudget.ofHeap());
        api = new HttpApi(senders, null, services, List.of(), limits);
        port = api.listen("127.0.0.1", 0, ConnectionLimit.none());
    }

    /** Events get these verdicts in turn. */
    void judgeAs(boolean overloaded, Verdict... verdicts) {
        answers.put(
                "submit", call -> CompletableFuture.completedFuture(new Judged((int) call[1], overloaded, verdicts)));
    }

    /** A row of meter "m" and count 2 for each tenant, all owned by v1. */
    static Totals totals(Stream<String> tenants, BigDecimal sum) {
        Encoder rows = new Encoder();
        tenants.forEach(tenant -> new Amount()
                .set(sum)
                .write(rows.putString(tenant).putString("m").putVarint(2)));
        return new Totals(List.of(rows.bytes()), Epoch.first("v1"));
    }

    /** Reads of rows get these windows, as from the real ledger. */
    void serveWindows(Function<Selection, List<WindowView>> windows) {
        answers.put(
                "window",
                call -> CompletableFuture.completedFuture(
                        windows.apply((Selection) call[1]).get(0)));
        answers.put(
                "smallWindow",
                call -> CompletableFuture.completedFuture(
                        ifSmall(windows.apply(Selection.of((String) call[1])).get(0))));
        answers.put(
                "read",
                call -> CompletableFuture.supplyAsync(
                        () -> pour(windows.apply((Selection) call[2]), (RowSink) call[3])));
    }

    private static Optional<TenantWindow> ifSmall(WindowView view) {
        return Optional.of(new TenantWindow(
                        headOf(view), "v1", view.totals().rows().block()))
                .filter(small -> small.rows().length() <= TenantWindow.MOST_BYTES);
    }

    private static WindowRows headOf(WindowView view) {
        return new WindowRows(view.window(), view.header(), view.expired(), view.origin(), List.of());
    }

    private static List<WindowRead> pour(List<WindowView> views, RowSink sink) {
        List<WindowRead> reads = new ArrayList<>();
        for (WindowView view : views) {
            Bytes block = view.totals().rows().block();
            if (block.length() > sink.limitBytes()) {
                throw new RowSink.TooLarge();
            }
            sink.add(reads.size(), block);
            reads.add(new WindowRead(headOf(view), Epoch.first("v1")));
        }
        return reads;
    }

    void answer(String method, Object value) {
        answers.put(method, call -> CompletableFuture.completedFuture(value));
    }

    @Override
    public void close() {
        api.close();
        reads.close();
        senders.close();
    }

    private <T> T fake(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, call) -> answers.get(method.getName()).apply(call)));
    }

    record Judged(int size, boolean overloaded, Verdict... verdicts) implements BatchResult {
        @Override
        public Verdict verdict(int event) {
            return verdicts[event % verdicts.length];
        }

        @Override
        public long loggedAtS(int event) {
            return LOG_TIME_S;
        }

        @Override
        public boolean wasInDoubt(int event) {
            return false;
        }

        @Override
        public String problem(int event) {
            return null;
        }
    }
}

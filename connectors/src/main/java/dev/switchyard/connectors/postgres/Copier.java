package dev.switchyard.connectors.postgres;

import dev.switchyard.client.api.Adjustments.Adjustment;
import dev.switchyard.client.api.Changes.Change;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.AdjustmentPages;
import dev.switchyard.connectors.Line;
import dev.switchyard.protocol.Csv;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Copies the cluster's two feeds to one schema, over connections that its caller opens and closes. */
final class Copier {
    private static final int CHANGES_A_PAGE = 500;

    private final ClusterApi api;
    private final Schema schema;
    private final Sql sql;
    private final Staging adjustments;
    private final List<WindowWriter> writers = new ArrayList<>();
    private final Executor threads;

    /** @param connections the schema's own comes first */
    Copier(ClusterApi api, Schema schema, List<Sql> connections, Executor threads) {
        this.api = api;
        this.schema = schema;
        this.threads = threads;
        sql = connections.get(0);
        adjustments = new Staging(
                sql,
                "adjustments",
                "position bigint, window_s bigint, window_start timestamptz, reason text, version text, at timestamptz, state json");
        connections.forEach(connection -> writers.add(new WindowWriter(api, connection, schema)));
    }

    /**
     * Stores every change made before this call, and returns how many were wanted.
     *
     * @param beforeStoring runs once a page has been read
     */
    long copyWindows(Instant logTime, Duration wait, Runnable beforeStoring) {
        long stored = 0;
        List<Change> page;
        do {
            long from = schema.position(Schema.Position.WINDOWS);
            page = api.changes(from, CHANGES_A_PAGE, wait).changes();
            List<Change> wanted = wanted(page, logTime);
            if (!wanted.isEmpty()) {
                beforeStoring.run();
            }
            storeSideBySide(wanted);
            stored += wanted.size();
            if (!page.isEmpty()) {
                schema.advance(
                        Schema.Position.WINDOWS, from, page.get(page.size() - 1).position());
                sql.commit();
            }
        } while (page.size() == CHANGES_A_PAGE);
        return stored;
    }

    /**
     * Stores these ahead of their turn, if the cluster has them, and moves no position. Those that the selection leaves out
     * are stored too, so that they can be compared. The pass that follows hides or prunes them.
     */
    void copyOnly(Set<Window> windows) {
        List<Change> page = api.changes(0, CHANGES_A_PAGE, Duration.ZERO).changes();
        while (!page.isEmpty()) {
            storeSideBySide(page.stream()
                    .filter(change -> windows.contains(change.window()))
                    .toList());
            page = page.size() < CHANGES_A_PAGE
                    ? List.of()
                    : api.changes(page.get(page.size() - 1).position(), CHANGES_A_PAGE, Duration.ZERO)
                            .changes();
        }
    }

    private List<Change> wanted(List<Change> changes, Instant logTime) {
        return changes.stream()
                .filter(change -> schema.selection().wants(change.window().sizeS(), change.start(), logTime))
                .toList();
    }

    /**
     * Stores the adjustments up to a position, and returns how many were new. A restatement may take many pages, so all
     * from its first on are one transaction.
     *
     * @param withLast runs in the last transaction, before that has any lock
     * @param withNew runs just before each commit of new ones, and is told whether that is the last
     */
    long copyAdjustments(long throughPosition, Instant logTime, Runnable withLast, Consumer<Boolean> withNew) {
        LongAdder stored = new LongAdder();
        AtomicBoolean restated = new AtomicBoolean();
        AtomicLong from = new AtomicLong(schema.position(Schema.Position.ADJUSTMENTS));
        AdjustmentPages.read(api, from.get(), throughPosition, null, page -> {
            for (Adjustment adjustment : page.adjustments()) {
                stage(adjustment, logTime);
                if (adjustment.reason().equals("restated")) {
                    restated.set(true);
                }
            }
            boolean last = page.next() == throughPosition;
            if (!restated.get() || last) {
                adjustments.finish();
                if (last) {
                    withLast.run();
                }
                int added = sql.update(
                        "INSERT INTO adjustments (position, window_s, window_start, reason, version, at, state, "
                                + Staging.LINE_COLUMNS
                                + ") TABLE pg_temp.incoming_adjustments ON CONFLICT DO NOTHING");
                schema.advance(Schema.Position.ADJUSTMENTS, from.getAndSet(page.next()), page.next());
                if (added > 0) {
                    withNew.accept(last);
                }
                sql.commit();
                stored.add(added);
            }
        });
        adjustments.discard(); // Some are left only if another cluster has come to answer.
        return stored.sum();
    }

    private void stage(Adjustment adjustment, Instant logTime) {
        long sizeS = Durations.parseSeconds(adjustment.window());
        if (schema.selection().wants(sizeS, adjustment.start(), logTime)) {
            String cells = adjustment.position() + "," + sizeS + "," + adjustment.start() + ","
                    + Staging.cell(adjustment.reason()) + "," + Staging.cell(adjustment.version()) + ","
                    + adjustment.at() + ","
                    + (adjustment.state() == null
                            ? ""
                            : Csv.quote(adjustment.state().toString()));
            adjustments.add(cells, Line.of(adjustment));
        }
    }

    private void storeSideBySide(List<Change> changes) {
        Queue<Change> left = new ConcurrentLinkedQueue<>(changes);
        try {
            CompletableFuture.allOf(writers.stream()
                            .map(writer -> CompletableFuture.runAsync(() -> drain(left, writer), threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static void drain(Queue<Change> left, WindowWriter writer) {
        try {
            for (Change change = left.poll(); change != null; change = left.poll()) {
                writer.store(change);
            }
        } finally {
            left.clear(); // After a failure the others need not go on.
        }
    }
}

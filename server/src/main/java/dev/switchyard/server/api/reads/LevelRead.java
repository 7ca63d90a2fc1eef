package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.level.LevelFold;
import dev.switchyard.core.level.LevelQuery;
import dev.switchyard.core.level.LevelSpan;
import dev.switchyard.core.level.Steps;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.ledger.Tiling;
import dev.switchyard.server.ledger.WindowRead;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds levels' values to one try at a reply. It takes their changes from the rows that the reply reads anyway, fetches
 * those since the last checkpoint, and folds them. Its steps run one after another.
 */
final class LevelRead implements AutoCloseable {
    /** A longer way is gone in stretches, so that its files stay few, and a read that is given up has not been in vain. */
    private static final int MOST_WINDOWS_AT_ONCE = 2048;

    private final ReadServices node;
    private final WantedLevels wanted;
    private final Selection rows;
    private final long limitBytes;
    private final Executor threads;
    private final LevelSpan span;
    private final Steps steps;
    private final LevelNotes notes;

    /** Those of the span, and the earlier ones that share a largest window with it. */
    private final List<WindowRead> near = new ArrayList<>();

    /** No checkpoint may be later: a window from then on has not sealed, or its rows are not among the steps. */
    private long sealedUntilS;

    /** Of the smaller windows that have adjustments, and are too early to have rows of their own. */
    private @Nullable Window firstUnread;

    LevelRead(
            ReadServices node,
            WantedLevels wanted,
            Selection rows,
            long limitBytes,
            Executor threads,
            LevelNotes notes) {
        this.notes = notes;
        this.node = node;
        this.wanted = wanted;
        this.rows = rows;
        this.limitBytes = limitBytes;
        this.threads = threads;
        span = new LevelSpan(wanted.runs(), node.settings().windowsS());
        steps = new Steps(new RowSorter(node.files(), limitBytes > RowSink.PAGE_BYTES), span.sizesS());
        sealedUntilS = span.fromS();
    }

    /** Takes each block of the span's own windows. */
    void add(long sizeS, Bytes block) {
        steps.add(block, sizeS, 0, bucket -> span.earliestS());
    }

    /** Once, after the last block. A span with a pending window has no totals. */
    CompletableFuture<Void> foldInto(RowSorter totals, List<WindowRead> windows) {
        if (windows.isEmpty()
                || windows.stream().anyMatch(window -> window.rows().header() == null)) {
            return CompletableFuture.completedFuture(null);
        }
        notes.dependOn(windows);
        near.addAll(windows);
        boolean sealed = windows.stream().allMatch(LevelRead::isSealed);
        sealedUntilS = sealed ? span.toS() : span.fromS();
        return fold(totals, sealed, Long.MIN_VALUE);
    }

    private static boolean isSealed(WindowRead window) {
        WindowHeader header = window.rows().header();
        return header != null && header.sealed();
    }

    /** @param reachedS where the last stretch should have left a checkpoint */
    private CompletableFuture<Void> fold(RowSorter totals, boolean sealed, long reachedS) {
        return CompletableFuture.supplyAsync(() -> new LevelPlan(node, span, rows, wanted.corrected()), threads)
                .thenCompose(plan -> plan.settle(threads).thenCompose(found -> {
                    if (found.isEmpty()) {
                        return withoutLevels();
                    }
                    LevelQuery.Answer answer = found.orElseThrow();
                    long fromS = Math.max(answer.rowsFromS(), plan.firstCheckpointS());
                    long stopS = fromS + MOST_WINDOWS_AT_ONCE * span.largestS();
                    return stopS < span.openingS() && fromS >= reachedS
                            ? leaveCheckpoint(stopS, answer.corrected(), sealed)
                                    .thenCompose(done -> fold(totals, sealed, stopS))
                            : fold(plan, answer, totals, sealed);
                }));
    }

    private CompletableFuture<Void> withoutLevels() {
        if (steps.bytes() > 0) {
            throw notKnownYet();
        }
        return CompletableFuture.completedFuture(null);
    }

    static Problem notKnownYet() {
        return new Problem(503, "the ledger has yet to hear which levels the job defines; ask again");
    }

    /** By a read of one window there, whose own rows and values nobody wants. */
    private CompletableFuture<Void> leaveCheckpoint(long atS, Corrected corrected, boolean sealed) {
        List<WindowRun> there = List.of(WindowRun.of(new Window(span.largestS(), atS)));
        LevelRead earlier = new LevelRead(
                node, new WantedLevels(there, 1, corrected, null, 0), rows, limitBytes, threads, new LevelNotes());
        RowSorter unwanted = new RowSorter(node.files());
        return earlier.fold(unwanted, sealed, Long.MAX_VALUE).whenComplete((done, failure) -> {
            earlier.close();
            unwanted.close();
        });
    }

    private CompletableFuture<Void> fold(LevelPlan plan, LevelQuery.Answer answer, RowSorter totals, boolean sealed) {
        if (plan.hasIncomplete()) {
            steps.close();
        }
        plan.checkpoints()
                .forEach((bucket, stored) -> stored.blocks().accept(block -> {
                    String tenant = rows.tenant();
                    steps.addCheckpoint(bucket, tenant == null ? block : RowReader.rowsOf(tenant, block));
                    requireRoom();
                }));
        List<LevelQuery.Part> calls = plan.parts(plan.hasIncomplete()).stream()
                .flatMap(part -> callsFor(part, answer))
                .toList();
        return LevelPlan.inTurn(calls, part -> read(part, plan).thenAccept(earlier -> dependOn(earlier, sealed)))
                .thenCompose(done ->
                        LevelPlan.inTurn(plan.adjusted(), each -> adjust(each.getKey(), each.getValue(), answer, plan)))
                .thenCompose(done -> requireUnreadKept(plan, answer))
                .thenRunAsync(() -> foldSteps(plan, answer, totals), threads);
    }

    /** Restating passes over an expired window, so its adjustments may give a level that the large window no longer has. */
    private CompletableFuture<Void> requireUnreadKept(LevelPlan plan, LevelQuery.Answer answer) {
        if (firstUnread == null
                || answer.speakers().stream().allMatch(each -> each.meters().isEmpty())) {
            return CompletableFuture.completedFuture(null);
        }
        return read(LevelQuery.Part.of(WindowRun.of(firstUnread)), plan)
                .thenAccept(read -> read.forEach(LevelRead::requireKept));
    }

    private void dependOn(List<WindowRead> earlier, boolean sealed) {
        notes.dependOn(earlier);
        for (WindowRead window : earlier) {
            requireReady(window, sealed);
            if (window.rows().window().startS() >= span.openingS()) {
                near.add(window);
            }
            if (!isSealed(window)) {
                sealedUntilS = Math.min(sealedUntilS, window.rows().window().startS());
            }
        }
    }

    private void foldSteps(LevelPlan plan, LevelQuery.Answer answer, RowSorter totals) {
        if (wanted.plainGroup() != null && notes.anyUnsealed()) {
            LevelNotes.requireAlike(near, node.settings());
        }
        try (NewCheckpoints opening = plan.toLeave(span.openingS(), sealedUntilS, answer);
                NewCheckpoints closing = plan.toLeave(
                        span.closingS(), span.closingS() > span.openingS() ? sealedUntilS : Long.MIN_VALUE, answer)) {
            new LevelFold(span, wanted.cells(), answer.speakers(), new LevelResults(wanted, totals, notes, node))
                    .run(
                            steps,
                            plan::checkpointS,
                            Stream.of(opening, closing)
                                    .filter(NewCheckpoints::anyDue)
                                    .toList());
            opening.finish();
            closing.finish();
        }
    }

    /** For its windows that can hold a level. They may be any number, where a stretch could leave no checkpoint. */
    private Stream<LevelQuery.Part> callsFor(LevelQuery.Part part, LevelQuery.Answer answer) {
        WindowRun all = part.windows();
        long sinceS = all.sizeS() == span.largestS() ? answer.rowsFromS() : answer.sinceS();
        long stepS = MOST_WINDOWS_AT_ONCE * all.sizeS();
        return Stream.iterate(Math.max(sinceS, all.fromS()), fromS -> fromS < all.toS(), fromS -> fromS + stepS)
                .map(fromS -> new WindowRun(all.sizeS(), fromS, Math.min(all.toS(), fromS + stepS)))
                .map(run -> new LevelQuery.Part(run, part.asSizeS()));
    }

    private CompletableFuture<List<WindowRead>> read(LevelQuery.Part part, LevelPlan plan) {
        WindowRun run = part.windows();
        return node.ledger().read(run.window(0), (int) run.count(), rows, new RowSink() {
            @Override
            public void add(int window, Bytes block) {
                steps.add(block, part.asSizeS(), 0, plan::checkpointS);
                requireRoom();
            }

            @Override
            public long limitBytes() {
                return limitBytes;
            }

            @Override
            public boolean addsWindowsUp() {
                return takesManyPages();
            }
        });
    }

    private CompletableFuture<Void> adjust(Tiling windows, long sizeS, LevelQuery.Answer answer, LevelPlan plan) {
        return SpanAdjustments.visit(
                node.ledger()::adjustmentsOf,
                windows,
                rows,
                answer.corrected().position(),
                block -> {
                    steps.add(block.rows(), sizeS, block.position(), plan::checkpointS);
                    Window window = block.window();
                    if (sizeS < span.largestS()
                            && window.startS() < (firstUnread == null ? answer.sinceS() : firstUnread.startS())) {
                        firstUnread = window;
                    }
                    requireRoom();
                },
                threads);
    }

    private void requireRoom() {
        if (steps.bytes() > limitBytes) {
            throw new RowSink.TooLarge();
        }
    }

    private static void requireKept(WindowRead earlier) {
        if (earlier.rows().expired()) {
            throw new Problem(
                    410,
                    dependenceOn(earlier)
                            + ", which is past its retention; begin at a boundary of the largest windows");
        }
    }

    private static String dependenceOn(WindowRead earlier) {
        return "this span's levels depend on the window " + earlier.rows().window();
    }

    private static void requireReady(WindowRead earlier, boolean sealed) {
        requireKept(earlier);
        if (earlier.rows().header() == null || (sealed && !isSealed(earlier))) {
            throw new Problem(
                    503,
                    dependenceOn(earlier) + ", which is not " + (sealed ? "sealed" : "final")
                            + " yet; if this lasts, status says why");
        }
    }

    @Override
    public void close() {
        steps.close();
    }
}

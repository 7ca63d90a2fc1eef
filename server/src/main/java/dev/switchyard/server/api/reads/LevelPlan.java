package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.level.LevelCheckpoints;
import dev.switchyard.core.level.LevelQuery;
import dev.switchyard.core.level.LevelSpan;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.PartlyRestored;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.ledger.Tiling;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds where a read of levels can start: each bucket's latest checkpoint that no correction has outdated, and the windows since. */
final class LevelPlan {
    /** Fewer are read about as quickly as a checkpoint is written. */
    private static final int LEAST_WINDOWS_APART = 8;

    private final ReadServices node;
    private final LevelSpan span;
    private final Selection rows;
    private final Corrected wanted;
    private final Map<Integer, LevelCheckpoints.Stored> checkpoints = new TreeMap<>();
    private final Map<Window, Tiling> incomplete = new TreeMap<>();

    LevelPlan(ReadServices node, LevelSpan span, Selection rows, Corrected wanted) {
        this.node = node;
        this.span = span;
        this.rows = rows;
        this.wanted = wanted;
        LevelQuery.bucketsOf(rows).stream().forEach(bucket -> choose(bucket, span.openingS()));
    }

    /** One tenant's read takes its bucket's only if that is small, so that it never waits for a neighbour's keys. */
    private void choose(int bucket, long latestS) {
        LevelCheckpoints store = node.checkpoints();
        checkpoints.remove(bucket);
        Stream.of(
                        store.find(new LevelCheckpoints.Scope(bucket, rows.tenant()), latestS, Long.MAX_VALUE),
                        rows.tenant() == null
                                ? null
                                : store.find(new LevelCheckpoints.Scope(bucket, null), latestS, RowSink.PAGE_BYTES))
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(LevelCheckpoints.Stored::atS))
                .ifPresent(latest -> checkpoints.put(bucket, latest));
    }

    /** Gives the ledger's answer to the plan as it ends up; empty if the cluster has no levels. */
    CompletableFuture<Optional<LevelQuery.Answer>> settle(Executor threads) {
        Map<Integer, Corrected> had = new TreeMap<>();
        checkpoints.forEach((bucket, stored) -> had.put(bucket, stored.corrected()));
        return node.ledger()
                .levels(new LevelQuery(rows, parts(true), wanted, had))
                .thenComposeAsync(
                        answer -> answer.isEmpty()
                                ? CompletableFuture.completedFuture(answer)
                                : revise(answer.orElseThrow(), threads),
                        threads);
    }

    private CompletableFuture<Optional<LevelQuery.Answer>> revise(LevelQuery.Answer answer, Executor threads) {
        if (answer.unknown() != null) {
            throw LevelRead.notKnownYet();
        }
        if (answer.overtaken()) {
            throw new Problem(
                    503, "a restatement has finished during this read, and may have changed levels; begin again");
        }
        List<Window> untiled = answer.incomplete().stream()
                .filter(window -> !incomplete.containsKey(window))
                .toList();
        List<Integer> outdated = answer.outdatedFromS().entrySet().stream()
                .filter(bucket -> bucket.getValue() < checkpointS(bucket.getKey()))
                .map(Map.Entry::getKey)
                .toList();
        if (outdated.isEmpty() && untiled.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.of(answer));
        }
        // The one before may have been left since the correction, though it too lies after the corrected time.
        outdated.forEach(bucket -> choose(bucket, checkpointS(bucket) - 1));
        PartlyRestored partlyRestored = new PartlyRestored(node.ledger(), node.settings());
        return inTurn(
                        untiled,
                        window -> partlyRestored
                                .tile(List.of(WindowRun.of(window)))
                                .thenAccept(tiling -> incomplete.put(window, tiling)))
                .thenCompose(done -> settle(threads));
    }

    static <T> CompletableFuture<Void> inTurn(List<T> items, Function<T, CompletableFuture<Void>> task) {
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (T item : items) {
            done = done.thenCompose(before -> task.apply(item));
        }
        return done;
    }

    Map<Integer, LevelCheckpoints.Stored> checkpoints() {
        return checkpoints;
    }

    long checkpointS(int bucket) {
        LevelCheckpoints.Stored stored = checkpoints.get(bucket);
        return stored == null ? span.earliestS() : stored.atS();
    }

    long firstCheckpointS() {
        return LevelQuery.bucketsOf(rows).stream()
                .mapToLong(this::checkpointS)
                .min()
                .orElse(span.openingS());
    }

    /**
     * For the buckets in which one at that time would be worth its writing.
     *
     * @param sealedUntilS all the windows before this have sealed
     */
    NewCheckpoints toLeave(long atS, long sealedUntilS, LevelQuery.Answer answer) {
        List<LevelCheckpoints.Scope> due = LevelQuery.bucketsOf(rows).stream()
                .filter(bucket -> atS <= sealedUntilS
                        && atS
                                        - Math.max(
                                                answer.sinceS(),
                                                atS > span.openingS() ? span.openingS() : checkpointS(bucket))
                                >= LEAST_WINDOWS_APART * span.largestS())
                .mapToObj(bucket -> new LevelCheckpoints.Scope(bucket, rows.tenant()))
                .filter(scope -> !isStored(scope, atS, answer.corrected()))
                .toList();
        return new NewCheckpoints(node.checkpoints(), atS, answer.corrected(), due);
    }

    private boolean isStored(LevelCheckpoints.Scope scope, long atS, Corrected corrected) {
        LevelCheckpoints.Stored latest = node.checkpoints().find(scope, atS, Long.MAX_VALUE);
        return latest != null && latest.atS() == atS && latest.corrected().equals(corrected);
    }

    boolean hasIncomplete() {
        return !incomplete.isEmpty();
    }

    private List<WindowRun> complete(boolean withSpan) {
        List<WindowRun> runs = new ArrayList<>(span.before(firstCheckpointS()));
        runs.addAll(withSpan ? span.runs() : List.of());
        return LevelSpan.without(
                runs, incomplete.keySet().stream().map(WindowRun::of).toList());
    }

    /** The windows to read. */
    List<LevelQuery.Part> parts(boolean withSpan) {

        List<LevelQuery.Part> parts = new ArrayList<>();
        complete(withSpan).forEach(run -> parts.add(LevelQuery.Part.of(run)));
        // The larger first, so that the smaller ones' speakers overrule.
        incomplete.forEach((window, tiling) -> tiling.runs().stream()
                .sorted(Comparator.comparingLong(WindowRun::sizeS).reversed())
                .forEach(run -> parts.add(new LevelQuery.Part(run, window.sizeS()))));
        return parts;
    }

    /** The windows whose adjustments count, each with the size for which they do. */
    List<Map.Entry<Tiling, Long>> adjusted() {

        return Stream.concat(
                        complete(true).stream().map(run -> Map.entry(Tiling.of(List.of(run)), run.sizeS())),
                        incomplete.entrySet().stream()
                                .map(each ->
                                        Map.entry(each.getValue(), each.getKey().sizeS())))
                .toList();
    }
}

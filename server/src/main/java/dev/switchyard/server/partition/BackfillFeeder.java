package dev.switchyard.server.partition;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.backfill.BackfillLimits;
import dev.switchyard.core.backfill.BackfillRun;
import dev.switchyard.core.backfill.Backfiller;
import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.backfill.WindowSoFar;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.partition.PartitionLeader;
import dev.switchyard.core.revision.BackfillStanding;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.runtime.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a leading partition's {@link Backfiller} its log, its workers and the ledger. It lives on the partition's loop. */
final class BackfillFeeder implements Backfiller.Host {
    private static final Logger LOG = LoggerFactory.getLogger(BackfillFeeder.class);

    private static final String READ = "read";
    private static final String COMPUTE = "compute";
    private static final String GATHER = "add up";
    private static final String RECORD = "record";

    /** Most backfills are recorded sooner, and then no entry needs reading. */
    private static final long LOOK_AFTER_MS = 300;

    private static final long POLL_MS = 100;
    /** For all the logs that the node leads. */
    private static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 6;

    private record Waiter(long serial, ToLongFunction<BackfillCursor> reached, CompletableFuture<Void> recorded) {}

    private final int partition;
    private final LocalLog source;
    private final Partitions.Shared node;
    private final PartitionLeader leader;
    private final Backfiller backfiller;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final Set<Lane> stuck = new HashSet<>();
    private final KeptBuildTasks keptBuildTasks;
    private final WaitingBuckets waitingBuckets;
    private BackfillCursor cursor = BackfillCursor.START;
    private boolean closed;
    private boolean pollsSoon;

    BackfillFeeder(int partition, LocalLog source, Partitions.Shared node, PartitionLeader leader) {
        this.partition = partition;
        this.source = source;
        this.node = node;
        this.leader = leader;
        keptBuildTasks =
                new KeptBuildTasks(task(COMPUTE), task -> node.failures().ended(task));
        waitingBuckets = new WaitingBuckets(this::read, source.loop());
        backfiller = new Backfiller(
                node.settings(),
                partition,
                () -> BackfillLimits.within(
                        MEMORY_BYTES / Math.max(1, node.leading().get()),
                        node.settings().logs()),
                this);
    }

    void poll() {
        if (!closed) {
            backfiller.poll(source.state(), Loop.nowMs());
            if (backfiller.isBulk() && !pollsSoon) {
                answerWaiters();
                pollsSoon = true;
                source.loop().after(POLL_MS, () -> {
                    pollsSoon = false;
                    poll();
                });
            }
        }
    }

    @Override
    public void wake() {
        poll();
    }

    @Override
    public <T> void work(Supplier<T> task, Consumer<T> result, Runnable failed) {
        deliver(task(GATHER), CompletableFuture.supplyAsync(task, source.readers()), result, failed);
    }

    /** Completes the future once the ledger has every backfill that is in the log now, or only a bucket's. It may never. */
    void whenRecorded(OptionalInt bucket, boolean urgent, CompletableFuture<Void> recorded) {
        Waiter waiter =
                await(at -> bucket.isPresent() ? at.of(bucket.getAsInt()).serial() : at.wholeThrough(), recorded);
        if (!recorded.isDone()) {
            backfiller.await(waiter.serial, urgent);
            poll();
            bucket.ifPresent(only -> source.loop().after(LOOK_AFTER_MS, () -> excuse(only, waiter)));
        }
    }

    /** Likewise, for all the buckets that are not held. A large backfill gathers for longer than a sender can wait, so it waits for none. */
    void whenPassed(CompletableFuture<Void> passed) {
        await(at -> backfiller.isBulk() ? Long.MAX_VALUE : at.serial(), passed);
    }

    /** Completes the future with where the backfills belong that the ledger may lack. If it cannot read them, it never does. */
    void listWaiting(CompletableFuture<List<WaitingBackfills>> listed) {
        BackfillCursor at = cursor;
        waitingBuckets
                .read(new TreeMap<>(source.state().unrecordedBackfills().tailMap(at.wholeThrough(), false)))
                .thenAcceptAsync(
                        entries -> listed.complete(WaitingBackfills.merged(
                                entries.stream().map(each -> each.after(at)).toList())),
                        source.readers());
    }

    private Waiter await(ToLongFunction<BackfillCursor> reached, CompletableFuture<Void> recorded) {
        NavigableSet<Long> unrecorded = source.state().unrecordedBackfills().navigableKeySet();
        Waiter waiter = new Waiter(unrecorded.isEmpty() ? 0 : unrecorded.last(), reached, recorded);
        waiters.add(waiter);
        answerWaiters();
        return waiter;
    }

    private void answerWaiters() {
        List.copyOf(waiters).stream()
                .filter(waiter -> waiter.serial <= waiter.reached.applyAsLong(cursor))
                .forEach(waiter -> waiter.recorded.complete(null));
        waiters.removeIf(waiter -> waiter.recorded.isDone());
    }

    /** One tenant's stuck backfill must not keep the others from their invoices. */
    private void excuse(int bucket, Waiter waiter) {
        if (!closed && !waiter.recorded.isDone()) {
            Map<Long, Long> waiting = new TreeMap<>(source.state()
                    .unrecordedBackfills()
                    .subMap(cursor.of(bucket).serial(), false, waiter.serial, true));
            waitingBuckets.completeIfAbsent(bucket, waiting.entrySet().iterator(), waiter.recorded);
        }
    }

    @Override
    public Timeline timeline() {
        return node.timeline().get();
    }

    @Override
    public Set<String> deployed() {
        return node.link().builds().keySet();
    }

    @Override
    public Set<String> keptBuilds() {
        return node.link().keptBuilds().keySet();
    }

    @Override
    public long newAttempt() {
        return ThreadLocalRandom.current().nextLong();
    }

    @Override
    public void read(long index, Consumer<Bytes> entry, Runnable failed) {
        deliver(task(READ), read(index), entry, failed);
    }

    private CompletableFuture<Bytes> read(long index) {
        return CompletableFuture.supplyAsync(() -> stored(index), source.readers());
    }

    private Bytes stored(long index) {
        try {
            return source.replica().read(index, 1).get(0).bytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void compute(BackfillRun run, Consumer<List<Commit>> chunks, Consumer<OptionalInt> failed) {
        Head restated = run.head();
        Build build = restated == null
                ? node.link().builds().get(run.version())
                : node.link().keptBuilds().get(restated.build());
        BackfillComputation computation = new BackfillComputation(run, event -> {
            if (restated == null) {
                source.loop().execute(() -> setStuck(Lane.owner(run.version()), event));
            }
        });
        CompletableFuture<List<Commit>> rows = build == null
                ? CompletableFuture.failedFuture(new IllegalStateException(
                        restated != null && restated.cameWithBackup()
                                ? "an earlier cluster %s it, and a backup carries no build"
                                        .formatted(restated.namesAbsentOwner() ? "ran" : "restated")
                                : "this node knows no such build of " + run.version()))
                : computation.start(node.sideWorkers(), build);
        deliver(
                restated == null
                        ? task(COMPUTE)
                        : keptBuildTasks.of(
                                restated,
                                run.task().lane().version(),
                                timeline().routing().clusterVersion()),
                rows,
                chunks,
                () -> failed.accept(computation.failedBucket()));
    }

    private void setStuck(Lane lane, WorkerReport.Stuck event) {
        if (!closed) {
            if (stuck.add(lane)) {
                LOG.warn("{} is stuck in a backfill of log {}: {}", lane, partition, Json.MAPPER.valueToTree(event));
            }
            node.workers().setStuck(lane, stuckKey(), event);
        }
    }

    /** Apart from the lane's own report for this partition. */
    private int stuckKey() {
        return ~partition;
    }

    @Override
    public void totals(Window window, Bytes rows, Consumer<WindowSoFar> totals, Runnable failed) {
        Past past = node.link().past();
        long unaccountedThroughS = WindowSoFar.unaccountedThroughS(
                window, timeline().routing(), past == null ? List.of() : past.ticks(), node.settings());
        boolean withLeeway = timeline().routing().at(window.startS()).clusterVersion() >= ClusterVersion.SECOND;
        deliver(
                task(RECORD),
                node.sender().totalsSoFar(node.settings().smallestS(), window, rows, withLeeway, unaccountedThroughS),
                totals,
                failed);
    }

    @Override
    public void offer(AdjustmentSlice slice, Consumer<BackfillStanding> answer, Runnable failed) {
        deliver(task(RECORD), node.sender().adjustments().offer(slice), answer, failed);
    }

    @Override
    public void recorded(BackfillCursor moved) {
        // While other events get past a stuck one, the report must stay.
        if (moved.wholeThrough() > cursor.wholeThrough()
                || !moved.held().keySet().containsAll(cursor.held().keySet())) {
            clearFailures();
        }
        cursor = moved;
        leader.recordedBackfills(moved);
        waitingBuckets.forgetThrough(moved.wholeThrough());
        answerWaiters();
        poll();
    }

    private <T> void deliver(String task, CompletableFuture<T> call, Consumer<T> result, Runnable failed) {
        call.whenComplete((value, failure) -> source.loop().execute(() -> {
            if (closed) {
                return;
            }
            // A stuck job has its own report.
            node.failures().note(task, stuck.isEmpty() ? failure : null);
            if (failure == null) {
                result.accept(value);
            } else {
                failed.run();
            }
        }));
    }

    private String task(String step) {
        return step + " a backfill of log " + partition;
    }

    private void clearFailures() {
        List.of(READ, COMPUTE, GATHER, RECORD).forEach(step -> node.failures().ended(task(step)));
        stuck.forEach(lane -> node.workers().setStuck(lane, stuckKey(), null));
        stuck.clear();
        keptBuildTasks.endAll();
    }

    void close() {
        closed = true;
        clearFailures();
    }
}

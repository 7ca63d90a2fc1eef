package dev.switchyard.simulator.node;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.backfill.BackfillLimits;
import dev.switchyard.core.backfill.BackfillRun;
import dev.switchyard.core.backfill.Backfiller;
import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.backfill.WindowSoFar;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.partition.PartitionLeader;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.revision.BackfillStanding;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.CommitCheck;
import dev.switchyard.core.worker.Computation;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.ledger.TotalsSoFar;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a leading partition's {@link Backfiller}, with workers that may be dead and slices and steps of any size. */
final class BackfillHost implements Backfiller.Host {
    /** It divides nearly every entry, and takes a few events for a large backfill. */
    private static final BackfillLimits TINY = new BackfillLimits(150, 200, 256 * 1024, 32 * 1024, 4);

    private final Node node;
    private final World world;
    private final PartitionReplica source;
    private final PartitionState state;
    private final PartitionLeader leader;
    private final Backfiller backfiller;
    private final List<ComputedPart> parts = new ArrayList<>();
    private BackfillCursor recorded = BackfillCursor.START;
    private boolean over;

    BackfillHost(Node node, PartitionReplica source, PartitionState state, PartitionLeader leader) {
        this.node = node;
        this.source = source;
        this.state = state;
        this.leader = leader;
        world = node.machine.world;
        BackfillLimits limits = world.oneOf(List.of(TINY, BackfillLimits.LEAST));
        backfiller = new Backfiller(node.cluster.charter.settings(), source.log.group.value(), () -> limits, this);
    }

    void poll() {
        if (!over) {
            backfiller.poll(state, world.nowMs());
        }
    }

    /** Says from now on whether the ledger has every backfill that is in the log now, or only a bucket's. */
    BooleanSupplier areRecorded(OptionalInt bucket, boolean urgent) {
        NavigableMap<Long, Long> waiting = new TreeMap<>(state.unrecordedBackfills());
        if (!waiting.isEmpty()) {
            backfiller.await(waiting.lastKey(), urgent);
            poll();
        }
        if (bucket.isEmpty()) {
            return () -> waiting.higherKey(recorded.wholeThrough()) == null;
        }
        waiting.values()
                .removeIf(index ->
                        !WaitingBackfills.in(0, source.log.get(index)).buckets().contains(bucket.getAsInt()));
        return () -> waiting.higherKey(recorded.of(bucket.getAsInt()).serial()) == null;
    }

    List<WaitingBackfills> waiting() {
        return WaitingBackfills.merged(
                state.unrecordedBackfills().tailMap(recorded.wholeThrough(), false).entrySet().stream()
                        .map(entry -> WaitingBackfills.in(entry.getKey(), source.log.get(entry.getValue()))
                                .after(recorded))
                        .toList());
    }

    /** A step that has begun goes on, as on a node that has not noticed. */
    void close() {
        over = true;
    }

    @Override
    public void wake() {
        poll();
    }

    @Override
    public <T> void work(Supplier<T> task, Consumer<T> result, Runnable failed) {
        node.machine.after(0, () -> result.accept(task.get()));
    }

    @Override
    public Timeline timeline() {
        return node.timeline();
    }

    @Override
    public Set<String> deployed() {
        return node.deployed();
    }

    @Override
    public Set<String> keptBuilds() {
        return node.config().keptBuilds().keySet();
    }

    @Override
    public long newAttempt() {
        return world.random.nextLong();
    }

    @Override
    public void read(long index, Consumer<Bytes> entry, Runnable failed) {
        node.machine.after(world.hopMs(), () -> {
            if (index > source.trimmedIndex()) {
                entry.accept(source.log.get(index));
            } else {
                failed.run();
            }
        });
    }

    @Override
    public void compute(BackfillRun run, Consumer<List<Commit>> rows, Consumer<OptionalInt> failed) {
        node.machine.after(world.chance(0.9) ? world.hopMs() : world.between(0, 4000), () -> {
            Build build = run.head() == null
                    ? node.build(run.version())
                    : node.config().keptBuilds().get(run.head().build());
            Set<Usage.Identity> events = new HashSet<>();
            List<Commit> chunks = build == null ? null : rowsOf(run, build, events);
            if (build == null || chunks == null) {
                failed.accept(OptionalInt.empty());
            } else {
                if (run.head() == null) {
                    parts.add(new ComputedPart(run.version(), run.task().lane(), build, events));
                }
                rows.accept(chunks);
            }
        });
    }

    /** Null if the job fails. */
    private @Nullable List<Commit> rowsOf(BackfillRun run, Build build, Set<Usage.Identity> seen) {
        Job job = new BillingJob(
                event -> seen.add(new Usage.Identity(event.tenant(), event.meter(), event.source(), event.id())));
        job.configure(build.settings());
        List<Commit> chunks = new ArrayList<>();
        CommitCheck check = new CommitCheck(node.cluster.charter.settings(), run.task(), build.id());
        Computation computation = new Computation(
                node.cluster.charter.settings(),
                run.task(),
                run.from(),
                job,
                build.id(),
                Computation.CHUNK_BYTES,
                chunk -> {
                    Encoder sent = new Encoder();
                    chunk.write(sent);
                    chunks.add(check.next(sent.bytes()));
                });
        try {
            for (int index = 0; index < run.entries().size(); index++) {
                computation.apply(index, run.entries().get(index));
            }
            return chunks;
        } catch (BillingJob.Bug bug) {
            return null;
        }
    }

    @Override
    public void totals(Window window, Bytes rows, Consumer<WindowSoFar> totals, Runnable failed) {
        Past past = node.config().past();
        var unused = TotalsSoFar.read(
                        Calls.ledger(node.cluster, node.machine),
                        node.cluster.charter.settings().smallestS(),
                        window,
                        rows,
                        timeline().routing().at(window.startS()).clusterVersion() >= ClusterVersion.SECOND,
                        WindowSoFar.unaccountedThroughS(
                                window,
                                timeline().routing(),
                                past == null ? List.of() : past.ticks(),
                                node.cluster.charter.settings()))
                .whenComplete((found, failure) ->
                        node.machine.after(0, failure == null ? () -> totals.accept(found) : failed));
    }

    @Override
    public void offer(AdjustmentSlice slice, Consumer<BackfillStanding> answer, Runnable failed) {
        node.cluster.offering.accept(slice, List.copyOf(parts));
        node.cluster.askLedger(
                node.machine,
                GroupId.LEDGER,
                new LedgerReplica.Question<>(
                        Offer.of(slice),
                        reads -> false,
                        reads -> reads.backfillStanding(slice.basis().partition())),
                answer,
                failed);
    }

    @Override
    public void recorded(BackfillCursor cursor) {
        recorded = cursor;
        leader.recordedBackfills(cursor);
        poll();
    }
}

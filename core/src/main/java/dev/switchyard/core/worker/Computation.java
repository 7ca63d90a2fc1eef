package dev.switchyard.core.worker;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.LogReader;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.RowFloods;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job over one partition's log and makes a commit at every tick. An event's rows are in the first commit after
 * it is due at which its smallest window is closed or everything is flushed. If the job throws, the computation is
 * over: no event is ever skipped.
 */
public final class Computation implements LogReader.Listener {
    public static final int CHUNK_BYTES = 512 * 1024;

    private final Settings settings;
    private final Task task;
    private final JobThreads threads;
    private final String build;
    private final int chunkBytes;
    private final Consumer<Commit> out;
    private final LogReader reader;
    /** Replaced whole, since a watchdog reads it. */
    private volatile List<ComputationPart> parts = List.of();

    private @Nullable Spill spill;
    private Consumer<String> onFlood = tenant -> {};
    private BooleanSupplier unwanted = () -> false;
    private final RowFloods floods = new RowFloods(RowFloods.LIMIT_BYTES, tenant -> onFlood.accept(tenant));

    /** On the caller's thread alone. */
    public Computation(
            Settings settings,
            Task task,
            Checkpoint from,
            Job job,
            String build,
            int chunkBytes,
            Consumer<Commit> out) {
        this(settings, task, from, JobThreads.only(job), build, chunkBytes, out);
    }

    public Computation(
            Settings settings,
            Task task,
            Checkpoint from,
            JobThreads threads,
            String build,
            int chunkBytes,
            Consumer<Commit> out) {
        if (from.timeS() > task.cursorS()) {
            throw new IllegalArgumentException("a checkpoint at " + from.timeS() + " is past " + task.cursorS());
        }
        this.settings = settings;
        this.task = task;
        this.threads = threads;
        this.build = build;
        this.chunkBytes = chunkBytes;
        this.out = out;
        reader = new LogReader(settings, from);
        addPart();
    }

    /** Without this, all rows stay in memory. With it, {@link #close} must be called. */
    public void spillTo(Spill room) {
        spill = new Spill(() -> room.limitBytes().getAsLong() / parts.size(), room.files());
    }

    /** The listener hears, on a thread of the job, a tenant that makes too many rows. */
    public void reportFloodsTo(Consumer<String> listener) {
        onFlood = listener;
    }

    /** Once that holds, and it must then go on holding, the job gets only a few more events, and no commit is made. Any thread of the job asks. */
    public void giveUpWhen(BooleanSupplier isUnwanted) {
        unwanted = isUnwanted;
    }

    /** What its rows take. Between entries only. */
    public long memoryBytes() {
        return parts.stream().mapToLong(ComputationPart::memoryBytes).sum();
    }

    public void close() {
        parts.forEach(part -> part.drain(Long.MAX_VALUE, null));
    }

    /** Takes the next entry after the checkpoint. */
    public void apply(long index, Bytes entry) {
        reader.read(index, PartitionEntry.decode(entry), this);
    }

    /** The event that the job is processing, or threw on. If there are several, that of the first part. */
    public @Nullable BlockReader current() {
        for (ComputationPart part : parts) {
            BlockReader event = part.current();
            if (event != null) {
                return event;
            }
        }
        return null;
    }

    @Override
    public void events(BlockReader all, boolean wereParked) {
        Task.Scope audit = task.audit();
        if (audit == null || !audit.onlyBackfilled()) {
            process(all, wereParked);
        }
    }

    private void process(BlockReader all, boolean wereParked) {
        BlockReader events = task.events().of(all);
        if (events.count() == 0) {
            return;
        }
        int count = Math.min(events.count(), threads.parts());
        while (parts.size() < count) {
            addPart();
        }
        if (count > 1) {
            events.seriesNames().buckets(); // Afterwards the parts only read them.
        }
        List<Runnable> work = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int number = i;
            BlockReader own = i == 0 ? events : events.another();
            work.add(() -> compute(own, wereParked, number, count));
        }
        threads.runAll(work);
    }

    private void addPart() {
        Task.Scope audit = task.audit();
        ComputationPart added = new ComputationPart(
                settings.smallestS(),
                threads.newJob(),
                this::share,
                audit == null ? null : audit.tenant(),
                floods,
                () -> unwanted.getAsBoolean());
        parts = Stream.concat(parts.stream(), Stream.of(added)).toList();
    }

    private void compute(BlockReader events, boolean wereParked, int number, int count) {
        ComputationPart part = parts.get(number);
        // A lane must make the same commit on any node. A correction is taken once, and should mend what older rules
        // made.
        int clusterVersion =
                isCorrection() ? ClusterVersion.NEWEST : reader.routing().clusterVersion();
        if (wereParked) {
            part.compute(events, clusterVersion, events.time().getEpochSecond(), number, count, spill);
            return;
        }
        part.numberBy(events.seriesNames());
        part.compute(events, clusterVersion, reader.timeS(), number, count, spill);
    }

    /** Only the little log of a backfill has events before its first tick. */
    private boolean isCorrection() {
        return task.audit() != null || reader.timeS() == 0;
    }

    @Override
    public void backfilled(long serial, BlockReader event) {
        Task.Scope audit = task.audit();
        if (audit != null && serial <= audit.backfilled().newest()) {
            audit.backfilled().recordedOf(serial, event).forEach(range -> process(range.of(event), true));
        }
    }

    private BucketSet share(Window window) {
        Task.Scope audit = task.audit();
        if (audit != null) {
            return audit.holds(window) ? audit.buckets() : BucketSet.NONE;
        }
        if (task.lane().role() == Lane.Role.SHADOW
                && reader.timeS() >= reader.routing().at(window.startS()).shadowUntilS(window, settings)) {
            return BucketSet.NONE;
        }
        BucketSet share = reader.routing().share(task.lane(), window.startS(), settings);
        return task.buckets().equals(BucketSet.ALL) ? share : share.intersection(task.buckets());
    }

    @Override
    public void tick(long fromS, long toS, boolean flush) {
        // A replay from the archive parks nothing, so it can have rows of a window that has yet to open.
        long lastDueS = flush ? toS : toS - settings.graceS() - settings.smallestS();
        CommitWriter commit = toS > task.cursorS() && !unwanted.getAsBoolean()
                ? new CommitWriter(task, build, fromS, toS, chunkBytes, out)
                : null;
        for (ComputationPart part : parts) {
            part.drain(lastDueS, commit);
        }
        if (commit != null) {
            commit.finish();
        }
        if (flush) {
            parts.forEach(ComputationPart::renewAllowance);
            floods.reset();
        }
    }
}

package dev.switchyard.core.worker;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.LogReader;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job over one partition's log and makes a commit at every tick. An event's rows are in the first commit after
 * it is due at which its smallest window is closed or everything is flushed. If the job throws, the computation is
 * over: no event is ever skipped.
 */
public final class Computation implements LogReader.Listener {
    public static final int CHUNK_BYTES = 512 * 1024;

    /** One smallest window's rows since they were last committed. */
    private static final class Open {
        final long startS;
        final long startNanos;
        final long endNanos;
        final BucketSet share;

        final boolean none;
        final Tally tally = new Tally();

        Open(Window window, BucketSet share) {
            startS = window.startS();
            startNanos = EventFormat.nanos(startS, 0);
            endNanos = EventFormat.nanos(window.endS(), 0);
            this.share = share;

            none = share.isEmpty();
        }

        boolean holds(long timeNanos) {
            return timeNanos >= startNanos && timeNanos < endNanos;
        }
    }

    private final Settings settings;
    private final Task task;
    private final Job job;
    private final String build;
    private final int chunkBytes;
    private final Consumer<Commit> out;
    private final LogReader reader;
    private final TreeMap<Long, Open> windows = new TreeMap<>();
    /** Spares late events a walk through the tree. */
    private final @Nullable Open[] recent = new Open[32];

    private final int[] chosen = new int[BlockReader.MAX_STRETCH];
    private final int[] chosenSeries = new int[BlockReader.MAX_STRETCH];
    private final RowAllowance allowance = new RowAllowance();
    private @Nullable BlockReader current;

    public Computation(
            Settings settings,
            Task task,
            Checkpoint from,
            Job job,
            String build,
            int chunkBytes,
            Consumer<Commit> out) {
        if (from.timeS() > task.cursorS()) {
            throw new IllegalArgumentException("a checkpoint at " + from.timeS() + " is past " + task.cursorS());
        }
        this.settings = settings;
        this.task = task;
        this.job = job;
        this.build = build;
        this.chunkBytes = chunkBytes;
        this.out = out;
        reader = new LogReader(settings, from);
    }

    /** Takes the next entry after the checkpoint. */
    public void apply(long index, Bytes entry) {
        reader.read(index, PartitionEntry.decode(entry), this);
    }

    /** The event that the job is processing, or threw on. */
    public @Nullable BlockReader current() {
        return current;
    }

    @Override
    public void events(BlockReader event, boolean wereParked) {
        int found = event.nextStretch();
        if (found == 0) {
            return;
        }
        // Cells by number pay off only in the window that gets nearly all events, and in the one before until it
        // closes.
        if (!wereParked) {
            for (long timeS :
                    new long[] {reader.timeS(), reader.timeS() - Math.min(settings.graceS(), settings.smallestS())}) {
                Open busy = open(timeS);
                if (!busy.none) {
                    busy.tally.numberBy(event.seriesNames());
                }
            }
        }
        Open usual = wereParked ? windowOf(event) : open(reader.timeS());
        long[] share = usual.share.words();
        EventView view = new EventView(event);
        MeterSink meters = new MeterSink(event, usual.tally, allowance);
        for (; found > 0; found = event.nextStretch()) {
            int count = choose(event, found, usual, share);
            usual.tally.prefetch(chosenSeries, count);
            allowance.earn(count);
            current = event;
            processChosen(event, count, usual, view, meters);
            current = null;
        }
    }

    @Override
    public void backfilled(long serial, BlockReader event) {
        Task.Scope audit = task.audit();
        if (audit != null && serial <= audit.backfilledThrough()) {
            events(event, true);
        }
    }

    /** Passes over the usual window's events that are another lane's, with no branch: in a ramp it would be a coin toss. */
    private int choose(BlockReader event, int found, Open usual, long[] share) {
        char[] buckets = event.seriesNames().buckets();
        int count = 0;
        for (int i = 0; i < found; i++) {
            event.moveTo(i);
            int bucket = buckets[event.series()];
            chosen[count] = i;
            chosenSeries[count] = event.series();
            count += usual.holds(event.timeNanos()) ? (int) (share[bucket >>> 6] >>> bucket) & 1 : 1;
        }
        return count;
    }

    private void processChosen(BlockReader event, int count, Open usual, EventView view, MeterSink meters) {
        char[] buckets = event.seriesNames().buckets();
        Open other = usual;
        for (int i = 0; i < count; i++) {
            event.moveTo(chosen[i]);
            if (usual.holds(event.timeNanos())) {
                meters.addTo(usual.tally);
            } else {
                other = other.holds(event.timeNanos()) ? other : windowOf(event);
                if (!other.share.contains(buckets[event.series()])) {
                    continue;
                }
                meters.addTo(other.tally);
            }
            job.process(view, meters);
            meters.endEvent();
        }
    }

    private Open windowOf(BlockReader event) {
        return open(Math.floorDiv(event.timeNanos(), EventFormat.NANOS_PER_SECOND));
    }

    private Open open(long timeS) {
        Window window = Window.containing(settings.smallestS(), timeS);
        int slot = (int) (window.startS() / window.sizeS()) & (recent.length - 1);
        Open open = recent[slot];
        if (open == null || open.startS != window.startS()) {
            open = windows.computeIfAbsent(window.startS(), startS -> new Open(window, share(window)));
            recent[slot] = open;
        }
        return open;
    }

    private BucketSet share(Window window) {
        Task.Scope audit = task.audit();
        if (audit != null) {
            return audit.holds(window) ? audit.buckets() : BucketSet.NONE;
        }
        if (task.lane().role() == Lane.Role.SHADOW && reader.timeS() >= settings.closesAtS(window)) {
            return BucketSet.NONE; // Shadows are compared as of the close.
        }
        return reader.routing().share(task.lane(), window.startS(), settings);
    }

    @Override
    public void tick(long fromS, long toS, boolean flush) {
        Map<Long, Open> due = flush ? windows : windows.headMap(toS - settings.graceS() - settings.smallestS(), true);
        if (toS > task.cursorS()) {
            CommitWriter commit = new CommitWriter(task, build, fromS, toS, chunkBytes, out);
            due.values().forEach(window -> window.tally.writeTo(commit, window.startS));
            commit.finish();
        }
        due.clear();
        if (flush) {
            allowance.reset();
        }
        Arrays.fill(recent, null);
    }
}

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
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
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

    private static final int ROWS_BETWEEN_LOOKS = 1024;

    private final Settings settings;
    private final Task task;
    private final Job job;
    private final String build;
    private final int chunkBytes;
    private final Consumer<Commit> out;
    private final LogReader reader;
    private final TreeMap<Long, OpenWindow> windows = new TreeMap<>();
    /** Spares late events a walk through the tree. */
    private final @Nullable OpenWindow[] recent = new OpenWindow[32];

    private final Selection chosen = new Selection(this::open);
    private final RowAllowance allowance = new RowAllowance();
    private @Nullable BlockReader current;
    private @Nullable Spill spill;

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

    /** Without this, all rows stay in memory. With it, {@link #close} must be called. */
    public void spillTo(Spill room) {
        spill = room;
    }

    public void close() {
        tallies().forEach(Tally::deleteFiles);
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
                OpenWindow busy = open(timeS);
                if (!busy.share.isEmpty()) {
                    busy.tally.numberBy(event.seriesNames());
                }
            }
        }
        OpenWindow usual = open(wereParked ? event.time().getEpochSecond() : reader.timeS());
        EventView view = new EventView(event);
        MeterSink meters = new MeterSink(event, usual.tally, allowance);
        for (; found > 0; found = event.nextStretch()) {
            chosen.choose(event, found, usual);
            chosen.prefetch(event.seriesNames(), view.readsNames() || meters.readsNames());
            allowance.earn(chosen.count());
            current = event;
            processChosen(event, view, meters);
            current = null;
            if (spill != null && allowance.hasGrownBy(ROWS_BETWEEN_LOOKS)) {
                keepWithin(spill);
            }
        }
    }

    private void keepWithin(Spill room) {
        long limitBytes = room.limitBytes().getAsLong();
        while (tallies().mapToLong(Tally::memoryBytes).sum() > limitBytes) {
            tallies()
                    .max(Comparator.comparingLong(Tally::memoryBytes))
                    .orElseThrow()
                    .spill(room.files().get());
        }
    }

    private Stream<Tally> tallies() {
        return windows.values().stream().map(window -> window.tally);
    }

    @Override
    public void backfilled(long serial, BlockReader event) {
        Task.Scope audit = task.audit();
        if (audit != null && serial <= audit.backfilledThrough()) {
            events(event, true);
        }
    }

    private void processChosen(BlockReader event, EventView view, MeterSink meters) {
        for (int i = 0; i < chosen.count(); i++) {
            event.moveTo(chosen.event(i));
            meters.addTo(chosen.tally(i));
            job.process(view, meters);
            meters.endEvent();
        }
    }

    private OpenWindow open(long timeS) {
        Window window = Window.containing(settings.smallestS(), timeS);
        int slot = (int) (window.startS() / window.sizeS()) & (recent.length - 1);
        OpenWindow open = recent[slot];
        if (open == null || open.startS != window.startS()) {
            open = windows.computeIfAbsent(
                    window.startS(), startS -> new OpenWindow(window, share(window), new Tally(allowance)));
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
        Map<Long, OpenWindow> due =
                flush ? windows : windows.headMap(toS - settings.graceS() - settings.smallestS(), true);
        if (toS > task.cursorS()) {
            CommitWriter commit = new CommitWriter(task, build, fromS, toS, chunkBytes, out);
            due.values().forEach(window -> window.tally.writeTo(commit, window.startS));
            commit.finish();
        }
        due.values().forEach(window -> window.tally.deleteFiles());
        due.clear();
        if (flush) {
            allowance.reset();
        }
        Arrays.fill(recent, null);
        chosen.forgetTallies();
    }
}

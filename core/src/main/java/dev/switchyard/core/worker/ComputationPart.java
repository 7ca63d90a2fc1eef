package dev.switchyard.core.worker;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Dictionary;
import dev.switchyard.core.block.Names;
import dev.switchyard.core.rows.RowFloods;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Window;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One instance of a job, and the rows that it has made since they were last committed. One thread at a time uses it. */
final class ComputationPart {
    private static final int ROWS_BETWEEN_LOOKS = 1024;
    private static final int STRETCHES_BETWEEN_LOOKS = 32;
    /** A slow job can take minutes over one entry. */
    private static final int EVENTS_BETWEEN_LOOKS = 32;

    private final long windowSizeS;
    private final Job job;
    private final Function<Window, BucketSet> shares;
    private final TreeMap<Long, OpenWindow> windows = new TreeMap<>();
    /** Spares late events a walk through the tree. */
    private final @Nullable OpenWindow[] recent = new OpenWindow[32];

    private final Selection chosen;
    private final RowAllowance allowance;
    private final BooleanSupplier unwanted;
    private @Nullable BlockReader current;
    private Names numbering = Dictionary.empty().series();
    private int stretches;

    ComputationPart(
            long windowSizeS,
            Job job,
            Function<Window, BucketSet> shares,
            @Nullable String tenant,
            RowFloods floods,
            BooleanSupplier unwanted) {
        chosen = new Selection(this::open, tenant);
        this.unwanted = unwanted;
        allowance = new RowAllowance(floods);
        this.windowSizeS = windowSizeS;
        this.job = job;
        this.shares = shares;
    }

    @Nullable
    BlockReader current() {
        return current;
    }

    /** The log's own names, by whose numbers series are counted. A parked block has others. */
    void numberBy(Names series) {
        if (!series.equals(numbering)) {
            numbering = series;
            windows.values().forEach(window -> window.tally.numberBy(series));
        }
    }

    /**
     * Computes one of each so many events of a block that has not been begun.
     *
     * @param usualS a time in the window that most of them have
     */
    void compute(BlockReader event, int clusterVersion, long usualS, int part, int parts, @Nullable Spill spill) {
        OpenWindow usual = open(usualS);
        EventView view = new EventView(event, clusterVersion);
        MeterSink meters = new MeterSink(event, usual.tally, allowance);
        for (int found = event.nextStretch(); found > 0; found = event.nextStretch()) {
            chosen.choose(event, part, parts, found, usual);
            // A job must not be refused because a ramp, a restatement or its threads have cut the log's events up.
            allowance.earn(found);
            if (job instanceof StockJob stock && stock.addsAsSent()) {
                chosen.addAsSent(event);
            } else {
                processChosen(event, view, meters);
            }
            if (spill != null
                    && (allowance.hasGrownBy(ROWS_BETWEEN_LOOKS) || ++stretches % STRETCHES_BETWEEN_LOOKS == 0)) {
                keepWithin(spill);
            }
        }
    }

    private void keepWithin(Spill room) {
        long limitBytes = room.limitBytes().getAsLong();
        while (memoryBytes() > limitBytes) {
            tallies()
                    .max(Comparator.comparingLong(Tally::memoryBytes))
                    .orElseThrow()
                    .spill(room.files().get());
        }
    }

    long memoryBytes() {
        return tallies().mapToLong(Tally::memoryBytes).sum();
    }

    private Stream<Tally> tallies() {
        return windows.values().stream().map(window -> window.tally);
    }

    private void processChosen(BlockReader event, EventView view, MeterSink meters) {
        boolean readsNames = view.readsNames() || meters.readsNames();
        if (readsNames || view.readsMeters()) {
            chosen.prefetch(event, readsNames, view.readsMeters());
        }
        char[] buckets = event.seriesNames().buckets();
        current = event;
        for (int i = 0; i < chosen.count() && (i % EVENTS_BETWEEN_LOOKS != 0 || !unwanted.getAsBoolean()); i++) {
            event.moveTo(chosen.event(i));
            Tally tally = chosen.tally(i);
            tally.events.add(buckets[event.series()]);
            meters.addTo(tally);
            job.process(view, meters);
            meters.endEvent();
        }
        current = null;
    }

    private OpenWindow open(long timeS) {
        long number = Math.floorDiv(timeS, windowSizeS);
        int slot = (int) number & (recent.length - 1);
        OpenWindow open = recent[slot];
        if (open == null || open.startS != number * windowSizeS) {
            open = windows.computeIfAbsent(number * windowSizeS, this::newWindow);
            recent[slot] = open;
        }
        return open;
    }

    private OpenWindow newWindow(long startS) {
        Window window = new Window(windowSizeS, startS);
        return new OpenWindow(window, shares.apply(window), new Tally(allowance, numbering));
    }

    /** Gives up the rows of the windows that start no later than this. With no commit, they are dropped. */
    void drain(long lastStartS, @Nullable CommitWriter commit) {
        Map<Long, OpenWindow> due = windows.headMap(lastStartS, true);
        if (commit != null) {
            due.values().forEach(window -> window.tally.writeTo(commit, window.startS));
        }
        due.values().forEach(window -> window.tally.deleteFiles());
        due.clear();
        Arrays.fill(recent, null);
        chosen.forgetTallies();
    }

    void renewAllowance() {
        allowance.reset();
    }
}

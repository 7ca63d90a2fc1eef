package dev.switchyard.core.archive;

import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a log for a worker out of segments, for a task with a {@link Task.Scope}. Rows merge in any order, so a segment's events
 * all come before its ticks. Only backfills need their log times, which number them.
 */
public final class ArchiveReplay {
    private final SegmentScan scan;
    private final Checkpoint start;
    private final long asOfS;
    private final Deque<LogEntry> made = new ArrayDeque<>();
    private long index;
    private long timeS;

    /**
     * @param firstS the scan has everything that was logged from then on
     * @param asOfS events count that were logged before it, and the log ends with this tick
     */
    public ArchiveReplay(SegmentScan scan, Routing routing, long firstS, long asOfS) {
        this.scan = scan;
        this.asOfS = asOfS;
        timeS = firstS;
        start = new Checkpoint(0, 0, 0, firstS, 0, routing, List.of());
    }

    public Checkpoint start() {
        return start;
    }

    public long timeS() {
        return timeS;
    }

    /** The largest number until all entries have been read. */
    public long lastIndex() {
        return made.isEmpty() && timeS >= asOfS ? index : Long.MAX_VALUE;
    }

    /** The next entries; none at the end. */
    public List<LogEntry> read(int maxBytes) {
        while (made.isEmpty() && timeS < asOfS) {
            Segment segment = scan.next();
            if (segment != null) {
                add(segment);
            }
            tick(segment == null ? asOfS : Math.min(asOfS, segment.header().throughS()));
        }
        List<LogEntry> entries = new ArrayList<>();
        for (long bytes = 0; bytes < maxBytes && !made.isEmpty(); ) {
            bytes += made.element().bytes().length();
            entries.add(made.remove());
        }
        return entries;
    }

    private void add(Segment segment) {
        // A slice's blocks are in order of time, so one that is left out defines no name that another needs.
        segment.blocks().stream()
                .filter(block -> block.timeS() < asOfS)
                .forEach(block -> add(null, block.item(), Backfill.NONE));
        for (Segment.Logged<EventBlock> block : segment.backfilled()) {
            if (block.timeS() >= timeS && block.timeS() < asOfS) {
                tick(block.timeS());
                add(null, EventBlock.EMPTY, new Backfill(0, Long.MIN_VALUE, block.item()));
            }
        }
    }

    private void tick(long tickS) {
        if (tickS > timeS) {
            add(
                    new Advance(timeS, start.routing().newestNumber(), List.of(), new long[] {tickS}),
                    EventBlock.EMPTY,
                    Backfill.NONE);
            timeS = tickS;
        }
    }

    private void add(@Nullable Advance advance, EventBlock events, Backfill backfill) {
        Bytes entry = new PartitionEntry.Batch(0, index, 0, 0, advance, List.of(), events, backfill).encode();
        made.add(new LogEntry(++index, entry));
    }
}

package dev.switchyard.core.archive;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.BlockSplitter;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.Arrival;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers the sections of one {@link Segment}. */
final class SegmentWriter {
    private static final int MAX_SLICES = 128;
    /** Each slice repeats some names and keys, so a quiet log has fewer. */
    private static final int LEAST_EVENTS_A_SLICE = 64;
    /** Until their blocks are taken, events take several times their room. */
    private static final int MAX_LOOSE_EVENTS = 64 * 1024;

    private final BlockSplitter splitter;
    private final List<Encoder> sections;
    private @Nullable BackfillSpan backfilled;
    private long loggedS;
    private int looseEvents;
    private long events;

    SegmentWriter(IdentityKey key, long expectedEvents) {
        int slices =
                Integer.highestOneBit((int) Math.max(1, Math.min(MAX_SLICES, expectedEvents / LEAST_EVENTS_A_SLICE)));
        splitter = new BlockSplitter(key, slices);
        sections = Stream.generate(Encoder::new)
                .limit((long) Segment.FIRST_SLICE + slices)
                .toList();
    }

    void add(long timeS, BlockReader accepted) {
        if (timeS != loggedS || looseEvents >= MAX_LOOSE_EVENTS) {
            takeBlocks();
        }
        loggedS = timeS;
        looseEvents += accepted.count();
        events += accepted.count();
        splitter.add(accepted);
    }

    void addBackfilled(long timeS, EventBlock block) {
        block.write(sections.get(Segment.BACKFILLS).putVarint(timeS));
        LongSummaryStatistics timesS = new LongSummaryStatistics();
        for (BlockReader event = BlockReader.alone(block); event.next(); ) {
            timesS.accept(event.time().getEpochSecond());
        }
        BackfillSpan span = new BackfillSpan(timeS, timeS, timesS.getMin(), timesS.getMax());
        backfilled = backfilled == null ? span : backfilled.join(span);
    }

    void add(long timeS, Arrival arrival) {
        arrival.write(sections.get(Segment.ARRIVALS).putVarint(timeS));
    }

    private void takeBlocks() {
        splitter.take((block, slice) ->
                block.write(sections.get(Segment.FIRST_SLICE + slice).putVarint(loggedS)));
        looseEvents = 0;
    }

    long events() {
        return events;
    }

    List<BackfillSpan> backfillsAfter(List<BackfillSpan> earlier) {
        return backfilled == null ? earlier : BackfillSpan.append(earlier, backfilled);
    }

    List<Bytes> finish() {
        takeBlocks();
        return sections.stream().map(Encoder::bytes).toList();
    }
}

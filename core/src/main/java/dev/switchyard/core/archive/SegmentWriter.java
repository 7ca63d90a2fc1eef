package dev.switchyard.core.archive;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.BlockSplitter;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.Arrival;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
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

    private final IdentityKey key;
    private final List<Encoder> sections = new ArrayList<>(List.of(new Encoder(), new Encoder()));
    /** The first events wait until it is known how many slices they are worth. */
    private final List<Segment.Logged<BlockReader>> waiting = new ArrayList<>();

    private @Nullable BlockSplitter splitter;
    private @Nullable BackfillSpan backfilled;
    private long loggedS;
    private int looseEvents;
    private long events;

    SegmentWriter(IdentityKey key) {
        this.key = key;
    }

    void add(long timeS, BlockReader accepted) {
        if (accepted.count() > 0) {
            events += accepted.count();
            waiting.add(new Segment.Logged<>(timeS, accepted));
        }
        if (events >= MAX_SLICES * LEAST_EVENTS_A_SLICE) {
            deal();
        }
    }

    private BlockSplitter deal() {
        BlockSplitter dealer = splitter;
        if (dealer == null) {
            int slices = Integer.highestOneBit((int) Math.max(1, Math.min(MAX_SLICES, events / LEAST_EVENTS_A_SLICE)));
            dealer = new BlockSplitter(key, slices);
            Stream.generate(Encoder::new).limit(slices).forEach(sections::add);
        }
        splitter = dealer;
        for (Segment.Logged<BlockReader> block : waiting) {
            if (block.timeS() != loggedS || looseEvents >= MAX_LOOSE_EVENTS) {
                takeBlocks(dealer);
            }
            loggedS = block.timeS();
            looseEvents += block.item().count();
            dealer.add(block.item());
        }
        waiting.clear();
        return dealer;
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

    private void takeBlocks(BlockSplitter dealer) {
        dealer.take((block, slice) ->
                block.write(sections.get(Segment.FIRST_SLICE + slice).putVarint(loggedS)));
        looseEvents = 0;
    }

    List<BackfillSpan> backfillsAfter(List<BackfillSpan> earlier) {
        return backfilled == null ? earlier : BackfillSpan.append(earlier, backfilled);
    }

    List<Bytes> finish() {
        takeBlocks(deal());
        return sections.stream().map(Encoder::bytes).toList();
    }
}

package dev.switchyard.core.archive;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Dictionary;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.partition.Arrival;
import dev.switchyard.core.partition.LoggedEvents;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Some seconds of one log, or the sections of that which a reader wants. Each section is a row of items, each after its log time.
 *
 * @param backfills blocks as they were logged, since the ledger's cursor names places in them
 * @param arrivals the identities that a restore brought
 * @param slices all other events, by ranges of buckets. Each is a run of blocks that share their numbering.
 */
public record Segment(SegmentHeader header, Bytes backfills, Bytes arrivals, List<Bytes> slices) {
    static final int BACKFILLS = 0;
    static final int ARRIVALS = 1;
    static final int FIRST_SLICE = 2;

    public record Logged<T>(long timeS, T item) {}

    public List<Logged<EventBlock>> backfilled() {
        return items(backfills, EventBlock::read);
    }

    public List<Logged<Arrival>> arrived() {
        return items(arrivals, Arrival::read);
    }

    /** Slice by slice, so in no order of time. */
    List<Logged<EventBlock>> blocks() {
        return slices.stream()
                .flatMap(slice -> items(slice, EventBlock::read).stream())
                .toList();
    }

    /** In the order of log time. */
    public void forEach(LoggedEvents listener) {
        List<Logged<Runnable>> calls = new ArrayList<>();
        Dictionary names = Dictionary.empty();
        for (Logged<EventBlock> block : blocks()) {
            names = names.with(block.item);
            BlockReader events = new BlockReader(block.item, names);
            calls.add(new Logged<>(block.timeS, () -> listener.events(block.timeS, false, events)));
        }
        for (Logged<EventBlock> block : backfilled()) {
            calls.add(
                    new Logged<>(block.timeS, () -> listener.events(block.timeS, true, BlockReader.alone(block.item))));
        }
        calls.sort(Comparator.comparingLong(Logged::timeS));
        calls.forEach(call -> call.item.run());
    }

    /** Without what was logged at that time or later. Each section is in order of time, so no block loses a name that it needs. */
    Segment before(long timeS) {
        if (header.throughS() < timeS) {
            return this;
        }
        return new Segment(
                header.endingAt(timeS),
                before(timeS, backfills, EventBlock::read),
                before(timeS, arrivals, Arrival::read),
                slices.stream()
                        .map(slice -> before(timeS, slice, EventBlock::read))
                        .toList());
    }

    private static Bytes before(long timeS, Bytes section, Consumer<Decoder> reader) {
        int length = 0;
        for (Decoder in = new Decoder(section); in.hasMore() && in.getVarint() < timeS; ) {
            reader.accept(in);
            length = in.position() - section.offset();
        }
        return new Bytes(section.array(), section.offset(), length);
    }

    long bytes() {
        return slices.stream().mapToLong(Bytes::length).sum() + backfills.length() + arrivals.length();
    }

    private static <T> List<Logged<T>> items(Bytes section, Function<Decoder, T> reader) {
        List<Logged<T>> items = new ArrayList<>();
        for (Decoder in = new Decoder(section); in.hasMore(); ) {
            items.add(new Logged<>(in.getVarint(), reader.apply(in)));
        }
        return items;
    }
}

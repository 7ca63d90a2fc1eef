package dev.switchyard.core.block;

import dev.switchyard.protocol.Partitioner;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Deals events by their buckets into runs of blocks. Each run keeps its events' order, and can be read without the others. It copies
 * columns and pieces, and makes no text.
 */
public final class BlockSplitter {
    private final IdentityKey key;
    private final @Nullable Part[] parts;
    /** The places of one block's events, part after part. */
    private int[] dealt = {};

    /**
     * @param key names are known by their hashes, so senders must not know it
     * @param parts a power of two
     */
    public BlockSplitter(IdentityKey key, int parts) {
        this.key = key;
        this.parts = new Part[parts];
    }

    /** By a bucket's high bits, since its low ones choose its log. */
    public static int partOf(int bucket, int parts) {
        return bucket * parts / Partitioner.BUCKETS;
    }

    /** Takes a whole block that has not been begun. One part gets all its events at once, so that its tables stay in the cache. */
    public void add(BlockReader events) {
        char[] buckets = events.seriesNames().buckets();
        int[] ends = new int[parts.length + 1];
        for (int event = 0; event < events.count(); event++) {
            events.moveTo(event);
            ends[partOf(buckets[events.series()], parts.length) + 1]++;
        }
        for (int part = 1; part < parts.length; part++) {
            ends[part] += ends[part - 1];
        }
        dealt = dealt.length < events.count() ? new int[2 * events.count()] : dealt;
        for (int event = 0; event < events.count(); event++) {
            events.moveTo(event);
            dealt[ends[partOf(buckets[events.series()], parts.length)]++] = event;
        }
        for (int part = 0, from = 0; part < parts.length; from = ends[part++]) {
            if (from < ends[part]) {
                Part own = Objects.requireNonNullElseGet(parts[part], Part::new);
                parts[part] = own;
                own.add(events, from, ends[part]);
            }
        }
    }

    /** Ends the block of each part that has events. It is valid only during the call. */
    public void take(ObjIntConsumer<EventBlock> blocks) {
        for (int part = 0; part < parts.length; part++) {
            Part own = parts[part];
            if (own != null && own.columns.bytes() > 0) {
                blocks.accept(own.take(), part);
                parts[part] = own.series.isNearlyFull() || own.sources.isNearlyFull() ? null : own;
            }
        }
    }

    private final class Part {
        final Numbering series = new Numbering();
        final Numbering sources = new Numbering();
        final Numbering pieces = new Numbering();
        final ColumnWriter columns = new ColumnWriter();
        private boolean fresh = true;

        void add(BlockReader events, int from, int until) {
            Dictionary names = events.names();
            IntUnaryOperator ownSeries = renumbered(names.series(), key.series, series);
            IntUnaryOperator ownSource = renumbered(names.sources(), key.source, sources);
            IntUnaryOperator ownPiece = renumbered(names.pieces().definitions, key.source, pieces);
            for (int i = from; i < until; i++) {
                events.moveTo(dealt[i]);
                columns.addNames(ownSeries.applyAsInt(events.series()), ownSource.applyAsInt(events.sourceNumber()));
            }
            for (int i = from; i < until; i++) {
                events.moveTo(dealt[i]);
                events.copyAllButNames(columns, ownPiece);
            }
        }

        EventBlock take() {
            EventBlock block = new EventBlock(
                    fresh, series.takeDefined(), sources.takeDefined(), pieces.takeDefined(), columns.take(), null);
            fresh = false;
            return block;
        }
    }

    private static IntUnaryOperator renumbered(Names names, IdentityKey.Pair key, Numbering own) {
        long[] hashes = names.hashes(key);
        return number -> {
            long high = hashes[2 * number];
            long low = hashes[2 * number + 1];
            int found = own.find(high, low);
            return found != Numbering.ABSENT
                    ? found
                    : own.define(high, low, names.array(), names.offset(number), names.length(number), 0);
        };
    }
}

package dev.switchyard.core.block;

import dev.switchyard.protocol.Partitioner;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Deals events by their buckets into runs of blocks. Each run keeps its events' order, and can be read without the others. It copies
 * columns and pieces, and makes no text.
 */
public final class BlockSplitter {
    private final IdentityKey key;
    private final @Nullable BlockBuilder[] parts;
    private final EventColumns block = new EventColumns();

    /** Until it is given a block of the newest format, which shows that the cluster has reached that. */
    private boolean older = true;

    /** The places of one block's events, part after part. */
    private int[] dealt = {};

    /**
     * @param key names are known by their hashes, so senders must not know it
     * @param parts a power of two
     */
    public BlockSplitter(IdentityKey key, int parts) {
        this.key = key;
        this.parts = new BlockBuilder[parts];
    }

    /** By a bucket's high bits, since its low ones choose its log. */
    public static int partOf(int bucket, int parts) {
        return bucket * parts / Partitioner.BUCKETS;
    }

    /** Takes a whole block that has not been begun. One part gets all its events at once, so that its tables stay in the cache. */
    public void add(BlockReader events) {
        older &= events.isOlder() || events.size() == 0;
        block.read(events);
        char[] buckets = events.seriesNames().buckets();
        int[] ends = new int[parts.length + 1];
        for (int event = 0; event < block.count; event++) {
            ends[partOf(buckets[block.series[event]], parts.length) + 1]++;
        }
        for (int part = 1; part < parts.length; part++) {
            ends[part] += ends[part - 1];
        }
        dealt = dealt.length < block.count ? new int[2 * block.count] : dealt;
        for (int event = 0; event < block.count; event++) {
            dealt[ends[partOf(buckets[block.series[event]], parts.length)]++] = event;
        }
        for (int part = 0, from = 0; part < parts.length; from = ends[part++]) {
            if (from < ends[part]) {
                BlockBuilder own = Objects.requireNonNullElseGet(parts[part], BlockBuilder::new);
                parts[part] = own;
                Renumbering.OfBlock numbers = own.renumbering(events.names(), piece -> piece, key);
                for (int i = from; i < ends[part]; i++) {
                    own.columns.add(block, dealt[i], 1, numbers);
                }
            }
        }
    }

    /** Ends the block of each part that has events. It is valid only during the call. */
    public void take(ObjIntConsumer<EventBlock> blocks) {
        for (int part = 0; part < parts.length; part++) {
            BlockBuilder own = parts[part];
            if (own != null && own.columns.count > 0) {
                blocks.accept(own.take(false, older), part);
            }
        }
    }
}

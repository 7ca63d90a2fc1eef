package dev.switchyard.core.partition;

import dev.switchyard.core.block.EventBlock;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/**
 * The part of a batch that concerns adjustments. Most batches have none.
 *
 * @param recordedThrough the ledger has the adjustments of every entry up to this {@linkplain #serial serial}; 0 for no news
 * @param earliestS no event of it has an earlier time
 * @param events too late for their windows, and in no total; the block stands alone
 */
public record Backfill(long recordedThrough, long earliestS, EventBlock events) {
    private static final int COUNT_BITS = 28;

    public static final Backfill NONE = new Backfill(0, Long.MAX_VALUE, EventBlock.EMPTY);

    /**
     * Names an entry that has backfilled events, and orders it among the others of its log. Unlike an index, it never
     * comes again if an operator has to go on from an older copy of the log.
     *
     * @param timeS the log time before the entry
     * @param count of such entries at that time, this one included
     */
    public static long serial(long timeS, int count) {
        return timeS << COUNT_BITS | count;
    }

    public static long timeOfSerialS(long serial) {
        return serial >> COUNT_BITS;
    }

    boolean hasEvents() {
        return !events.events().isEmpty();
    }

    boolean isEmpty() {
        return recordedThrough == 0 && !hasEvents();
    }

    void write(Encoder out) {
        events.write(out.putVarint(recordedThrough).putSigned(earliestS));
    }

    static Backfill read(Decoder in) {
        return new Backfill(in.getVarint(), in.getSigned(), EventBlock.read(in));
    }
}

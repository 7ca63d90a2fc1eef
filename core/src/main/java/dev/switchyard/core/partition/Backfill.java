package dev.switchyard.core.partition;

import dev.switchyard.core.block.EventBlock;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/**
 * The part of a batch that concerns adjustments. Most batches have none.
 *
 * @param recordedThrough the ledger has the adjustments of every entry up to this index; 0 for no news
 * @param earliestS no event of it has an earlier time
 * @param events too late for their windows, and in no total; the block stands alone
 */
public record Backfill(long recordedThrough, long earliestS, EventBlock events) {
    public static final Backfill NONE = new Backfill(0, Long.MAX_VALUE, EventBlock.EMPTY);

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

package dev.switchyard.core.adjustment;

import dev.switchyard.core.block.EventRange;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/**
 * Which of a log's backfilled events are adjustments.
 *
 * @param serial of the last entry whose events all are; 0 if there is none
 * @param begun the serial of the entry after it, if only some of its events are; otherwise 0
 * @param events how many of that entry's are, from its first on
 */
public record BackfillCursor(long serial, long begun, int events) {
    public static final BackfillCursor START = new BackfillCursor(0, 0, 0);

    /** Where the next step must begin, in the oldest entry that is not wholly recorded. */
    public int firstEventOf(long entry) {
        return entry == begun ? events : 0;
    }

    /** Those of an entry's events that are adjustments. */
    public EventRange recordedOf(long entry) {
        return entry <= serial ? EventRange.ALL : new EventRange(0, firstEventOf(entry));
    }

    /** The last entry with any such event. */
    public long newest() {
        return Math.max(serial, begun);
    }

    BackfillCursor after(AdjustmentSlice.Basis step) {
        return step.events().isOpen()
                ? new BackfillCursor(step.through(), 0, 0)
                : new BackfillCursor(serial, step.from(), step.events().until());
    }

    public Encoder write(Encoder out) {
        return out.putVarint(serial).putVarint(begun).putVarint(events);
    }

    /** Releases up to 0.3 stored the serial alone. */
    static BackfillCursor decode(Bytes stored) {
        if (stored.isEmpty()) {
            return START;
        }
        Decoder in = new Decoder(stored);
        long serial = in.getVarint();
        return in.hasMore()
                ? new BackfillCursor(serial, in.getVarint(), in.getInt())
                : new BackfillCursor(serial, 0, 0);
    }

    public static BackfillCursor read(Decoder in) {
        return new BackfillCursor(in.getVarint(), in.getVarint(), in.getInt());
    }
}

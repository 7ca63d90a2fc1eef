package dev.switchyard.core.partition;

import dev.switchyard.core.block.EventBlock;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/** Accepted events from fast clocks, which wait for the tick that opens their smallest window. The block stands alone. */
public record Parked(long opensAtS, EventBlock events) {
    /** About what the objects around its bytes take. */
    private static final int OVERHEAD_BYTES = 192;

    long bytes() {
        return (long) OVERHEAD_BYTES + events.bytes();
    }

    void write(Encoder out) {
        events.write(out.putVarint(opensAtS));
    }

    static Parked read(Decoder in) {
        return new Parked(in.getVarint(), EventBlock.read(in).copy());
    }
}

package dev.switchyard.core.block;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/** The events at some places of a block, counting from 0. */
public record EventRange(int from, int until) {
    public static final EventRange ALL = new EventRange(0, Integer.MAX_VALUE);

    /** Whether it goes on to the end of any block. */
    public boolean isOpen() {
        return until == ALL.until;
    }

    public BlockReader of(BlockReader all) {
        return from == 0 && isOpen() ? all : all.only(from, until);
    }

    public Encoder write(Encoder out) {
        return out.putVarint(from).putVarint(until);
    }

    public static EventRange read(Decoder in) {
        return new EventRange(in.getInt(), in.getInt());
    }
}

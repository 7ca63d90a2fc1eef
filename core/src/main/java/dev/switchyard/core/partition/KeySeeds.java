package dev.switchyard.core.partition;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/** What a cluster's {@link dev.switchyard.core.block.IdentityKey} is made from. */
public record KeySeeds(long high, long low) {
    void write(Encoder out) {
        out.putFixed(high).putFixed(low);
    }

    static KeySeeds read(Decoder in) {
        return new KeySeeds(in.getFixed(), in.getFixed());
    }
}

package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.time.Instant;

/**
 * A span that restating has recorded adjustments for. It does so in pieces, and a sum that is taken between two of them
 * is neither the old one nor the new.
 *
 * @param pieces how many it has begun, in all runs. While this stays the same and it is finished, none is recorded.
 */
public record RestatedSpan(long fromS, long untilS, long pieces, boolean finished) {
    /** What a reader that has to wait for one is told. */
    public static String unfinished(long fromS, long untilS) {
        return ("`restate --from %s --to %s` has begun and not finished. Wait for it, or if it has"
                        + " failed, run it again; if it cannot be finished, run it with --abandon")
                .formatted(Instant.ofEpochSecond(fromS), Instant.ofEpochSecond(untilS));
    }

    Bytes encode() {
        return new Encoder()
                .putSigned(fromS)
                .putSigned(untilS)
                .putVarint(pieces)
                .putBoolean(finished)
                .bytes();
    }

    static RestatedSpan decode(Bytes stored) {
        Decoder in = new Decoder(stored);
        return new RestatedSpan(in.getSigned(), in.getSigned(), in.getVarint(), in.getBoolean());
    }
}

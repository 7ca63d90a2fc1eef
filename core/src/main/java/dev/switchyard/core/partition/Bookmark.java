package dev.switchyard.core.partition;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/**
 * A checkpoint as one replica notes it for its own next start. It stands in for the log before it, provided that the
 * replica still has the identities of that log.
 *
 * @param lastEventsIndex no entry after this one, up to the checkpoint, has an event
 */
public record Bookmark(long lastEventsIndex, Checkpoint checkpoint) {
    private static final int FORMAT = 1;

    public Bytes encode() {
        Encoder out = new Encoder().putByte(FORMAT).putSigned(lastEventsIndex);
        return out.putRaw(checkpoint.encode()).bytes();
    }

    public static Bookmark decode(Bytes bytes) {
        Decoder in = new Decoder(bytes).expectFormat(FORMAT, "a partition bookmark");
        return new Bookmark(in.getSigned(), Checkpoint.decode(in.getRest()));
    }
}

package dev.switchyard.core.partition;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * A checkpoint as one replica notes it for its own next start. It stands in for the log before it, provided that the
 * replica still has the identities of that log.
 *
 * @param lastEventsIndex no entry after this one, up to the checkpoint, has an event
 * @param unrecorded as {@link PartitionState#unrecordedBackfills} was then
 */
public record Bookmark(long lastEventsIndex, Map<Long, Long> unrecorded, Checkpoint checkpoint) {
    private static final int FORMAT = 2;
    private static final int BEFORE_BACKFILL = 1;

    public Bytes encode() {
        Encoder out = new Encoder().putByte(FORMAT).putSigned(lastEventsIndex);
        return out.putList(
                        unrecorded.entrySet(),
                        each -> out.putVarint(each.getKey()).putVarint(each.getValue()))
                .putRaw(checkpoint.encode())
                .bytes();
    }

    private static Map<Long, Long> readUnrecorded(Decoder in) {
        Map<Long, Long> indexes = new TreeMap<>();
        for (int left = in.getInt(); left > 0; left--) {
            indexes.put(in.getVarint(), in.getVarint());
        }
        return indexes;
    }

    public static Bookmark decode(Bytes bytes) {
        boolean old = new Decoder(bytes).getByte() == BEFORE_BACKFILL;
        Decoder in = new Decoder(bytes).expectFormat(old ? BEFORE_BACKFILL : FORMAT, "a partition bookmark");
        return new Bookmark(in.getSigned(), old ? Map.of() : readUnrecorded(in), Checkpoint.decode(in.getRest()));
    }
}

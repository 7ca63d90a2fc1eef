package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.routing.IngestProtocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of one log's refused events, in the order of their keys.
 *
 * @param readTo the key to go on after; null if the log has no more
 * @param dropped how many refusals the log has not kept, for want of room or time
 */
record RefusalPage(List<Entry> entries, byte @Nullable [] readTo, long dropped) {
    static final RefusalPage EMPTY = new RefusalPage(List.of(), null, 0);

    /** @param key a {@link RefusalKeys key}, which is the same for one identity in every log */
    record Entry(byte[] key, Refusal refusal) {}

    Bytes encode() {
        Encoder out = IngestProtocol.start()
                .putBytes(readTo == null ? Bytes.EMPTY : Bytes.of(readTo))
                .putVarint(dropped);
        return out.putList(entries, entry -> entry.refusal.write(out.putBytes(Bytes.of(entry.key))))
                .bytes();
    }

    static RefusalPage decode(Bytes reply) {
        Decoder in = IngestProtocol.open(reply);
        Bytes readTo = in.getBytes();
        long dropped = in.getVarint();
        List<Entry> entries = in.getList(each -> new Entry(each.getBytes().copy(), Refusal.read(each)));
        return new RefusalPage(entries, readTo.isEmpty() ? null : readTo.copy(), dropped);
    }
}

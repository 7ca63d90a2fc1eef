package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.routing.IngestProtocol;
import java.util.ArrayList;
import java.util.List;

/**
 * Some of one node's refused events, in the order of their keys.
 *
 * @param more whether the node has others after them
 * @param dropped how many refusals the node has not kept, for want of room or time
 */
record RefusalPage(List<Entry> entries, boolean more, long dropped) {
    static final RefusalPage EMPTY = new RefusalPage(List.of(), false, 0);

    /** @param key a {@link RefusalKeys key}, which is the same for one identity on every node */
    record Entry(byte[] key, Refusal refusal) {}

    Bytes encode() {
        Encoder out = IngestProtocol.start().putBoolean(more).putVarint(dropped);
        entries.forEach(entry -> entry.refusal.write(out.putBytes(Bytes.of(entry.key))));
        return out.bytes();
    }

    static RefusalPage decode(Bytes reply) {
        Decoder in = IngestProtocol.open(reply);
        boolean more = in.getBoolean();
        long dropped = in.getVarint();
        List<Entry> entries = new ArrayList<>();
        while (in.hasMore()) {
            entries.add(new Entry(in.getBytes().copy(), Refusal.read(in)));
        }
        return new RefusalPage(entries, more, dropped);
    }
}

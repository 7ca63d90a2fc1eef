package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of one node's refused events, in the order of their keys.
 *
 * @param readTo the key to go on after; null if the node has no more
 * @param dropped how many refusals the node has not kept, for want of room or time
 * @param awaits the keepers whose lists it has yet to copy its share from
 */
record RefusalPage(List<Entry> entries, byte @Nullable [] readTo, long dropped, List<String> awaits) {
    static final RefusalPage EMPTY = new RefusalPage(List.of(), null, 0);

    RefusalPage(List<Entry> entries, byte @Nullable [] readTo, long dropped) {
        this(entries, readTo, dropped, List.of());
    }

    RefusalPage awaiting(List<String> keepers) {
        return new RefusalPage(entries, readTo, dropped, keepers);
    }

    /** @param key a {@link RefusalKeys key}, which is the same for one identity on every node */
    record Entry(byte[] key, Refusal refusal) {}

    Bytes encode() {
        Encoder out = RefusalWire.start()
                .putBytes(readTo == null ? Bytes.EMPTY : Bytes.of(readTo))
                .putVarint(dropped);
        out.putList(awaits, out::putString);
        entries.forEach(entry -> entry.refusal.write(out.putBytes(Bytes.of(entry.key))));
        return out.bytes();
    }

    static RefusalPage decode(Bytes reply) {
        Decoder in = RefusalWire.open(reply);
        Bytes readTo = in.getBytes();
        long dropped = in.getVarint();
        List<String> awaits = in.getList(Decoder::getString);
        List<Entry> entries = new ArrayList<>();
        while (in.hasMore()) {
            entries.add(new Entry(in.getBytes().copy(), Refusal.read(in)));
        }
        return new RefusalPage(entries, readTo.isEmpty() ? null : readTo.copy(), dropped, awaits);
    }
}

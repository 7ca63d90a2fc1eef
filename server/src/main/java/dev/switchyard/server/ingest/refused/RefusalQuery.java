package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.routing.IngestProtocol;

/** Asks a node for the entries whose keys start with a prefix and come after a key. It gets at least one, if any. */
record RefusalQuery(RefusalList list, byte[] prefix, byte[] after, int maxEntries, int maxBytes) {
    Bytes encode() {
        return IngestProtocol.start()
                .putString(list.name())
                .putBytes(Bytes.of(prefix))
                .putBytes(Bytes.of(after))
                .putVarint(maxEntries)
                .putVarint(maxBytes)
                .bytes();
    }

    static RefusalQuery decode(Bytes request) {
        Decoder in = IngestProtocol.open(request);
        return new RefusalQuery(
                RefusalList.valueOf(in.getString()),
                in.getBytes().copy(),
                in.getBytes().copy(),
                in.getInt(),
                in.getInt());
    }
}

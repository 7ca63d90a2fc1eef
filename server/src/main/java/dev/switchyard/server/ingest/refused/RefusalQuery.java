package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;

/**
 * Asks a node for the entries of some origins whose keys start with a prefix and come after a key.
 *
 * @param maxBytes of entries read, those of other origins included; at least one is
 */
record RefusalQuery(RefusalList list, byte[] prefix, Origins origins, byte[] after, int maxEntries, int maxBytes) {
    Bytes encode() {
        return RefusalWire.start()
                .putString(list.name())
                .putBytes(Bytes.of(prefix))
                .putString(origins.after())
                .putString(origins.last())
                .putBytes(Bytes.of(after))
                .putVarint(maxEntries)
                .putVarint(maxBytes)
                .bytes();
    }

    static RefusalQuery decode(Bytes request) {
        Decoder in = RefusalWire.open(request);
        return new RefusalQuery(
                RefusalList.valueOf(in.getString()),
                in.getBytes().copy(),
                new Origins(in.getString(), in.getString()),
                in.getBytes().copy(),
                in.getInt(),
                in.getInt());
    }
}

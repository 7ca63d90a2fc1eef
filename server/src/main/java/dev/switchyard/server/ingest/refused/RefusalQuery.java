package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a log for the entries of one tenant, or of all, that come after a key.
 *
 * @param maxBytes of records read, those that are not listed included; at least one is
 * @param logs how many are asked
 */
record RefusalQuery(
        RefusalList list, @Nullable String tenant, byte @Nullable [] after, int maxEntries, int maxBytes, int logs) {
    Encoder write(Encoder out) {
        return out.putString(list.name())
                .putList(Stream.ofNullable(tenant).toList(), out::putString)
                .putBytes(after == null ? Bytes.EMPTY : Bytes.of(after))
                .putVarint(maxEntries)
                .putVarint(maxBytes)
                .putVarint(logs);
    }

    static RefusalQuery read(Decoder in) {
        RefusalList list = RefusalList.valueOf(in.getString());
        String tenant = in.getList(Decoder::getString).stream().findAny().orElse(null);
        Bytes after = in.getBytes();
        return new RefusalQuery(
                list, tenant, after.isEmpty() ? null : after.copy(), in.getInt(), in.getInt(), in.getInt());
    }
}

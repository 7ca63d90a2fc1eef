package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;

/** Refusals on their way to one list, as the message that asks a peer to keep them. */
record RefusalBatch(RefusalList list, Bytes message) {
    /** Gathers as many as fit in so many bytes, and counts the others. */
    static final class Builder {
        private final RefusalList list;
        private final long maxBytes;
        private final Encoder message;
        int taken;
        int skipped;

        Builder(RefusalList list, long maxBytes) {
            this.list = list;
            this.maxBytes = maxBytes;
            message = RefusalWire.start().putString(list.name());
        }

        void add(Refusal refusal) {
            if (message.size() < maxBytes) {
                refusal.write(message);
                taken++;
            } else {
                skipped++;
            }
        }

        RefusalBatch build() {
            return new RefusalBatch(list, message.bytes());
        }
    }

    static RefusalBatch decode(Bytes message) {
        return new RefusalBatch(RefusalList.valueOf(RefusalWire.open(message).getString()), message);
    }

    List<Refusal> refusals() {
        Decoder in = RefusalWire.open(message);
        in.getString();
        List<Refusal> refusals = new ArrayList<>();
        while (in.hasMore()) {
            refusals.add(Refusal.read(in));
        }
        return refusals;
    }
}

package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/** How each message about refusals starts. Only nodes exchange them, so their format changes apart from the clients'. */
final class RefusalWire {
    private static final int FORMAT = 3;

    private RefusalWire() {}

    static Encoder start() {
        return new Encoder().putByte(FORMAT);
    }

    static Decoder open(Bytes message) {
        return new Decoder(message).expectFormat(FORMAT, "a message about refused events");
    }
}

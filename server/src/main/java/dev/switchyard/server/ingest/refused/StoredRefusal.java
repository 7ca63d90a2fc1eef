package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdict;

/** The values of a {@link RefusalStore}, each of which starts with its format. */
final class StoredRefusal {
    private static final int FORMAT = 3;
    /** Names no origin. */
    private static final int SECOND_FORMAT = 2;
    /** Has only a time and an event, which was too late. */
    private static final int FIRST_FORMAT = 1;

    private StoredRefusal() {}

    static Encoder start() {
        return new Encoder().putByte(FORMAT);
    }

    static Decoder open(byte[] value) {
        int format = value[0] == FIRST_FORMAT || value[0] == SECOND_FORMAT ? value[0] : FORMAT;
        return new Decoder(Bytes.of(value)).expectFormat(format, "the store of refused events");
    }

    static byte[] encode(Refusal refusal) {
        return refusal.write(start()).bytes().copy();
    }

    /** @param holder the node that has the value, which stands for the origin of one that names none */
    static Refusal decode(byte[] value, String holder) {
        Decoder in = open(value);
        return switch (value[0]) {
            // The releases that wrote it could not tell whether a late event had counted.
            case FIRST_FORMAT ->
                new Refusal(holder, in.getSigned(), Verdict.MAY_HAVE_COUNTED, "", false, firstFormatEvent(in));
            case SECOND_FORMAT -> Refusal.read(holder, in);
            default -> Refusal.read(in);
        };
    }

    /** Such an event has no head: after its time come its names, its id, its amount and its rest. */
    private static Bytes firstFormatEvent(Decoder in) {
        long timeNanos = in.getFixed();
        Bytes tenant = in.getBytes();
        Bytes meter = in.getBytes();
        Bytes source = in.getBytes();
        Bytes id = in.getBytes();
        if (id.isEmpty()) {
            int uuidAt = in.skip(EventFormat.UUID_BYTES);
            id = Bytes.utf8(EventFormat.idText(in.array(), uuidAt, EventFormat.UUID_BYTES, true));
        }
        Amount value = new Amount();
        value.read(in);
        Encoder event = new Encoder();
        EventFormat.write(event, timeNanos, tenant, meter, source, id, value, in.getBytes());
        return event.bytes();
    }
}

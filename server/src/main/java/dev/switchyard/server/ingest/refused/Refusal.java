package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.cloudevents.InvalidEvent;
import java.util.Map;

/**
 * One refused attempt, as nodes store it and pass it to each other.
 *
 * @param atS the log time then
 * @param code its verdict's, with any flag
 * @param detail empty if the verdict says it all
 * @param asText whether the event could not be decoded, and is as it was sent; otherwise it is in {@link EventFormat}
 */
record Refusal(long atS, byte code, String detail, boolean asText, Bytes event) {
    static Refusal of(long atS, InvalidEvent invalid) {
        Bytes text = invalid.text();
        Bytes start = new Bytes(text.array(), text.offset(), Math.min(text.length(), EventFormat.MAX_REST_BYTES));
        return new Refusal(atS, Verdict.INVALID.code(), invalid.problem(), true, start);
    }

    /** Says that a late event has since counted. It takes the place of the event's refusal, and hides its copies. */
    static Refusal settled(long atS, Bytes event) {
        return new Refusal(atS, Verdict.ADJUSTED.code(), "", false, event);
    }

    boolean isSettled() {
        return code == Verdict.ADJUSTED.code();
    }

    /** Of two entries for one identity, the one that tells how it stands. */
    static Refusal newer(Refusal one, Refusal other) {
        return one.atS > other.atS || (one.atS == other.atS && !other.isSettled()) ? one : other;
    }

    Verdict verdict() {
        return Verdict.of(code);
    }

    /** Stands at the event, which must not be text. */
    EventReader decoded() {
        EventReader reader = new EventReader(event);
        reader.next();
        return reader;
    }

    /** What can be read of an event that is text. */
    Map<String, String> attributes() {
        return new InvalidEvent(detail, event).attributes();
    }

    Encoder write(Encoder out) {
        return out.putSigned(atS)
                .putByte(code)
                .putString(detail)
                .putBoolean(asText)
                .putBytes(event);
    }

    static Refusal read(Decoder in) {
        return new Refusal(in.getSigned(), (byte) in.getByte(), in.getString(), in.getBoolean(), in.getBytes());
    }
}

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
 * @param origin the node that refused it, which decides {@link Origins where it is kept}
 * @param atS the log time then
 * @param code its verdict's, with any flag
 * @param detail empty if the verdict says it all
 * @param asText whether the event could not be decoded, and is as it was sent; otherwise it is in {@link EventFormat}
 */
record Refusal(String origin, long atS, byte code, String detail, boolean asText, Bytes event) {
    static Refusal of(String origin, long atS, InvalidEvent invalid) {
        Bytes text = invalid.text();
        Bytes start = new Bytes(text.array(), text.offset(), Math.min(text.length(), EventFormat.MAX_REST_BYTES));
        return new Refusal(origin, atS, Verdict.INVALID.code(), invalid.problem(), true, start);
    }

    /** Says that a late event has since counted. It takes the place of the event's refusal, and hides its copies. */
    static Refusal settled(String origin, long atS, Bytes event) {
        return new Refusal(origin, atS, Verdict.ADJUSTED.code(), "", false, event);
    }

    boolean isSettled() {
        return code == Verdict.ADJUSTED.code();
    }

    boolean isLate() {
        return verdict() == Verdict.TOO_LATE;
    }

    /** Whether it tells how its identity stands, where the other does not. Of two late events the first is billed. */
    boolean supersedes(Refusal other) {
        if (isLate() && other.isLate()) {
            // One that may have counted is never billed, and must not hide a resend that can be.
            return code == other.code ? atS < other.atS : code != Verdict.MAY_HAVE_COUNTED;
        }
        return atS > other.atS || (atS == other.atS && isSettled() && !other.isSettled());
    }

    /** Of two entries for one identity, the one that tells how it stands. */
    static Refusal newer(Refusal one, Refusal other) {
        return other.supersedes(one) ? other : one;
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
        return out.putString(origin)
                .putSigned(atS)
                .putByte(code)
                .putString(detail)
                .putBoolean(asText)
                .putBytes(event);
    }

    static Refusal read(Decoder in) {
        return read(in.getString(), in);
    }

    /** Reads what follows the origin. */
    static Refusal read(String origin, Decoder in) {
        return new Refusal(origin, in.getSigned(), (byte) in.getByte(), in.getString(), in.getBoolean(), in.getBytes());
    }
}

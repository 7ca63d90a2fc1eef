package dev.switchyard.core.refusal;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.cloudevents.InvalidEvent;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * One refused attempt, the news that a late event has since counted, or a {@link ListCheck}.
 *
 * @param atS the log time then
 * @param code its verdict's, with any flag
 * @param detail empty if the verdict says it all
 * @param asText whether the event could not be decoded, and is as it was sent; otherwise it is in {@link EventFormat}
 */
public record Refusal(long atS, byte code, String detail, boolean asText, Bytes event) {
    /** A record begins with its length and its checksum. */
    public static final int HEAD_BYTES = Long.BYTES;

    public static Refusal of(long atS, InvalidEvent invalid) {
        Bytes text = invalid.text();
        Bytes start = new Bytes(text.array(), text.offset(), Math.min(text.length(), EventFormat.MAX_REST_BYTES));
        return new Refusal(atS, Verdict.INVALID.code(), invalid.problem(), true, start);
    }

    /** It may share the reader's bytes. */
    public static Refusal of(long atS, byte code, String detail, EventReader event) {
        return new Refusal(atS, code, detail, false, event.plain());
    }

    /** Hides the earlier refusals of an identity. In the place of an event it has the key by which lists know that. */
    public static Refusal settled(long atS, byte[] key) {
        return new Refusal(atS, Verdict.ADJUSTED.code(), "", false, Bytes.of(key));
    }

    public boolean isSettled() {
        return !isAttempt() && !asText;
    }

    public boolean isCheck() {
        return !isAttempt() && asText;
    }

    /** Whether a sender was refused, so that it is neither a settlement nor a check. */
    public boolean isAttempt() {
        return code != Verdict.ADJUSTED.code();
    }

    /** Whether it was too late, and was not said to have perhaps counted. */
    public boolean hadNeverCounted() {
        return code == Verdict.TOO_LATE.code();
    }

    /** For a late event that the list can no longer vouch for. */
    public Refusal doubted() {
        return new Refusal(atS, Verdict.MAY_HAVE_COUNTED, detail, asText, event);
    }

    public boolean isLate() {
        return verdict() == Verdict.TOO_LATE;
    }

    /**
     * Whether it tells how its identity stands, where the other does not. Of two late events, the first that can be billed is.
     *
     * @param forgottenS a backfill with this time or an earlier one is refused, since it may have counted
     */
    public boolean supersedes(Refusal other, long forgottenS) {
        if (isLate() && other.isLate()) {
            if (canBeBilled(forgottenS) != other.canBeBilled(forgottenS)) {
                return canBeBilled(forgottenS);
            }
            return code == other.code ? atS < other.atS : code != Verdict.MAY_HAVE_COUNTED;
        }
        return atS > other.atS || (atS == other.atS && isSettled() && !other.isSettled());
    }

    /** Of two records for one identity, in their order, the one that tells how it stands. */
    public static Refusal standing(Refusal first, Refusal second, long forgottenS) {
        return (second.isLate() ? second.supersedes(first, forgottenS) : !first.supersedes(second, forgottenS))
                ? second
                : first;
    }

    private boolean canBeBilled(long forgottenS) {
        return code != Verdict.MAY_HAVE_COUNTED && hasBillableTime(forgottenS);
    }

    /** Of a late event. Its flag may say otherwise, if its leader did not yet know what was forgotten. */
    public boolean hasBillableTime(long forgottenS) {
        EventReader late = decoded();
        return !EventFormat.isUnset(late.timeNanos()) && late.timeS() > forgottenS;
    }

    public Verdict verdict() {
        return Verdict.of(code);
    }

    /** Stands at the event, which must not be text. */
    public EventReader decoded() {
        EventReader reader = new EventReader(event);
        reader.next();
        return reader;
    }

    /** What can be read of an event that is text. */
    public Map<String, String> attributes() {
        return new InvalidEvent(detail, event).attributes();
    }

    /** Each record has a checksum of its own, since a listing reads single ones, and they may be billed. */
    public void write(Encoder out) {
        int from = out.putFixed(0).size();
        out.putVarint(atS).putByte(code).putString(detail).putBoolean(asText).putRaw(event);
        Encoder.putFixedAt(out.array(), from - HEAD_BYTES, head(out.array(), from, out.size() - from));
    }

    /** How long its record can be. */
    public int mostBytes() {
        return 3 * HEAD_BYTES + 3 * detail.length() + event.length();
    }

    /** The length that the record which begins with these bytes claims to have. */
    public static long recordBytes(byte[] start) {
        return HEAD_BYTES + (Decoder.fixedAt(start, 0) >>> Integer.SIZE);
    }

    public static Refusal read(Decoder records) {
        long head = records.getFixed();
        int length = (int) (head >>> Integer.SIZE);
        int from = records.skip(Math.max(length, 0));
        if (length <= 0 || head != head(records.array(), from, length)) {
            throw new MalformedException("a refused event fails its checksum");
        }
        Decoder in = new Decoder(new Bytes(records.array(), from, length));
        return new Refusal(in.getVarint(), (byte) in.getByte(), in.getString(), in.getBoolean(), in.getRest());
    }

    private static long head(byte[] array, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(array, from, length);
        return (long) length << Integer.SIZE | crc.getValue();
    }
}

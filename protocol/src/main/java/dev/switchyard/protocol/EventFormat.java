package dev.switchyard.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * The binary form of an event, from a client or the JSON decoder to its partition. A run of events is their records one
 * after another.
 *
 * <pre>
 * time      8 bytes, Unix nanoseconds
 * digits    8 bytes: the value without its point
 * sizes     8 bytes, from the lowest: 2 of the series' length, 2 of the source's, 1 of the value's scale, 3 of the rest's length,
 *           whose highest bit says whether the rest is packed
 * tenant    varint length, UTF-8   \ series   \
 * meter     varint length, UTF-8   /           | identity: one spelling only, so that
 * source    varint length, UTF-8               | equal identities are equal bytes
 * id        varint length, UTF-8; or length 0 and 16 bytes for a lower-case UUID
 * value     an {@link Amount}, only if the scale is {@link #WIDE}
 * rest      a JSON object or nothing: every other attribute, and data without its value
 * </pre>
 *
 * <p>Between nodes a rest may be a {@link PackedRest}, and the run then ends with its {@link RunPieces}.
 */
public final class EventFormat {
    /** The longest tenant, meter, source or id. */
    public static final int MAX_NAME_BYTES = 1024;
    /** The longest {@code rest}. CloudEvents asks consumers to take events of 64 KiB. */
    public static final int MAX_REST_BYTES = 128 * 1024;
    /** The longest run that a partition judges at once. */
    public static final int MAX_RUN_BYTES = 1024 * 1024;

    public static final long NANOS_PER_SECOND = 1_000_000_000L;
    public static final int UUID_BYTES = 16;
    /** In the place of a scale, for an event without a value. */
    public static final int ABSENT = -1;

    /** In the place of a scale, for a value that is not {@link Amount#isNarrow narrow}. */
    public static final int WIDE = -2;

    public static final int HEAD_BYTES = 3 * Long.BYTES;
    public static final int SIZES_AT = 2 * Long.BYTES;

    /** In the place of sizes, after a run's last event. */
    static final long PIECES_FOLLOW = -1;

    /** In the place of the first event's sizes, in a run that is no rows but a block. No row has its scale. */
    public static final long BLOCK_FOLLOWS = 0xB1_0000_0000L;

    public static final int UUID_CHARS = 36;

    private static final long MAX_SECONDS = Long.MAX_VALUE / NANOS_PER_SECOND - 1;

    private static final long YEAR_2000_S = 946_684_800;

    private EventFormat() {}

    /**
     * A time outside the years 1678 to 2262 is clamped, which leaves it too late or too early. Its writer then puts
     * the true time in {@code rest}, as {@code time}, for the lists of refused events.
     */
    public static long nanos(long seconds, int nanoOfSecond) {
        return Math.max(-MAX_SECONDS, Math.min(MAX_SECONDS, seconds)) * NANOS_PER_SECOND + nanoOfSecond;
    }

    public static boolean isClamped(long timeNanos) {
        return timeNanos >= MAX_SECONDS * NANOS_PER_SECOND || timeNanos < (1 - MAX_SECONDS) * NANOS_PER_SECOND;
    }

    /** A time before 2000 is taken for one that its sender never set, such as 1970 or the year 1. No backfill bills it. */
    public static boolean isUnset(long timeNanos) {
        return timeNanos < YEAR_2000_S * NANOS_PER_SECOND;
    }

    /** Appends one event. The caller has checked the limits. */
    public static void write(
            Encoder out, long timeNanos, Bytes tenant, Bytes meter, Bytes source, Bytes id, Amount value, Bytes rest) {

        EventWriter event = new EventWriter().begin(out, timeNanos);
        out.putBytes(tenant).putBytes(meter);
        event.endSeries(out.size());
        event.endSource(out.putBytes(source).size());
        writeId(out, id.array(), id.offset(), id.length());
        event.putValue(out, value);
        event.end(out.putRaw(rest));
    }

    public static int scaleOf(Amount value) {
        return !value.isNarrow() ? WIDE : value.isAbsent() ? ABSENT : value.scale();
    }

    /** The last word of an event's head. */
    public static long sizes(int seriesLength, int sourceLength, int scale, int restLength, boolean packed) {
        long lengths = seriesLength | (long) sourceLength << 16 | (scale & 0xFFL) << 32 | (long) restLength << 40;
        return packed ? lengths | Long.MIN_VALUE : lengths;
    }

    public static void putHead(byte[] out, int at, long timeNanos, long digits, long sizes) {
        Encoder.putFixedAt(out, at, timeNanos);
        Encoder.putFixedAt(out, at + Long.BYTES, digits);
        Encoder.putFixedAt(out, at + SIZES_AT, sizes);
    }

    static int restLength(long sizes) {
        return (int) ((sizes & Long.MAX_VALUE) >>> 40);
    }

    static boolean isPacked(long sizes) {
        return sizes < 0;
    }

    /** Writes a name after its length, and returns where it ends. It needs the room of {@link Words#copy} after that. */
    public static int putName(byte[] out, int at, byte[] name, int offset, int length) {
        if (length <= 2 * Long.BYTES && offset <= name.length - 2 * Long.BYTES) {
            out[at] = (byte) length;
            Encoder.putFixedAt(out, at + 1, Decoder.fixedAt(name, offset));
            Encoder.putFixedAt(out, at + 1 + Long.BYTES, Decoder.fixedAt(name, offset + Long.BYTES));
            return at + 1 + length;
        }
        int from = Encoder.putVarintAt(out, at, length);
        Words.copy(name, offset, out, from, length);
        return from + length;
    }

    /** The id must not be empty. */
    public static void writeId(Encoder out, byte[] id, int offset, int length) {
        int at = out.size();
        out.truncate(putId(out.extend(length + Words.COPY_SLACK), at, id, offset, length));
    }

    /** As {@link #putName}, for an id. */
    public static int putId(byte[] out, int at, byte[] id, int offset, int length) {
        if (hasUuidDashes(id, offset, length)) {
            long first = Words.hex(Decoder.fixedAt(id, offset));
            long second = Words.hex(aroundDash(id, offset + 13));
            long third = Words.hex(aroundDash(id, offset + 23));
            long fourth = Words.hex(Decoder.fixedAt(id, offset + 28));
            if ((first | second | third | fourth) >= 0) {
                out[at] = 0;
                Encoder.putFixedAt(out, at + 1, first | second << 32);
                Encoder.putFixedAt(out, at + 1 + Long.BYTES, third | fourth << 32);
                return at + 1 + UUID_BYTES;
            }
        }
        return putName(out, at, id, offset, length);
    }

    /** The same bytes as for the UUID's text. */
    public static void writeId(Encoder out, long uuidHigh, long uuidLow) {
        out.putByte(0).putFixed(Long.reverseBytes(uuidHigh)).putFixed(Long.reverseBytes(uuidLow));
    }

    /** The id as it was sent. */
    public static String idText(byte[] id, int offset, int length, boolean packed) {
        if (!packed) {
            return new String(id, offset, length, UTF_8);
        }
        ByteBuffer uuid = ByteBuffer.wrap(id, offset, length);
        return new UUID(uuid.getLong(), uuid.getLong()).toString();
    }

    static boolean isUuid(byte[] id, int at, int length) {
        return hasUuidDashes(id, at, length)
                && (Words.hex(Decoder.fixedAt(id, at))
                                | Words.hex(aroundDash(id, at + 13))
                                | Words.hex(aroundDash(id, at + 23))
                                | Words.hex(Decoder.fixedAt(id, at + 28)))
                        >= 0;
    }

    public static boolean hasUuidDashes(byte[] id, int at, int length) {
        return length == UUID_CHARS
                && id[at + 8] == '-'
                && id[at + 13] == '-'
                && id[at + 18] == '-'
                && id[at + 23] == '-';
    }

    /** The four characters on each side of a dash. */
    public static long aroundDash(byte[] id, int dash) {
        return (Decoder.fixedAt(id, dash - 4) & 0xFFFFFFFFL) | Decoder.fixedAt(id, dash + 1) << 32;
    }
}

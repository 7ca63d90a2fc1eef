package dev.switchyard.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;

/** Steps through a run of events in {@link EventFormat} with no object for each. */
public final class EventReader {
    private static final int SHORT_BYTES = 128;

    private final Decoder in;
    private final byte[] array;
    private final Amount value = new Amount();
    private int start;
    private long timeNanos;
    private int tenantOffset;
    private int tenantLength;
    private int meterOffset;
    private int meterLength;
    private int sourceOffset;
    private int sourceLength;
    private int idOffset;
    private int idLength;
    /** As it is written: 0 for a UUID. */
    private int storedIdLength;

    private int restOffset;
    private int restLength;

    public EventReader(Bytes run) {
        in = new Decoder(run);
        array = run.array();
    }

    /** Moves to the next event, if any. Throws {@link MalformedException} if the run is cut short. */
    public boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        start = in.position();
        timeNanos = in.getFixed();
        if (!readShortNames()) {
            readNames();
        }
        value.read(in);
        restLength = in.getInt();
        restOffset = in.skip(restLength);
        return true;
    }

    /** Nearly always each length is one byte, and one check of the run's end does for all four. */
    private boolean readShortNames() {
        byte[] bytes = array;
        int tenant = in.position();
        if (tenant > bytes.length - 4 * SHORT_BYTES) {
            return false;
        }
        int meter = tenant + 1 + (bytes[tenant] & 0x7F);
        int source = meter + 1 + (bytes[meter] & 0x7F);
        int id = source + 1 + (bytes[source] & 0x7F);
        int length = bytes[id];
        if ((bytes[tenant] | bytes[meter] | bytes[source] | length) < 0) {
            return false;
        }
        tenantOffset = tenant + 1;
        tenantLength = meter - tenantOffset;
        meterOffset = meter + 1;
        meterLength = source - meterOffset;
        sourceOffset = source + 1;
        sourceLength = id - sourceOffset;
        idOffset = id + 1;
        // Without a branch, since kinds of id may be mixed at random.
        idLength = length + ((length - 1) >>> 31) * EventFormat.UUID_BYTES;
        storedIdLength = length;
        in.skip(idOffset + idLength - tenant);
        return true;
    }

    private void readNames() {
        tenantLength = in.getInt();
        tenantOffset = in.skip(tenantLength);
        meterLength = in.getInt();
        meterOffset = in.skip(meterLength);
        sourceLength = in.getInt();
        sourceOffset = in.skip(sourceLength);
        storedIdLength = in.getInt();
        idLength = hasPackedId() ? EventFormat.UUID_BYTES : storedIdLength;
        idOffset = in.skip(idLength);
    }

    /** Whether an event from outside keeps the limits and spells its identity in the one allowed way. */
    public boolean isValid() {
        return hasValidNames() && (hasPackedId() || isTextId(array, idOffset, idLength)) && hasValidValueAndRest();
    }

    /** The tenant, the meter and the source. */
    public boolean hasValidNames() {
        return isName(array, tenantOffset, tenantLength)
                && isName(array, meterOffset, meterLength)
                && isName(array, sourceOffset, sourceLength);
    }

    public boolean hasValidValueAndRest() {
        return value.fits(Amount.MAX_DIGITS) && restLength <= EventFormat.MAX_REST_BYTES;
    }

    /** Whether it is a valid id that should not have been packed. */
    public static boolean isTextId(byte[] array, int offset, int length) {
        return isName(array, offset, length) && !EventFormat.isUuid(array, offset, length);
    }

    private static boolean isName(byte[] array, int offset, int length) {
        return length > 0
                && length <= EventFormat.MAX_NAME_BYTES
                && (Words.isAscii(array, offset, length) || isUtf8(array, offset, length));
    }

    private static boolean isUtf8(byte[] array, int offset, int length) {
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(array, offset, length))
                    .hasRemaining();
        } catch (CharacterCodingException e) {
            return false;
        }
    }

    public byte[] array() {
        return array;
    }

    /** Where the whole record starts. */
    public int offset() {
        return start;
    }

    public int length() {
        return in.position() - start;
    }

    /** Where both the identity and the series start. */
    public int keyOffset() {
        return start + Long.BYTES;
    }

    public int identityLength() {
        return idOffset + idLength - keyOffset();
    }

    public int seriesLength() {
        return meterOffset + meterLength - keyOffset();
    }

    /** Where the source starts, with its length. */
    public int sourceKeyOffset() {
        return meterOffset + meterLength;
    }

    public int sourceKeyLength() {
        return sourceOffset + sourceLength - sourceKeyOffset();
    }

    public boolean hasPackedId() {
        return storedIdLength == 0;
    }

    /** 0 for a packed id. */
    public int storedIdLength() {
        return storedIdLength;
    }

    public int idOffset() {
        return idOffset;
    }

    public int idLength() {
        return idLength;
    }

    public long timeNanos() {
        return timeNanos;
    }

    public long timeS() {
        return Math.floorDiv(timeNanos, EventFormat.NANOS_PER_SECOND);
    }

    public int bucket() {
        return Partitioner.bucket(array, tenantOffset, tenantLength);
    }

    /** Changes with the next event. */
    public Amount value() {
        return value;
    }

    public Instant time() {
        return Instant.ofEpochSecond(0, timeNanos);
    }

    public Bytes tenantBytes() {
        return new Bytes(array, tenantOffset, tenantLength);
    }

    public String tenant() {
        return new String(array, tenantOffset, tenantLength, UTF_8);
    }

    public String meter() {
        return new String(array, meterOffset, meterLength, UTF_8);
    }

    public String source() {
        return new String(array, sourceOffset, sourceLength, UTF_8);
    }

    public String id() {
        return EventFormat.idText(array, idOffset, idLength, hasPackedId());
    }

    public int restOffset() {
        return restOffset;
    }

    public int restLength() {
        return restLength;
    }

    public Bytes rest() {
        return new Bytes(array, restOffset, restLength);
    }
}

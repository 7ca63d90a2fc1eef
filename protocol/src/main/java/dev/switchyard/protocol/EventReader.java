package dev.switchyard.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Steps through a run of events in {@link EventFormat} with no object for each. */
public final class EventReader {
    private final Decoder in;
    private final byte[] array;
    private final Amount value = new Amount();
    private int start;
    private int seriesLength;
    private int sourceKeyLength;
    private int scale;
    private long digits;
    private int idOffset;
    private int idLength;
    /** As it is written: 0 for a UUID. */
    private int storedIdLength;

    private int restOffset;
    private int restLength;
    private boolean packed;
    private @Nullable RunPieces pieces;

    public EventReader(Bytes run) {
        this(run, null);
    }

    /** For a part of a run that has these pieces. */
    public EventReader(Bytes run, @Nullable RunPieces pieces) {
        this.pieces = pieces;
        in = new Decoder(run);
        array = run.array();
    }

    /** Moves to the next event, if any. Throws {@link MalformedException} if the run is cut short. */
    public boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        start = in.skip(EventFormat.HEAD_BYTES);
        long sizes = Decoder.fixedAt(array, start + EventFormat.SIZES_AT);
        if (sizes == EventFormat.PIECES_FOLLOW) {
            pieces = new RunPieces(Decoder.fixedAt(array, start), in.getRest());
            return false;
        }
        digits = Decoder.fixedAt(array, start + Long.BYTES);
        seriesLength = (char) sizes;
        sourceKeyLength = (char) (sizes >>> 16);
        scale = (byte) (sizes >>> 32);
        restLength = EventFormat.restLength(sizes);
        packed = EventFormat.isPacked(sizes);
        in.skip(seriesLength + sourceKeyLength);
        storedIdLength = in.getInt();
        // Without a branch, since kinds of id may be mixed at random.
        idLength = storedIdLength + ((storedIdLength - 1) >>> 31) * EventFormat.UUID_BYTES;
        idOffset = in.skip(idLength);
        if (scale < 0 || scale > Amount.MAX_NARROW_SCALE) {
            readOtherValue();
        }
        restOffset = in.skip(restLength);

        return true;
    }

    private void readOtherValue() {
        if (scale == EventFormat.WIDE) {
            value.read(in);
        } else if (scale == EventFormat.ABSENT) {
            value.setAbsent();
        } else {
            throw new MalformedException("not a decimal");
        }
        scale = EventFormat.scaleOf(value);
        digits = value.unscaled();
    }

    /** Whether an event from outside keeps the limits and spells its identity in the one allowed way. */
    public boolean isValid() {
        return hasValidNames() && (hasPackedId() || isTextId(array, idOffset, idLength)) && hasValidValueAndRest();
    }

    /**
     * The tenant, the meter and the source. Throws {@link MalformedException} if the head disagrees with their lengths, which
     * {@link #next} does not check: a leader needs to only once for each name.
     */
    public boolean hasValidNames() {
        Decoder series = series();
        Decoder source = sourceKey();
        Bytes tenant = series.getBytes();
        Bytes meter = series.getBytes();
        Bytes name = source.getBytes();
        if (series.hasMore() || source.hasMore()) {
            throw new MalformedException("an event's names are shorter than its head says");
        }
        return isName(tenant) && isName(meter) && isName(name);
    }

    /** Throws as {@link #hasValidNames} does, and is quicker, since it reads only their lengths. */
    public void requireWholeNames() {
        int tenant = array[keyOffset()];
        boolean areShortAndWhole = tenant >= 0
                && tenant + 2 <= seriesLength
                && array[keyOffset() + 1 + tenant] == seriesLength - tenant - 2
                && sourceKeyLength > 0
                && array[sourceKeyOffset()] == sourceKeyLength - 1;
        if (!areShortAndWhole) {
            hasValidNames();
        }
    }

    private Decoder series() {
        return new Decoder(new Bytes(array, keyOffset(), seriesLength));
    }

    private Decoder sourceKey() {
        return new Decoder(new Bytes(array, sourceKeyOffset(), sourceKeyLength));
    }

    public boolean hasValidValueAndRest() {
        return (scale != EventFormat.WIDE || value.fits(Amount.MAX_DIGITS)) && restLength <= EventFormat.MAX_REST_BYTES;
    }

    /** Whether it is a valid id that should not have been packed. */
    public static boolean isTextId(byte[] array, int offset, int length) {
        return isName(array, offset, length) && !EventFormat.isUuid(array, offset, length);
    }

    public static boolean isName(Bytes name) {
        return isName(name.array(), name.offset(), name.length());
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
        return start + EventFormat.HEAD_BYTES;
    }

    public int identityLength() {
        return idOffset + idLength - keyOffset();
    }

    public int seriesLength() {
        return seriesLength;
    }

    /** Where the source starts, with its length. */
    public int sourceKeyOffset() {
        return keyOffset() + seriesLength;
    }

    public int sourceKeyLength() {
        return sourceKeyLength;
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
        return Decoder.fixedAt(array, start);
    }

    public long timeS() {
        return Math.floorDiv(timeNanos(), EventFormat.NANOS_PER_SECOND);
    }

    public int bucket() {
        int length = array[keyOffset()];
        if (length >= 0 && length < seriesLength) {
            return Partitioner.bucket(array, keyOffset() + 1, length);
        }
        Bytes tenant = tenantBytes();
        return Partitioner.bucket(array, tenant.offset(), tenant.length());
    }

    /** Changes with the next event. */
    public Amount value() {
        return scale < 0 ? value : value.set(digits, scale);
    }

    /** The value's scale, {@link EventFormat#ABSENT} or {@link EventFormat#WIDE}. */
    public int scale() {
        return scale;
    }

    /** A narrow value without its point. */
    public long digits() {
        return digits;
    }

    public Instant time() {
        return Instant.ofEpochSecond(0, timeNanos());
    }

    public Bytes tenantBytes() {
        return series().getBytes();
    }

    public String tenant() {
        return series().getString();
    }

    public String meter() {
        Decoder series = series();
        series.skip(series.getInt());
        return series.getString();
    }

    public String source() {
        return sourceKey().getString();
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

    /** Whether {@link #restOffset} and {@link #restLength} are those of a {@link PackedRest}. */
    public boolean hasPackedRest() {
        return packed;
    }

    /** Those that end the run, if any do. */
    public @Nullable RunPieces pieces() {
        if (pieces == null) {
            int position = in.position();
            EventReader ahead = new EventReader(in.getRest());
            in.moveTo(position);
            while (ahead.next()) {}
            pieces = ahead.pieces;
        }
        return pieces;
    }

    /** As JSON. */
    public Bytes rest() {
        return packed
                ? Objects.requireNonNull(pieces()).unpack(array, restOffset, restLength)
                : new Bytes(array, restOffset, restLength);
    }

    /** The whole event, in a form that needs nothing else of its run. */
    public Bytes plain() {
        if (!packed) {
            return new Bytes(array, start, length());
        }
        Bytes rest = rest();
        Encoder out = new Encoder(restOffset - start + rest.length()).putRaw(array, start, restOffset - start);
        putSizes(out.array(), 0, rest.length(), false);
        return out.putRaw(rest).bytes();
    }

    /** Completes the head of a copy of this event that has another rest. */
    public void putSizes(byte[] copy, int from, int newRestLength, boolean isPacked) {
        int spelledScale = array[start + EventFormat.SIZES_AT + Integer.BYTES];
        long sizes = EventFormat.sizes(seriesLength, sourceKeyLength, spelledScale, newRestLength, isPacked);
        Encoder.putFixedAt(copy, from + EventFormat.SIZES_AT, sizes);
    }

    /** How long {@link #plain} can be. */
    public int mostPlainBytes() {
        return packed ? PackedRest.mostPlainBytes(length()) : length();
    }
}

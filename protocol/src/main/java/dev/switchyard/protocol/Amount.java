package dev.switchyard.protocol;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A reusable exact decimal. Most are <em>narrow</em>, a long with a scale of 0 to 18, and cost no allocation.
 *
 * <p>Encoded as a scale byte and a signed varint; or {@code 0xFF}, a signed scale and the unscaled value's bytes; or
 * {@code 0xFE} alone for an absent value, which counts as zero.
 */
public final class Amount {
    public static final int MAX_NARROW_SCALE = 18;
    /** Digits that an event's value may have on each side of the point. */
    public static final int MAX_DIGITS = 38;

    private static final int ABSENT = 0xFE;
    private static final int WIDE = 0xFF;
    private static final int MAX_WIDE_BYTES = 256;

    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> power * 10)
            .limit(MAX_NARROW_SCALE + 1)
            .toArray();

    private long unscaled;
    private int scale;
    private boolean absent = true;
    private @Nullable BigDecimal wide;

    public Amount setAbsent() {
        set(0, 0);
        absent = true;
        return this;
    }

    /** The scale must be 0 to {@link #MAX_NARROW_SCALE}. */
    public Amount set(long newUnscaled, int newScale) {
        unscaled = newUnscaled;
        scale = newScale;
        absent = false;
        wide = null;
        return this;
    }

    public Amount set(Amount other) {
        unscaled = other.unscaled;
        scale = other.scale;
        absent = other.absent;
        wide = other.wide;
        return this;
    }

    public Amount set(BigDecimal value) {
        int valueScale = value.scale();
        if (valueScale >= 0 && valueScale <= MAX_NARROW_SCALE && value.precision() <= MAX_NARROW_SCALE) {
            return set((valueScale == 0 ? value : value.scaleByPowerOfTen(valueScale)).longValue(), valueScale);
        }
        if (value.signum() == 0) {
            return set(0, 0);
        }
        if (valueScale < 0 && (long) value.precision() - valueScale <= MAX_NARROW_SCALE) {
            return set(value.longValue(), 0);
        }
        absent = false;
        wide = value;
        return this;
    }

    public boolean isAbsent() {
        return absent;
    }

    public boolean isNarrow() {
        return wide == null;
    }

    public long unscaled() {
        return unscaled;
    }

    /** A narrow amount's digits at a scale no less than its own. Throws {@link ArithmeticException} if they do not fit. */
    public long unscaledAt(int finerScale) {
        return finerScale == scale ? unscaled : Math.multiplyExact(unscaled, POWERS_OF_TEN[finerScale - scale]);
    }

    public int scale() {
        return scale;
    }

    /** Whether it is written with at most this many digits on each side of the point. */
    public boolean fits(int digits) {
        return wide == null || (wide.scale() <= digits && (long) wide.precision() - wide.scale() <= digits);
    }

    public BigDecimal toBigDecimal() {
        return wide != null ? wide : BigDecimal.valueOf(unscaled, scale);
    }

    public void write(Encoder out) {
        if (wide != null) {
            out.putByte(WIDE)
                    .putSigned(wide.scale())
                    .putBytes(Bytes.of(wide.unscaledValue().toByteArray()));
        } else if (absent) {
            out.putByte(ABSENT);
        } else {
            out.putByte(scale).putSigned(unscaled);
        }
    }

    public void read(Decoder in) {
        read(in.getByte(), in);
    }

    /** For a caller that has read the first byte already. */
    public void read(int tag, Decoder in) {
        if (tag <= MAX_NARROW_SCALE) {
            set(in.getSigned(), tag);
        } else if (tag == ABSENT) {
            setAbsent();
        } else {
            readWide(tag, in);
        }
    }

    private void readWide(int tag, Decoder in) {
        long wideScale = in.getSigned();
        Bytes digits = in.getBytes();
        if (tag != WIDE || wideScale != (int) wideScale || digits.isEmpty() || digits.length() > MAX_WIDE_BYTES) {
            throw new MalformedException("not a decimal");
        }
        set(new BigDecimal(new BigInteger(digits.array(), digits.offset(), digits.length()), (int) wideScale));
    }
}

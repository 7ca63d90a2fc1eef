package dev.switchyard.core.rows;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/**
 * The mergeable part of a stored row, as a reusable object. It is encoded as a varint count and an {@link Amount}, and
 * that is all for a plain sum. Anything else stands between the two, behind a byte with which no amount begins.
 */
public final class RowState {
    private static final int EXTRAS = 0xE0;
    private static final int EXTRAS_MASK = 0xF0;
    private static final int WITHOUT_VALUE = 1;
    private static final int TIME = 2;
    private static final int REPLACES = 4;
    private static final int DECLARED = 8;

    private final Amount amount = new Amount();
    private long count;
    private long withoutValue;
    private long timeNanos;
    private int extras;

    /** For so many additions, which all lacked an amount if this one is absent. */
    public RowState set(long newCount, Amount newAmount) {
        amount.set(newAmount);
        return reset(newCount, 0);
    }

    void setPlain(long newCount, long unscaled, int scale) {
        amount.set(unscaled, scale);
        reset(newCount, 0);
    }

    private RowState reset(long newCount, int newExtras) {
        count = newCount;
        withoutValue = amount.isAbsent() ? newCount : 0;
        timeNanos = 0;
        extras = newExtras;
        return this;
    }

    public RowState withoutValue(long additions) {
        withoutValue = additions;
        return mark(WITHOUT_VALUE, additions != (amount.isAbsent() ? count : 0));
    }

    /** When the event of a {@code latest} amount happened. */
    public RowState at(long eventTimeNanos) {
        timeNanos = eventTimeNanos;
        return mark(TIME, eventTimeNanos != 0);
    }

    /** Makes a largest, smallest or latest amount take the place of the one that it is added to. */
    public RowState replacing() {
        return mark(REPLACES, true);
    }

    /** A declared row is shown with its aggregate even if it is a plain sum. It is no part of equality. */
    public RowState declared(boolean declared) {
        return mark(DECLARED, declared);
    }

    private RowState mark(int extra, boolean present) {
        extras = present ? extras | extra : extras & ~extra;
        return this;
    }

    public long count() {
        return count;
    }

    public long withoutValue() {
        return withoutValue;
    }

    /** The sum, or the largest, smallest or latest amount. It is zero for a member of a distinct meter. */
    public Amount amount() {
        return amount;
    }

    public long timeNanos() {
        return timeNanos;
    }

    public boolean replaces() {
        return (extras & REPLACES) != 0;
    }

    public boolean isDeclared() {
        return (extras & DECLARED) != 0;
    }

    /** Whether differences have taken away all that it held. */
    public boolean isEmpty() {
        return count == 0 && withoutValue == 0 && !replaces() && amount.isNarrow() && amount.unscaled() == 0;
    }

    public boolean isEqualTo(RowState other) {
        return count == other.count
                && withoutValue == other.withoutValue
                && timeNanos == other.timeNanos
                && amount.toBigDecimal().compareTo(other.amount.toBigDecimal()) == 0;
    }

    public void write(Encoder out) {
        out.putVarint(count);
        if (extras != 0) {
            out.putByte(EXTRAS | extras);
            if ((extras & WITHOUT_VALUE) != 0) {
                out.putVarint(withoutValue);
            }
            if ((extras & TIME) != 0) {
                out.putFixed(timeNanos);
            }
        }
        amount.write(out);
    }

    void read(Decoder in) {
        long additions = in.getVarint();
        int tag = in.getByte();
        if ((tag & EXTRAS_MASK) == EXTRAS) {
            readExtras(additions, tag & ~EXTRAS_MASK, in);
        } else {
            amount.read(tag, in);
            reset(additions, 0);
        }
    }

    private void readExtras(long additions, int present, Decoder in) {
        long lacking = (present & WITHOUT_VALUE) != 0 ? in.getVarint() : 0;
        long time = (present & TIME) != 0 ? in.getFixed() : 0;
        amount.read(in);
        reset(additions, present);
        timeNanos = time;
        if ((present & WITHOUT_VALUE) != 0) {
            withoutValue = lacking;
        }
    }
}

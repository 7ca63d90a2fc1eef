package dev.switchyard.core.rows;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Appends {@link RowKey}s piece by piece, with no object for each. */
public final class KeyWriter {
    private final Encoder out;
    private int meterEnd;
    private boolean meterAlone;

    public KeyWriter(Encoder out) {
        this.out = out;
    }

    public void begin(String meter, Aggregate aggregate) {
        meterEnd = out.putUtf8(meter).size();
        meterAlone = aggregate == Aggregate.SUM;
        out.putByte(RowKey.END).putByte(RowKey.CODES.indexOf(aggregate));
    }

    /** In the order of their names. */
    public void dimension(String name, String value) {
        meterAlone = false;
        out.putByte(RowKey.FIELD).putUtf8(name).putByte(RowKey.FIELD).putUtf8(value);
    }

    /** Returns whether the key is its meter's name alone. */
    public boolean end(@Nullable String member) {
        if (meterAlone) {
            out.truncate(meterEnd);
        } else if (member == null) {
            out.putByte(RowKey.END);
        } else {
            out.putByte(RowKey.END).putUtf8(member).putByte(RowKey.END);
        }
        return meterAlone;
    }
}

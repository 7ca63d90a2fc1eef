package dev.switchyard.peer.job;

import java.io.IOException;
import java.util.Comparator;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/** The key of de-duplication. */
public final class Identity extends SelfWritten<Identity> implements Comparable<Identity> {
    private static final Comparator<Identity> ORDER =
            Comparator.<Identity>comparingLong(id -> id.high).thenComparingLong(id -> id.low);

    private long high;
    private long low;

    public Identity() {}

    Identity(Usage usage) {
        set(usage.idHigh, usage.idLow);
    }

    private void set(long high, long low) {
        this.high = high;
        this.low = low;
    }

    @Override
    public int getBinaryLength() {
        return 2 * Long.BYTES;
    }

    @Override
    public void copyTo(Identity target) {
        target.set(high, low);
    }

    @Override
    public Identity copy() {
        return copyInto(new Identity());
    }

    @Override
    public void write(DataOutputView out) throws IOException {
        out.writeLong(high);
        out.writeLong(low);
    }

    @Override
    public void read(DataInputView in) throws IOException {
        set(in.readLong(), in.readLong());
    }

    @Override
    public int compareTo(Identity other) {
        return ORDER.compare(this, other);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Identity that && high == that.high && low == that.low;
    }

    @Override
    public int hashCode() {
        return (int) low;
    }
}

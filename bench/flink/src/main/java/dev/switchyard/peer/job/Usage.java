package dev.switchyard.peer.job;

import java.io.IOException;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.StringValue;

/** What the job keeps of an event: a 128-bit hash of its identity, its tenant and meter, a time and an amount. */
public final class Usage extends SelfWritten<Usage> {
    /** Between the tenant and the meter in a series' name. */
    public static final char SEPARATOR = '\0';
    /** Amounts are whole numbers of thousandths. */
    public static final int DECIMALS = 3;

    final StringValue series = new StringValue();
    long idHigh;
    long idLow;
    long timeMs;
    long units;

    @Override
    public void copyTo(Usage target) {
        series.copyTo(target.series);
        target.idHigh = idHigh;
        target.idLow = idLow;
        target.timeMs = timeMs;
        target.units = units;
    }

    @Override
    public Usage copy() {
        return copyInto(new Usage());
    }

    @Override
    public void write(DataOutputView out) throws IOException {
        out.writeLong(idHigh);
        out.writeLong(idLow);
        out.writeLong(timeMs);
        out.writeLong(units);
        series.write(out);
    }

    @Override
    public void read(DataInputView in) throws IOException {
        idHigh = in.readLong();
        idLow = in.readLong();
        timeMs = in.readLong();
        units = in.readLong();
        series.read(in);
    }
}

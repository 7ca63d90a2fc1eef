package dev.switchyard.peer.job;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.StringValue;

/** A series' count and sum in the window that holds {@code minute}. */
public final class Partial extends SelfWritten<Partial> {
    final StringValue series = new StringValue();
    private int minute;
    private long count;
    private long sum;

    Partial set(StringValue name, int minute, long count, long sum) {
        name.copyTo(series);
        this.minute = minute;
        this.count = count;
        this.sum = sum;
        return this;
    }

    byte[] recordKey(int sizeMinutes) {
        int startMinute = minute - minute % sizeMinutes;
        byte[] name = series.getValue().getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(2 * Integer.BYTES + name.length)
                .putInt(sizeMinutes)
                .putInt(startMinute)
                .put(name)
                .array();
    }

    @Override
    public void copyTo(Partial target) {
        target.set(series, minute, count, sum);
    }

    @Override
    public Partial copy() {
        return copyInto(new Partial());
    }

    @Override
    public void write(DataOutputView out) throws IOException {
        series.write(out);
        out.writeInt(minute);
        out.writeLong(count);
        out.writeLong(sum);
    }

    @Override
    public void read(DataInputView in) throws IOException {
        series.read(in);
        minute = in.readInt();
        count = in.readLong();
        sum = in.readLong();
    }

    static final class ValueSchema implements SerializationSchema<Partial> {
        @Override
        public byte[] serialize(Partial total) {
            return ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(total.count)
                    .putLong(total.sum)
                    .array();
        }
    }

    static final class Sum implements AggregateFunction<Partial, Partial, Partial> {
        @Override
        public Partial createAccumulator() {
            return new Partial();
        }

        @Override
        public Partial add(Partial more, Partial total) {
            return total.set(more.series, more.minute, total.count + more.count, total.sum + more.sum);
        }

        @Override
        public Partial merge(Partial total, Partial more) {
            return add(more, total);
        }

        @Override
        public Partial getResult(Partial total) {
            return total.copy();
        }
    }
}

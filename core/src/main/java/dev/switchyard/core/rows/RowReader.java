package dev.switchyard.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.util.Arrays;

/** Steps through a block of rows. Each is a tenant, a meter, a varint count and an {@link Amount}. */
public final class RowReader {
    private final Decoder in;
    private final Amount sum = new Amount();
    private int start;
    private int tenantOffset;
    private int tenantLength;
    private int meterOffset;
    private int meterLength;
    private long count;

    public RowReader(Bytes block) {
        in = new Decoder(block);
    }

    /** Appends a row to a block. */
    public static void write(Encoder out, byte[] series, int offset, int length, long count, Amount sum) {
        sum.write(out.putRaw(series, offset, length).putVarint(count));
    }

    /** One tenant's rows of a block. */
    public static Bytes rowsOf(String tenant, Bytes block) {
        byte[] name = tenant.getBytes(UTF_8);
        Encoder own = new Encoder();
        for (RowReader row = new RowReader(block); row.next(); ) {
            if (row.isOf(name)) {
                row.copyTo(own);
            }
        }
        return own.bytes();
    }

    public boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        start = in.position();
        tenantLength = in.getInt();
        tenantOffset = in.skip(tenantLength);
        meterLength = in.getInt();
        meterOffset = in.skip(meterLength);
        count = in.getVarint();
        sum.read(in);
        return true;
    }

    /** Reads the row that starts there in the block's array. */
    RowReader moveTo(int offset) {
        in.moveTo(offset);
        next();
        return this;
    }

    public Bytes tenantBytes() {
        return new Bytes(array(), tenantOffset, tenantLength);
    }

    public Bytes meterBytes() {
        return new Bytes(array(), meterOffset, meterLength);
    }

    byte[] array() {
        return in.array();
    }

    int seriesOffset() {
        return start;
    }

    int seriesLength() {
        return meterOffset + meterLength - start;
    }

    /** Where the row ends in the block's array. */
    public int end() {
        return in.position();
    }

    public int bucket() {
        return Partitioner.bucket(array(), tenantOffset, tenantLength);
    }

    public boolean isOf(byte[] tenant) {
        return Arrays.equals(array(), tenantOffset, tenantOffset + tenantLength, tenant, 0, tenant.length);
    }

    public String tenant() {
        return new String(array(), tenantOffset, tenantLength, UTF_8);
    }

    public String meter() {
        return new String(array(), meterOffset, meterLength, UTF_8);
    }

    public long count() {
        return count;
    }

    public Amount sum() {
        return sum;
    }

    public void copyTo(Encoder out) {
        out.putRaw(array(), start, in.position() - start);
    }
}

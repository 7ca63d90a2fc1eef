package dev.switchyard.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.util.Arrays;

/** Steps through a block of rows. Each is a tenant, a {@link RowKey} and a {@link RowState}. */
public final class RowReader {
    private final Decoder in;
    private final RowState state = new RowState();
    private int start;
    private int tenantOffset;
    private int tenantLength;
    private int meterOffset;
    private int meterLength;

    public RowReader(Bytes block) {
        in = new Decoder(block);
    }

    /** Appends a plain row to a block. An absent sum says that none of the additions had an amount. */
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
        state.read(in);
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
        return RowKey.meterOf(keyBytes());
    }

    public Bytes keyBytes() {
        return new Bytes(array(), meterOffset, meterLength);
    }

    public RowKey key() {
        return RowKey.read(keyBytes());
    }

    public Aggregate aggregate() {
        return RowKey.aggregateOf(keyBytes());
    }

    /** Whether it is shown as a count and a sum, and nothing more. */
    public boolean isPlain() {
        return RowKey.isMeterAlone(array(), meterOffset, meterLength) && !state.isDeclared();
    }

    /** Whether readers see it as one row with another stored row: a member of the same distinct meter. */
    public boolean joins(RowReader other) {
        return isPartOf(other.tenantBytes(), RowKey.withoutMember(other.keyBytes()));
    }

    boolean isPartOf(Bytes tenant, Bytes keyWithoutMember) {
        return mismatch(tenant, tenantBytes()) < 0 && mismatch(keyWithoutMember, RowKey.withoutMember(keyBytes())) < 0;
    }

    /** The order of {@link SortedRows}. It is 0 for two rows that merge. */
    public static int compare(RowReader one, RowReader other) {
        int byTenant = compare(one.tenantBytes(), other.tenantBytes());
        return byTenant != 0 ? byTenant : compare(one.keyBytes(), other.keyBytes());
    }

    private static int compare(Bytes one, Bytes other) {
        int at = mismatch(one, other);
        return at < 0 || at == one.length() || at == other.length()
                ? one.length() - other.length()
                : RowKey.rank(one.array()[one.offset() + at]) - RowKey.rank(other.array()[other.offset() + at]);
    }

    private static int mismatch(Bytes one, Bytes other) {
        return Arrays.mismatch(one.array(), one.offset(), one.end(), other.array(), other.offset(), other.end());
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
        return text(tenantBytes());
    }

    public String meter() {
        return text(meterBytes());
    }

    static String text(Bytes name) {
        return new String(name.array(), name.offset(), name.length(), UTF_8);
    }

    /** Changes with the next row. */
    public RowState state() {
        return state;
    }

    public long count() {
        return state.count();
    }

    public long withoutValue() {
        return state.withoutValue();
    }

    /** See {@link RowState#amount}. */
    public Amount sum() {
        return state.amount();
    }

    public void copyTo(Encoder out) {
        out.putRaw(array(), start, in.position() - start);
    }
}

package dev.switchyard.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.util.Arrays;
import java.util.function.Predicate;

/** Steps through a block of rows. Each is a tenant, a {@link RowKey} and a {@link RowState}. */
public final class RowReader {
    private static final int READ = -1;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private final Decoder in;
    private final int blockEnd;
    private final RowState state = new RowState();
    private int start;
    private int tenantOffset;
    private int tenantLength;
    private int meterOffset;
    private int meterLength;
    /** Where the state begins, if it is still to be read. Most who step through rows only move them. */
    private int unreadStateAt = READ;

    public RowReader(Bytes block) {
        in = new Decoder(block);
        blockEnd = block.end();
    }

    /** Appends a plain row to a block. An absent sum says that none of the additions had an amount. */
    public static void write(Encoder out, byte[] series, int offset, int length, long count, Amount sum) {
        sum.write(out.putRaw(series, offset, length).putVarint(count));
    }

    /** One tenant's rows of a block. */
    public static Bytes rowsOf(String tenant, Bytes block) {
        Encoder own = new Encoder();
        copyRowsOf(tenant.getBytes(UTF_8), block, own);
        return own.bytes();
    }

    public static Bytes rowsWhere(Predicate<RowReader> wanted, Bytes block) {
        Encoder kept = new Encoder();
        for (RowReader row = new RowReader(block); row.next(); ) {
            if (wanted.test(row)) {
                row.copyTo(kept);
            }
        }
        return kept.bytes();
    }

    public static void copyRowsOf(byte[] tenant, Bytes block, Encoder out) {
        for (RowReader row = new RowReader(block); row.next(); ) {
            if (row.isOf(tenant)) {
                row.copyTo(out);
            }
        }
    }

    public boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        start = in.position();
        if (!passUsualRow()) {
            readAnyRow();
        }
        return true;
    }

    /** One with short names, a small count and a narrow amount, which is not at the very end of its block. */
    private boolean passUsualRow() {
        byte[] bytes = in.array();
        int tenant = bytes[start];
        int keyAt = start + 1 + tenant;
        if (tenant < 0 || keyAt >= blockEnd) {
            return false;
        }
        int key = bytes[keyAt];
        int stateAt = keyAt + 1 + key;
        if (key < 0 || stateAt > blockEnd - Long.BYTES) {
            return false;
        }
        // Three varints: the count, the scale and the digits.
        long word = Decoder.fixedAt(bytes, stateAt);
        long ends = ~word & HIGH_BITS;
        int scaleShift = Long.numberOfTrailingZeros(ends) + 1;
        ends &= ends - 1;
        ends &= ends - 1;
        if (ends == 0 || (word >>> scaleShift & 0xFF) > Amount.MAX_NARROW_SCALE) {
            return false;
        }
        tenantOffset = start + 1;
        tenantLength = tenant;
        meterOffset = keyAt + 1;
        meterLength = key;
        unreadStateAt = stateAt;
        in.moveTo(stateAt + Long.numberOfTrailingZeros(ends) / Byte.SIZE + 1);
        return true;
    }

    private void readAnyRow() {
        tenantLength = in.getInt();
        tenantOffset = in.skip(tenantLength);
        meterLength = in.getInt();
        meterOffset = in.skip(meterLength);
        state.read(in);
        unreadStateAt = READ;
    }

    /** Reads the row that starts there in the block's array. */
    RowReader moveTo(int offset) {
        in.moveTo(offset);
        next();
        return this;
    }

    /** The same for two rows only if they merge. */
    public Bytes seriesBytes() {
        return new Bytes(array(), start, seriesLength());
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

    public boolean isOfLevel() {
        return !RowKey.isMeterAlone(array(), meterOffset, meterLength) && aggregate() == Aggregate.LEVEL;
    }

    /** See {@link RowKey#mergesAs}. */
    public Aggregate mergesAs() {
        return RowKey.mergesAs(keyBytes());
    }

    /** Whether it is shown as a count and a sum, and nothing more. */
    public boolean isPlain() {
        return RowKey.isMeterAlone(array(), meterOffset, meterLength) && (unreadStateAt != READ || !state.isDeclared());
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
        int byTenant =
                one.compare(one.tenantOffset, one.tenantLength, other.array(), other.tenantOffset, other.tenantLength);
        return byTenant != 0
                ? byTenant
                : one.compare(one.meterOffset, one.meterLength, other.array(), other.meterOffset, other.meterLength);
    }

    public boolean isOf(Bytes tenant) {
        return tenantLength == tenant.length()
                && compare(tenantOffset, tenantLength, tenant.array(), tenant.offset(), tenantLength) == 0;
    }

    /** Eight of the tenant's letters, from a depth on, as an unsigned number that keeps the order of {@link #compare}. */
    public long tenantWord(int depth) {
        return SeriesSort.ranksAt(array(), tenantOffset + depth, tenantLength - depth);
    }

    /** Names are short, and for those this is quicker than the library's call. */
    private int compare(int offset, int length, byte[] other, int otherOffset, int otherLength) {
        byte[] own = array();
        int shared = Math.min(length, otherLength);
        int at = 0;
        while (at < shared && offset + at <= own.length - Long.BYTES && otherOffset + at <= other.length - Long.BYTES) {
            long differing = Decoder.fixedAt(own, offset + at) ^ Decoder.fixedAt(other, otherOffset + at);
            at += Long.numberOfTrailingZeros(differing) / Byte.SIZE;
            if (differing != 0) {
                break;
            }
        }
        while (at < shared && own[offset + at] == other[otherOffset + at]) {
            at++;
        }
        return at >= shared
                ? length - otherLength
                : RowKey.rank(own[offset + at]) - RowKey.rank(other[otherOffset + at]);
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
        return tenantLength == tenant.length
                && Arrays.equals(array(), tenantOffset, tenantOffset + tenantLength, tenant, 0, tenant.length);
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
        if (unreadStateAt != READ) {
            long word = Decoder.fixedAt(array(), unreadStateAt)
                    & (-1L >>> (Long.SIZE - (end() - unreadStateAt) * Byte.SIZE));
            int countBits = Long.numberOfTrailingZeros(~word & HIGH_BITS) + 1;
            long zigzag = varintOf(word >>> (countBits + Byte.SIZE));
            state.setPlain(
                    varintOf(word & ((1L << countBits) - 1)),
                    (zigzag >>> 1) ^ -(zigzag & 1),
                    (int) (word >>> countBits) & 0xFF);
            unreadStateAt = READ;
        }
        return state;
    }

    /** One that fills the low bytes of a word. It has no branch, since lengths vary from row to row. */
    private static long varintOf(long word) {
        long pairs = (word & 0x007F007F007F007FL) | ((word & 0x7F007F007F007F00L) >>> 1);
        long fours = (pairs & 0x00003FFF00003FFFL) | ((pairs & 0x3FFF00003FFF0000L) >>> 2);
        return (fours & 0x0FFFFFFFL) | ((fours & 0x0FFFFFFF00000000L) >>> 4);
    }

    public long count() {
        return unreadStateAt != READ && array()[unreadStateAt] >= 0 ? array()[unreadStateAt] : state().count();
    }

    public long withoutValue() {
        return state().withoutValue();
    }

    /** See {@link RowState#amount}. */
    public Amount sum() {
        return state().amount();
    }

    public void copyTo(Encoder out) {
        out.putRaw(array(), start, in.position() - start);
    }
}

package dev.switchyard.core.rows;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import java.util.stream.LongStream;

/**
 * A hash of what rows add up to. Neither their order changes it, nor how counts and sums are split among rows, nor the
 * scale of an amount. Rows with equal digests have equal totals, but for a chance of 1 in 2^61. The reverse need not hold.
 *
 * @param hash modulo a prime: modulo 2^64, the powers of ten would shift a large difference out
 */
public record RowDigest(long hash, long rows) {
    public static final RowDigest NONE = new RowDigest(0, 0);

    private static final Hasher64 HASH = Hashing.komihash5_0(0x6775617264L);
    private static final int BITS = 61;
    private static final long PRIME = (1L << BITS) - 1;
    private static final long COUNT_WEIGHT = 0x13C6EF372FE94F82L;
    private static final long WITHOUT_VALUE_WEIGHT = 0x0A54FF53A5F1D36FL;

    /** By scale, what a digit is worth at the finest one. */
    private static final long[] UNITS = LongStream.iterate(1_000_000_000_000_000_000L, unit -> unit / 10)
            .limit(Amount.MAX_NARROW_SCALE + 1)
            .toArray();

    public static RowDigest of(Bytes block) {
        long hash = 0;
        int rows = 0;
        for (RowReader row = new RowReader(block); row.next(); rows++) {
            hash = reduce(hash + hashOf(row));
        }
        return new RowDigest(hash, rows);
    }

    private static long hashOf(RowReader row) {
        RowState state = row.state();
        Amount amount = state.amount();
        Aggregate aggregate = row.isPlain() ? Aggregate.SUM : row.aggregate();
        if (!amount.isNarrow() || (aggregate != Aggregate.SUM && aggregate != Aggregate.DISTINCT)) {
            return hashOf(row, row.end() - row.seriesOffset());
        }
        long numbers = times(state.count(), COUNT_WEIGHT) + times(amount.unscaled(), UNITS[amount.scale()]);
        if (state.withoutValue() != 0) {
            numbers += times(state.withoutValue(), WITHOUT_VALUE_WEIGHT);
        }
        return times(numbers, hashOf(row, row.seriesLength()));
    }

    private static long hashOf(RowReader row, int length) {
        return HASH.hashBytesToLong(row.array(), row.seriesOffset(), length) & PRIME;
    }

    /** @param weight from 0 to the prime */
    private static long times(long number, long weight) {
        long low = number * weight;
        long high = Math.multiplyHigh(number, weight) << (Long.SIZE - BITS) | low >>> BITS;
        return reduce(reduce(high) + (low & PRIME));
    }

    /** Any number's remainder, since 2^61 leaves 1. */
    private static long reduce(long number) {
        long near = (number & PRIME) + (number >> BITS);
        return near < 0 ? near + PRIME : near >= PRIME ? near - PRIME : near;
    }

    public RowDigest plus(RowDigest other) {
        return new RowDigest(reduce(hash + other.hash), rows + other.rows);
    }

    /** With the other's hash taken away. Its rows are not counted. */
    public RowDigest against(RowDigest other) {
        return new RowDigest(reduce(hash - other.hash), rows);
    }
}

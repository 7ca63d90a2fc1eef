package dev.switchyard.core.rows;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Some of a bucket's rows, for when they are too many to hold. They are chosen by hash, so every node chooses the same.
 *
 * @param bits so many low bits of a row's hash must be {@code value}
 * @param distinctMeters if set, it has only members of these {@linkplain #meterOf meters}
 */
public record RowShare(int bits, int value, @Nullable Set<Long> distinctMeters) {
    public static final RowShare ALL = new RowShare(0, 0, null);

    private static final Hasher64 HASH = Hashing.komihash5_0(0x7368617265L);
    private static final int MOST_BITS = 16;

    public static RowShare ofDistinct(Collection<Long> meters) {
        return new RowShare(0, 0, Set.copyOf(meters));
    }

    /** The same for all the members of one tenant's distinct meter with the same dimensions. */
    public static long meterOf(RowReader row) {
        return 31 * hash(row.tenantBytes()) + hash(RowKey.withoutMember(row.keyBytes()));
    }

    private static long hash(Bytes bytes) {
        return HASH.hashBytesToLong(bytes.array(), bytes.offset(), bytes.length());
    }

    /** Whether it may hold only some members of a distinct meter. */
    public boolean cutsMeters() {
        return bits > 0;
    }

    /** None if it cannot be divided. */
    public List<RowShare> halves() {
        if (distinctMeters != null && distinctMeters.size() > 1) {
            List<Long> all = List.copyOf(distinctMeters);
            int half = all.size() / 2;
            return List.of(ofDistinct(all.subList(0, half)), ofDistinct(all.subList(half, all.size())));
        }
        return bits == MOST_BITS
                ? List.of()
                : List.of(
                        new RowShare(bits + 1, value, distinctMeters),
                        new RowShare(bits + 1, value | 1 << bits, distinctMeters));
    }

    /** Its rows of a block. */
    public Bytes of(Bytes block) {
        return equals(ALL) ? block : RowReader.rowsWhere(this::holds, block);
    }

    private boolean holds(RowReader row) {
        return (hash(row.seriesBytes()) & ((1 << bits) - 1)) == value
                && (distinctMeters == null
                        || (row.aggregate() == Aggregate.DISTINCT && distinctMeters.contains(meterOf(row))));
    }
}

package dev.switchyard.core.ledger;

import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;

/** Compares the owners' rows of a window with another computation of it, for shadows and audits. */
public final class Differences {
    private static final Comparator<Comparison.Difference> BY_SIZE = Comparator.comparing((Comparison.Difference row) ->
                    row.ownerSum().subtract(row.otherSum()).abs())
            .thenComparingLong(row -> Math.abs(row.ownerCount() - row.otherCount()))
            .thenComparing(Comparison.Difference::tenant, Comparator.reverseOrder())
            .thenComparing(Comparison.Difference::meter, Comparator.reverseOrder());

    private final Epoch epoch;
    private final int limit;
    private final PriorityQueue<Comparison.Difference> largest = new PriorityQueue<>(BY_SIZE);
    private int rows;
    private int shared;
    private int differing;
    private double largestShare;

    private Differences(Epoch epoch, int limit) {
        this.epoch = epoch;
        this.limit = limit;
    }

    /** Both tables hold only the buckets to compare. It lists at most {@code limit} differences. */
    public static Comparison between(
            Window window, Epoch epoch, String version, long asOfS, RowTable owners, RowTable other, int limit) {
        Differences found = new Differences(epoch, limit);
        owners.forEach(row -> found.compare(owners, row, other, other.find(owners, row)));
        other.forEach(row -> {
            if (found.shared < other.size() && owners.find(other, row) == RowTable.ABSENT) {
                found.compare(owners, RowTable.ABSENT, other, row);
            }
        });
        List<Comparison.Difference> listed =
                found.largest.stream().sorted(BY_SIZE.reversed()).toList();
        return new Comparison(
                window, epoch.number(), version, true, asOfS, found.rows, found.differing, found.largestShare, listed);
    }

    /** Of comparisons of one window over different buckets. */
    static Comparison join(Collection<Comparison> parts, int limit) {
        Optional<Comparison> incomplete =
                parts.stream().filter(part -> !part.complete()).findFirst();
        Comparison any = parts.iterator().next();
        return incomplete.orElseGet(() -> new Comparison(
                any.window(),
                any.epoch(),
                any.version(),
                true,
                any.asOfS(),
                parts.stream().mapToInt(Comparison::rows).sum(),
                parts.stream().mapToInt(Comparison::differing).sum(),
                parts.stream().mapToDouble(Comparison::largestShare).max().orElseThrow(),
                parts.stream()
                        .flatMap(part -> part.largest().stream())
                        .sorted(BY_SIZE.reversed())
                        .limit(limit)
                        .toList()));
    }

    private void compare(RowTable owners, int ownerRow, RowTable other, int otherRow) {
        rows++;
        if (ownerRow != RowTable.ABSENT && otherRow != RowTable.ABSENT) {
            shared++;
            if (owners.isPlainlyEqual(ownerRow, other, otherRow)) {
                return;
            }
        }
        long ownerCount = ownerRow == RowTable.ABSENT ? 0 : owners.count(ownerRow);
        long otherCount = otherRow == RowTable.ABSENT ? 0 : other.count(otherRow);
        BigDecimal ownerSum = ownerRow == RowTable.ABSENT ? BigDecimal.ZERO : owners.sum(ownerRow);
        BigDecimal otherSum = otherRow == RowTable.ABSENT ? BigDecimal.ZERO : other.sum(otherRow);
        if (ownerCount == otherCount && ownerSum.compareTo(otherSum) == 0) {
            return;
        }
        differing++;
        double countShare = share(BigDecimal.valueOf(ownerCount), BigDecimal.valueOf(otherCount));
        largestShare = Math.max(largestShare, Math.max(countShare, share(ownerSum, otherSum)));
        Decoder series = ownerRow == RowTable.ABSENT ? other.series(otherRow) : owners.series(ownerRow);
        String tenant = series.getString();
        String owner = epoch.owner(Partitioner.bucket(tenant));
        largest.add(new Comparison.Difference(
                tenant, series.getString(), owner, ownerCount, ownerSum, otherCount, otherSum));
        if (largest.size() > limit) {
            largest.remove();
        }
    }

    private static double share(BigDecimal one, BigDecimal other) {
        BigDecimal gap = one.subtract(other).abs();
        return gap.signum() == 0
                ? 0
                : gap.divide(one.abs().max(other.abs()), MathContext.DECIMAL64).doubleValue();
    }
}

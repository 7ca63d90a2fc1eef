package dev.switchyard.core.ledger.reply;

import dev.switchyard.core.rows.LevelChange;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.Alignment;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.timeline.Bounds;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Compares the owners' rows of a window with another computation of it, for shadows and audits. */
public final class Differences {
    /** The ledger compares more than this on another thread, and not at all if their digests are equal. */
    public static final int MOST_ROWS_AT_ONCE = 20_000;

    private static final Comparator<Comparison.Difference> BY_SIZE = Comparator.comparing(
                    (Comparison.Difference row) -> !row.allowed())
            .thenComparing(row -> gap(row.ownerSum(), row.otherSum()))
            .thenComparingLong(row -> Math.abs(row.ownerCount() - row.otherCount()))
            .thenComparing(Comparison.Difference::tenant, Comparator.reverseOrder())
            .thenComparing(Comparison.Difference::meter, Comparator.reverseOrder())
            .thenComparing(Comparison.Difference::detail, Comparator.nullsLast(Comparator.reverseOrder()));

    /** More than an estimate in doubles can be off by. */
    private static final double ROUNDING = 1e-14;

    private final Epoch epoch;
    private final String version;
    private final int limit;
    private final PriorityQueue<Comparison.Difference> largest = new PriorityQueue<>(BY_SIZE);
    private final int clusterVersion;
    private final DistinctRows distinct;
    private ObjIntConsumer<RowTable> onForbidden = (table, row) -> {};
    private int rows;
    private int shared;
    private int differing;
    private int forbidden;
    private double largestShare;

    private Differences(Epoch epoch, String version, int limit) {
        this(epoch, version, limit, epoch.clusterVersion(), new OtherMembers());
    }

    private Differences(Epoch epoch, String version, int limit, int clusterVersion, OtherMembers rest) {
        this.clusterVersion = clusterVersion;
        distinct = new DistinctRows(clusterVersion, rest);
        this.version = version;
        this.epoch = epoch;
        this.limit = limit;
    }

    /** Both tables hold only the buckets to compare. It lists at most {@code limit} differences. */
    public static Comparison between(
            Window window, Epoch epoch, String version, long asOfS, RowTable owners, RowTable other, int limit) {
        Differences found = new Differences(epoch, version, limit);
        found.compare(pages -> pages.accept(owners, other));
        return found.result(window, asOfS);
    }

    /**
     * Of a guard's two sides, by the newest rules. So its result must be logged, and not worked out by each replica.
     *
     * @param forbidden hears each such row, as it is {@linkplain #judgedAs judged}
     */
    public static Comparison underGuard(
            Window window,
            Epoch epoch,
            RowTable candidate,
            RowTable base,
            OtherMembers rest,
            Consumer<ByteBuffer> forbidden) {
        Differences found =
                new Differences(epoch, Objects.requireNonNull(epoch.guard()).base(), 1, ClusterVersion.NEWEST, rest);
        found.onForbidden =
                (table, row) -> forbidden.accept(judgedAs(table.series(row).getString(), table.key(row)));
        found.compare(pages -> pages.accept(candidate, base));
        return found.result(window, 0);
    }

    /** The same for the stored rows that a guard judges together, which are the members of one distinct row. */
    public static ByteBuffer judgedAs(String tenant, RowKey key) {
        RowKey whole = key.aggregate() == Aggregate.DISTINCT
                ? new RowKey(key.meter(), key.aggregate(), key.dimensions(), null)
                : key;
        return ByteBuffer.wrap(whole.seriesOf(tenant).copy());
    }

    /** The same for any number of rows, of which it holds about a page at a time. */
    public static Comparison between(
            Window window, Epoch epoch, String version, long asOfS, Rows owners, Rows other, int limit) {
        Differences found = new Differences(epoch, version, limit);
        found.compare(pages -> forEachPage(owners, other, pages));
        return found.result(window, asOfS);
    }

    private static void forEachPage(Rows owners, Rows other, BiConsumer<RowTable, RowTable> receiver) {
        Alignment.forEach(
                owners.pages(BucketSet.ALL),
                other.pages(BucketSet.ALL),
                (left, right) -> receiver.accept(table(left), table(right)));
    }

    /** For rows that are known to be equal. */
    public static Comparison none(Window window, Epoch epoch, String version, long asOfS, long rows) {
        return new Comparison(
                window,
                epoch.number(),
                version,
                true,
                asOfS,
                (int) Math.min(Integer.MAX_VALUE, rows),
                0,
                0,
                0,
                List.of());
    }

    static RowTable table(Bytes block) {
        RowTable table = new RowTable();
        table.addAll(block);
        return table;
    }

    private void compare(Consumer<BiConsumer<RowTable, RowTable>> pages) {
        if (hasTolerance()) {
            pages.accept(distinct::survey);
        }
        pages.accept(this::comparePage);
    }

    private void comparePage(RowTable owners, RowTable other) {
        if (hasTolerance()) {
            distinct.turnTo(owners, other);
        }
        shared = 0;
        owners.forEach(row -> compare(owners, row, other, other.find(owners, row)));
        other.forEach(row -> {
            if (shared < other.size() && owners.find(other, row) == RowTable.ABSENT) {
                compare(owners, RowTable.ABSENT, other, row);
            }
        });
    }

    private Comparison result(Window window, long asOfS) {
        List<Comparison.Difference> listed =
                largest.stream().sorted(BY_SIZE.reversed()).toList();
        return new Comparison(
                window, epoch.number(), version, true, asOfS, rows, differing, forbidden, largestShare, listed);
    }

    /** Of comparisons of one window over different buckets. */
    public static Comparison join(Collection<Comparison> parts, int limit) {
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
                parts.stream().mapToInt(Comparison::forbidden).sum(),
                parts.stream().mapToDouble(Comparison::largestShare).max().orElseThrow(),
                parts.stream()
                        .flatMap(part -> part.largest().stream())
                        .sorted(BY_SIZE.reversed())
                        .limit(limit)
                        .toList()));
    }

    private void compare(RowTable owners, int ownerRow, RowTable other, int otherRow) {
        rows++;
        shared += ownerRow != RowTable.ABSENT && otherRow != RowTable.ABSENT ? 1 : 0;
        if (owners.isEqual(ownerRow, other, otherRow)) {
            return;
        }
        RowState ownerState = owners.state(ownerRow);
        RowState otherState = other.state(otherRow);
        RowTable table = ownerRow == RowTable.ABSENT ? other : owners;
        int row = ownerRow == RowTable.ABSENT ? otherRow : ownerRow;
        BigDecimal ownerSum = result(table.aggregate(row), ownerState);
        BigDecimal otherSum = result(table.aggregate(row), otherState);
        differing++;
        DistinctRows.Pair whole = distinct.around(table, row);
        BigDecimal ownerCount = BigDecimal.valueOf(whole == null ? ownerState.count() : whole.owners().count);
        BigDecimal otherCount = BigDecimal.valueOf(whole == null ? otherState.count() : whole.other().count);
        BigDecimal ownerValue = whole == null ? ownerSum : BigDecimal.valueOf(whole.owners().members);
        BigDecimal otherValue = whole == null ? otherSum : BigDecimal.valueOf(whole.other().members);
        GuardTerms guard = epoch.guard();
        if (whole != null && guard != null && (guard.byMember() || clusterVersion >= ClusterVersion.SECOND)) {
            // The base's number stays, since it is the measure.
            BigDecimal base = measure(ownerValue, otherValue);
            BigDecimal apart = base.add(BigDecimal.valueOf(whole.membersApart()));
            ownerValue = isOwnerTheBase() ? base : apart;
            otherValue = isOwnerTheBase() ? apart : base;
        }
        noteShare(ownerCount, otherCount);
        noteShare(ownerValue, otherValue);
        boolean allowed = guard != null
                && guard.allows(
                        table.key(row).meter(),
                        guard.tolerancePercent() == 0
                                ? 1
                                : Math.max(share(ownerCount, otherCount), share(ownerValue, otherValue)));
        Bounds bounds = guard == null || guard.bounds().isEmpty()
                ? null
                : guard.bounds().get(table.key(row).meter());
        if (bounds != null) {
            allowed = areWithin(bounds, ownerCount, otherCount)
                    && (whole == null ? areWithin(bounds, ownerSum, otherSum) : areWithin(bounds, whole));
        }
        if (guard != null && allowed && isBeyondShares(table.key(row), ownerState, otherState)) {
            allowed = guard.expectDiff().contains(table.key(row).meter());
        }
        if (!allowed) {
            forbidden++;
            onForbidden.accept(table, row);
        }
        Comparison.Difference least = largest.size() < limit ? null : largest.peek();
        if (least != null
                && (allowed != least.allowed()
                        ? allowed
                        : gap(ownerSum, otherSum).compareTo(gap(least.ownerSum(), least.otherSum())) < 0)) {
            return;
        }
        String tenant = table.series(row).getString();
        RowKey key = table.key(row);
        largest.add(new Comparison.Difference(
                tenant,
                key.meter(),
                epoch.owner(Partitioner.bucket(tenant)),
                ownerState.count(),
                ownerSum,
                otherState.count(),
                otherSum,
                detail(key, ownerState, otherState),
                allowed));
        if (largest.size() > limit) {
            largest.remove();
        }
    }

    /**
     * No share measures what only one side has. A level whose stop is missed bills for ever, and a period passes over a row
     * with no amount, and takes another window's.
     */
    private boolean isBeyondShares(RowKey key, RowState one, RowState other) {
        boolean lacksAmount = clusterVersion >= ClusterVersion.SECOND && hasAmount(one) != hasAmount(other);
        return switch (key.aggregate()) {
            case SUM, DISTINCT -> false;
            case MAX, MIN, LATEST -> lacksAmount;
            case LEVEL -> key.member() != null && (lacksAmount || one.count() == 0 || other.count() == 0);
        };
    }

    private static boolean hasAmount(RowState state) {
        return state.count() > state.withoutValue();
    }

    private boolean areWithin(Bounds bounds, BigDecimal owners, BigDecimal other) {
        return isOwnerTheBase() ? bounds.allow(owners, other) : bounds.allow(other, owners);
    }

    /** Members that are lost do not make up for those that are gained, since a period unites those of both versions. */
    private boolean areWithin(Bounds bounds, DistinctRows.Pair row) {
        DistinctRows.Side base = isOwnerTheBase() ? row.owners() : row.other();
        DistinctRows.Side candidate = isOwnerTheBase() ? row.other() : row.owners();
        BigDecimal members = BigDecimal.valueOf(base.members);
        return bounds.allow(members, BigDecimal.valueOf(base.members - base.alone))
                && bounds.allow(members, BigDecimal.valueOf(base.members + candidate.alone));
    }

    private static BigDecimal result(Aggregate aggregate, RowState state) {
        return aggregate == Aggregate.DISTINCT
                ? BigDecimal.valueOf(Long.signum(state.count() - state.withoutValue()))
                : state.amount().toBigDecimal();
    }

    private static @Nullable String detail(RowKey key, RowState owner, RowState other) {
        List<String> parts = new ArrayList<>();
        if (key.aggregate() != Aggregate.SUM) {
            String member = key.member();
            parts.add(key.aggregate()
                    + (member == null
                            ? ""
                            : " " + (key.aggregate() == Aggregate.LEVEL ? LevelChange.describe(member) : member)));
        }
        key.dimensions().forEach((name, value) -> parts.add(name + "=" + value));
        if (owner.withoutValue() != other.withoutValue()) {
            parts.add(owner.withoutValue() + " against " + other.withoutValue() + " without a value");
        }
        return parts.isEmpty() ? null : String.join(", ", parts);
    }

    /** An exact division costs more than all else here, so an estimate first rules out what cannot be the largest. */
    private void noteShare(BigDecimal one, BigDecimal other) {
        BigDecimal gap = gap(one, other);
        if (gap.doubleValue() > measure(one, other).doubleValue() * largestShare * (1 - ROUNDING)) {
            double share = share(one, other);
            largestShare = Math.max(largestShare, Double.isInfinite(share) ? 1 : share);
        }
    }

    private double share(BigDecimal owners, BigDecimal other) {
        BigDecimal gap = gap(owners, other);
        if (gap.signum() == 0) {
            return 0;
        }
        BigDecimal measure = measure(owners, other);
        return measure.signum() == 0
                ? Double.POSITIVE_INFINITY
                : gap.divide(measure, MathContext.DECIMAL64).doubleValue();
    }

    /** What a difference is a share of. */
    private BigDecimal measure(BigDecimal owners, BigDecimal other) {
        if (!hasTolerance()) {
            return owners.abs().max(other.abs());
        }
        return (isOwnerTheBase() ? owners : other).abs();
    }

    /** It is in shadow. Under the guard, the base is the other side. */
    private boolean isOwnerTheBase() {
        return !version.equals(Objects.requireNonNull(epoch.guard()).base());
    }

    /** False under a guard of release 0.3, whose comparisons must come out as they did until the second cluster version. */
    private boolean hasTolerance() {
        GuardTerms guard = epoch.guard();
        return guard != null && (guard.ofBase() || clusterVersion >= ClusterVersion.SECOND) && guard.allowsShares();
    }

    private static BigDecimal gap(BigDecimal one, BigDecimal other) {
        return one.subtract(other).abs();
    }
}

package dev.switchyard.core.adjustment;

import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowDifference;
import dev.switchyard.core.rows.RowFolder;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.rows.SortedRows;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Adjustments as they are stored: those of one window and bucket that were made together. They have consecutive
 * positions, in the order of their rows.
 *
 * @param position the first one's; 0 until the ledger numbers them
 * @param size how many there are: the members of a distinct meter are one
 * @param rows sorted; adding them to the window's rows, after those of earlier blocks, gives the adjusted rows
 * @param members all that the restated distinct meters among them now hold
 * @param memberCount set in place of those, if it is a part of the difference of one meter that has too many to list
 */
public record AdjustmentBlock(
        long position,
        int size,
        long atS,
        Window window,
        int bucket,
        boolean restated,
        String version,
        Bytes rows,
        Bytes members,
        @Nullable Long memberCount) {
    private static final int BACKFILLED = 0;
    private static final int RESTATED = 1;
    private static final int RESTATED_WITH_COUNT = 2;

    /** The rows must be merged. */
    public static List<AdjustmentBlock> backfilled(Window window, String version, Bytes rows) {
        return byBucket(rows).entrySet().stream()
                .map(bucket -> of(
                        window,
                        bucket.getKey(),
                        false,
                        version,
                        bucket.getValue().bytes(),
                        Bytes.EMPTY))
                .toList();
    }

    /** Says that the version made no row of some backfilled events. It gets no position, and readers never see it. */
    public static AdjustmentBlock empty(Window window, int bucket, String version) {
        return of(window, bucket, false, version, Bytes.EMPTY, Bytes.EMPTY);
    }

    /** What turns the adjusted rows into those that were computed again. None if they are equal. */
    public static List<AdjustmentBlock> restated(Window window, String version, RowTable adjusted, RowTable again) {
        return restated(window, version, RowDifference.between(adjusted, again), again);
    }

    /** @param again has every member of the distinct meters among the differences */
    public static List<AdjustmentBlock> restated(Window window, String version, Bytes differences, RowTable again) {
        return byBucket(differences).entrySet().stream()
                .map(bucket -> {
                    Bytes rows = bucket.getValue().bytes();
                    return of(window, bucket.getKey(), true, version, rows, membersOf(rows, again, bucket.getKey()));
                })
                .toList();
    }

    /** By window, the buckets of the blocks that a source gives. */
    public static Map<Window, BucketSet> bucketsOf(Consumer<Consumer<AdjustmentBlock>> source) {
        Map<Window, BitSet> bits = new HashMap<>();
        source.accept(block ->
                bits.computeIfAbsent(block.window, first -> new BitSet()).set(block.bucket));
        Map<Window, BucketSet> buckets = new TreeMap<>();
        bits.forEach((window, some) -> buckets.put(window, BucketSet.of(some.stream())));
        return buckets;
    }

    private static Map<Integer, Encoder> byBucket(Bytes rows) {
        Map<Integer, Encoder> buckets = new TreeMap<>();
        SortedRows sorted = new SortedRows(List.of(rows));
        RowReader row = sorted.reader();
        for (int i = 0; i < sorted.size(); i++) {
            sorted.moveTo(i, row).copyTo(buckets.computeIfAbsent(row.bucket(), added -> new Encoder()));
        }
        return buckets;
    }

    private static Bytes membersOf(Bytes changed, RowTable again, int bucket) {
        Set<RowName> meters = new HashSet<>();
        for (RowReader row = new RowReader(changed); row.next(); ) {
            if (row.aggregate() == Aggregate.DISTINCT) {
                meters.add(RowName.of(row));
            }
        }
        Encoder members = new Encoder();
        for (RowReader row = new RowReader(meters.isEmpty() ? Bytes.EMPTY : again.block(bucket)); row.next(); ) {
            if (meters.contains(RowName.of(row))) {
                row.copyTo(members);
            }
        }
        return members.bytes();
    }

    private static AdjustmentBlock of(
            Window window, int bucket, boolean restated, String version, Bytes rows, Bytes members) {
        return new AdjustmentBlock(0, sizeOf(rows), 0, window, bucket, restated, version, rows, members, null);
    }

    private static int sizeOf(Bytes rows) {
        int[] size = {0};
        fold(rows, row -> size[0]++);
        return size[0];
    }

    private static void fold(Bytes rows, Consumer<Row> out) {
        RowFolder folder = new RowFolder(out);
        for (RowReader row = new RowReader(rows); row.next(); ) {
            folder.add(row);
        }
        folder.flush();
    }

    AdjustmentBlock numbered(long firstPosition, long timeS) {
        return new AdjustmentBlock(
                firstPosition, size, timeS, window, bucket, restated, version, rows, members, memberCount);
    }

    public AdjustmentBlock withMemberCount(long count) {
        return new AdjustmentBlock(position, size, atS, window, bucket, restated, version, rows, Bytes.EMPTY, count);
    }

    public long lastPosition() {
        return position + size - 1;
    }

    /** With one tenant's rows only, and so good for nothing but adding them. */
    public AdjustmentBlock narrowedTo(String tenant) {
        return narrowedTo(RowReader.rowsOf(tenant, rows));
    }

    /** Likewise with only these of its rows. */
    public AdjustmentBlock narrowedTo(Bytes some) {
        return new AdjustmentBlock(position, size, atS, window, bucket, restated, version, some, Bytes.EMPTY, null);
    }

    /**
     * The first few after a position. As objects they take many times their bytes, so no others are made.
     *
     * @param tenant null for all
     * @param mostBytes it lists no more once those so far take this much of the block
     */
    public List<Adjustment> adjustments(long afterPosition, @Nullable String tenant, int limit, int mostBytes) {
        Map<Long, Row> chosen = new LinkedHashMap<>();
        long[] next = {position};
        RowFolder folder = new RowFolder(row -> {
            long at = next[0]++;
            if (at > afterPosition && chosen.size() < limit && (tenant == null || tenant.equals(row.tenant()))) {
                chosen.put(at, row);
            }
        });
        RowReader row = new RowReader(rows);
        int startOffset = rows.offset();
        boolean full = false;
        while (!full && row.next()) {
            folder.add(row);
            startOffset = chosen.isEmpty() ? row.end() : startOffset;
            full = chosen.size() == limit || row.end() - startOffset >= mostBytes;
        }
        if (!full) { // Otherwise a distinct meter may lack members yet.
            folder.flush();
        }
        Set<RowName> names = chosen.values().stream()
                .map(each -> RowName.of(each, Objects.requireNonNullElse(each.aggregate(), Aggregate.SUM)))
                .collect(Collectors.toSet());
        Map<RowName, Adjustment.State> states = statesOf(names, rows, restated ? members : rows);
        return chosen.entrySet().stream()
                .map(each -> adjustment(each.getKey(), each.getValue(), states))
                .toList();
    }

    private Adjustment adjustment(long at, Row row, Map<RowName, Adjustment.State> states) {
        Aggregate aggregate = row.aggregate();
        Adjustment.State state = aggregate == null ? null : states.get(RowName.of(row, aggregate));
        BigDecimal value = row.value();
        if (memberCount != null) {
            value = BigDecimal.valueOf(memberCount);
        } else if (aggregate == Aggregate.DISTINCT) {
            List<String> names = state == null || state.members() == null ? List.of() : state.members();
            state = new Adjustment.State(null, names);
            value = BigDecimal.valueOf(names.size());
        }
        return new Adjustment(
                at,
                Durations.format(window.sizeS()),
                Instant.ofEpochSecond(window.startS()),
                row.tenant(),
                row.meter(),
                row.count(),
                row.sum(),
                row.withoutValue(),
                restated ? "restated" : "backfill",
                version,
                Instant.ofEpochSecond(atS),
                aggregate == null ? null : aggregate.toString(),
                aggregate == null ? null : row.dimensions(),
                aggregate == null ? null : value,
                state);
    }

    private static Map<RowName, Adjustment.State> statesOf(Set<RowName> wanted, Bytes rows, Bytes members) {
        Map<RowName, Adjustment.State> states = new HashMap<>();
        for (RowReader row = new RowReader(rows); row.next(); ) {
            if (row.aggregate() == Aggregate.LATEST && !row.sum().isAbsent() && wanted.contains(RowName.of(row))) {
                states.put(
                        RowName.of(row),
                        new Adjustment.State(
                                Instant.ofEpochSecond(0, row.state().timeNanos()), null));
            }
        }
        Map<RowName, List<String>> names = new HashMap<>();
        for (RowReader row = new RowReader(members); row.next(); ) {
            String member = row.aggregate() == Aggregate.DISTINCT ? row.key().member() : null;
            if (member != null && wanted.contains(RowName.of(row))) {
                names.computeIfAbsent(RowName.of(row), added -> new ArrayList<>())
                        .add(member);
            }
        }
        names.forEach((name, all) -> states.put(
                name, new Adjustment.State(null, all.stream().sorted().toList())));
        return states;
    }

    /** Throws {@link MalformedException} unless its rows are readable, in its bucket, and as many as it says. */
    public void check() {
        boolean sound = size > 0 && sizeOf(rows) == size;
        fold(members, row -> {});
        for (RowReader row = new RowReader(rows); sound && row.next(); ) {
            sound = row.bucket() == bucket;
        }
        if (!sound) {
            throw new MalformedException("the adjustments of " + window + " are out of place");
        }
    }

    public Encoder write(Encoder out) {
        out.putVarint(position).putVarint(size).putVarint(atS);
        out.putVarint(window.sizeS()).putSigned(window.startS()).putVarint(bucket);
        out.putByte(memberCount != null ? RESTATED_WITH_COUNT : restated ? RESTATED : BACKFILLED);
        out.putString(version).putBytes(rows).putBytes(members);
        return memberCount == null ? out : out.putVarint(memberCount);
    }

    public static AdjustmentBlock read(Decoder in) {
        long position = in.getVarint();
        int size = in.getInt();
        long atS = in.getVarint();
        Window window = new Window(in.getVarint(), in.getSigned());
        int bucket = in.getInt();
        int kind = in.getByte();
        return new AdjustmentBlock(
                position,
                size,
                atS,
                window,
                bucket,
                kind != BACKFILLED,
                in.getString(),
                in.getBytes(),
                in.getBytes(),
                kind == RESTATED_WITH_COUNT ? Long.valueOf(in.getVarint()) : null);
    }

    /** Roughly its encoded size. */
    public int bytes() {
        return 32 + rows.length() + members.length();
    }
}

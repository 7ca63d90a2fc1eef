import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.rows.*;
import dev.switchyard.core.spill.*;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.*;
import dev.switchyard.storage.RocksSealedStore;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.stream.IntStream;

/**
 * The option that lost, as a prototype on the ledger's own store, with no cluster. As each hour seals, it applies that hour's
 * changes to a stored level for each key, and writes a row of level times seconds for each tenant and dimension that runs.
 * It has no expiry, corrections, smaller windows or shards. Compile it with YearOfLevels.java, and run: END LIFE FOLDER
 */
public class FoldAtSealing {
    static final long NANOS = 1_000_000_000;
    /** By bucket and then by row: the sum of its keys' levels, and how far this hour's value is from that times an hour. */
    static final List<Map<ByteBuffer, BigDecimal[]>> running = new ArrayList<>();

    public static void main(String[] args) throws Exception {
        YearOfLevels.firstS = Long.parseLong(args[0]) - 3600L * YearOfLevels.HOURS;
        int life = YearOfLevels.life = Integer.parseInt(args[1]);
        IntStream.range(0, Partitioner.BUCKETS).forEach(bucket -> running.add(new HashMap<>()));
        try (RocksSealedStore store = RocksSealedStore.open(Path.of(args[2]), null)) {
            long sealingNs = 0;
            for (int hour = 0; hour < life + YearOfLevels.MONTH; hour++) {
                Map<Integer, Encoder> changes = YearOfLevels.changes(hour);
                long startNs = System.nanoTime();
                apply(window(hour), changes, store.adjustments());
                if (hour >= life) { // Every machine runs by now.
                    store.put(window(hour), hour + 1, Bytes.utf8("header"), Source.of(values()));
                    sealingNs += System.nanoTime() - startNs;
                } else if (hour == life - 1) {
                    values();
                }
            }
            System.out.printf("sealing: %.0f ms an hour%n", sealingNs / 1e6 / YearOfLevels.MONTH);
            System.out.printf("disk: %d MB%n", Files.walk(Path.of(args[2], "db")).mapToLong(file -> file.toFile().length()).sum() >> 20);

            long startNs = System.nanoTime();
            for (int tenant = 0; tenant < 200; tenant++) {
                RowTable month = new RowTable();
                for (int hour = life; hour < life + YearOfLevels.MONTH; hour++) {
                    store.rows(window(hour)).of("t-" + tenant).forEach(month::addAll);
                }
                long billed = Row.merged(List.of(month.encode())).stream().mapToLong(row -> row.value().longValueExact()).sum();
                if (billed != YearOfLevels.right(tenant, window(life).startS(), window(life + YearOfLevels.MONTH).startS())) {
                    throw new AssertionError("t-" + tenant);
                }
            }
            System.out.printf("one tenant's month, exact: %.1f ms%n", (System.nanoTime() - startNs) / 1e6 / 200);

            startNs = System.nanoTime();
            for (int first = 0; first < Partitioner.BUCKETS; first += 256) {
                RowTable month = new RowTable();
                BucketSet buckets = BucketSet.of(IntStream.range(first, first + 256));
                for (int hour = life; hour < life + YearOfLevels.MONTH; hour++) {
                    store.rows(window(hour)).pages(buckets).forEach(page -> month.addAll(page.rows()));
                }
            }
            System.out.printf("all tenants' month, on one thread: %.1f s%n", (System.nanoTime() - startNs) / 1e9);
        }
    }

    static Window window(int hour) {
        return new Window(3600, YearOfLevels.firstS + 3600L * hour);
    }

    /** This load changes a key at most once in an hour, so it needs no sorting. */
    static void apply(Window window, Map<Integer, Encoder> changes, SortedStore levels) {
        changes.forEach((bucket, block) -> {
            for (RowReader row = new RowReader(block.bytes()); row.next(); ) {
                LevelChange change = LevelChange.of(row);
                Encoder name = new Encoder().putBytes(row.tenantBytes()).putBytes(row.meterBytes());
                byte[] key = new Encoder().putRaw(name.bytes()).putRaw(change.key()).bytes().copy();
                BigDecimal seconds = BigDecimal.valueOf(change.timeNanos() - window.startS() * NANOS, 9);
                Decoder before = new Decoder(levels.get(key));
                if (before.hasMore()) {
                    rise(bucket, name, before.getBytes(), new BigDecimal(before.getString()).negate(), seconds);
                }
                rise(bucket, name, change.dimensions(), row.sum().toBigDecimal(), seconds);
                levels.put(key, new Encoder().putBytes(change.dimensions()).putString(row.sum().toBigDecimal().toString()).bytes());
            }
        });
    }

    static void rise(int bucket, Encoder name, Bytes dimensions, BigDecimal by, BigDecimal afterSeconds) {
        ByteBuffer row = ByteBuffer.wrap(new Encoder().putRaw(name.bytes()).putBytes(dimensions).bytes().copy());
        BigDecimal[] sums = running.get(bucket).computeIfAbsent(row, first -> new BigDecimal[] {BigDecimal.ZERO, BigDecimal.ZERO});
        sums[0] = sums[0].add(by);
        sums[1] = sums[1].subtract(by.multiply(afterSeconds));
    }

    static List<Page> values() {
        List<Page> pages = new ArrayList<>();
        for (int bucket = 0; bucket < Partitioner.BUCKETS; bucket++) {
            Encoder out = new Encoder();
            running.get(bucket).forEach((row, sums) -> {
                Decoder name = new Decoder(Bytes.of(row.array()));
                LevelTotals.write(name.getBytes(), name.getBytes(), name.getBytes(), sums[0].multiply(BigDecimal.valueOf(3600)).add(sums[1]), out);
                sums[1] = BigDecimal.ZERO;
            });
            if (out.size() > 0) {
                pages.addAll(Page.of(bucket, out.bytes()));
            }
        }
        return pages;
    }
}

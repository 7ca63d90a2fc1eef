package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.table.*;
import dev.switchyard.core.rows.*;
import dev.switchyard.core.spill.*;
import dev.switchyard.core.timeline.*;
import dev.switchyard.protocol.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * CPU ns a row for each stage of one window: four flushes of a million events, from Zipf tenants with four meters. The first
 * two figures are for each row committed, and the rest for each row read. Compile it, and give it the number of tenants.
 */
public final class RowBench {
    public static void main(String[] args) {
        int tenants = Integer.parseInt(args[0]);
        SplittableRandom random = new SplittableRandom(1);
        List<Bytes> blocks = new ArrayList<>();
        int committed = 0;
        for (int flush = 0; flush < 4; flush++) {
            Map<Integer, Integer> counts = new LinkedHashMap<>();
            for (int i = 0; i < 1_000_000; i++) {
                counts.merge(4 * (int) Math.pow(tenants, random.nextDouble()) + random.nextInt(4), 1, Integer::sum);
            }
            Encoder out = new Encoder();
            for (Map.Entry<Integer, Integer> row : counts.entrySet()) {
                out.putString("load-" + row.getKey() / 4)
                        .putString(List.of("egress_bytes", "api_calls", "cpu_millis", "storage_bytes").get(row.getKey() % 4))
                        .putVarint(row.getValue());
                new Amount().set((long) random.nextInt(10_000) * row.getValue(), 3).write(out);
            }
            blocks.addAll(Page.cut(out.bytes(), 512 << 10).toList());
            committed += counts.size();
        }
        Epoch epoch = Epoch.first("v1");
        long[] best = new long[5];
        Arrays.fill(best, Long.MAX_VALUE);
        int read = 0;
        for (int round = 0; round < 12; round++) {
            RowSpace space = new RowSpace(new HeapFiles(), Runnable::run);
            SpillTable table = space.table();
            List<Page> pages = new ArrayList<>();
            List<Bytes> sorted = new ArrayList<>();
            RowSorter sorter = new RowSorter(new HeapFiles());
            long add = time(() -> blocks.forEach(block -> {
                table.add(Share.all(block));
                space.maintain();
            }));
            long sum = time(() -> table.rows().pages(BucketSet.ALL).forEach(pages::add));
            long sort = time(() -> pages.forEach(page -> sorter.addUnique(0, page.rows())));
            long interleave = time(() -> sorter.pages().forEach(page -> sorted.add(page.rows())));
            JsonParts json = new JsonParts();
            long render = time(() -> json.parts(json.object(Map.of(), json.array("totals", json.rows(Source.of(sorted), epoch::owner))))
                    .forEach(part -> {}));
            read = (int) sorted.stream().mapToLong(block -> Page.cut(block, 1).toList().size()).sum();
            long[] all = {add / committed, sum / committed, sort / read, interleave / read, render / read};
            Arrays.setAll(best, i -> Math.min(best[i], all[i]));
        }
        System.out.printf("%d rows committed, %d read: group and merge %d, add up %d; sort %d, interleave %d, render %d%n",
                committed, read, best[0], best[1], best[2], best[3], best[4]);
    }

    private static long time(Runnable task) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        task.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    }
}

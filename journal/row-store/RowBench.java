package dev.switchyard.core.ledger;

import dev.switchyard.core.rows.RowCheck;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** CPU ns a row for each stage of one window of 2M rows, drawn from so many tenants with 10 meters each. */
public final class RowBench {
    private static final int ROWS = 2_000_000;

    public static void main(String[] args) {
        int tenants = Integer.parseInt(args[0]);
        SplittableRandom random = new SplittableRandom(1);
        List<Bytes> blocks = new ArrayList<>();
        for (int block = 0; block < ROWS / 2000; block++) {
            Encoder out = new Encoder();
            for (int i = 0; i < 2000; i++) {
                Encoder series = new Encoder().putString("tenant-" + random.nextInt(tenants)).putString("meter-" + random.nextInt(10));
                RowReader.write(out, series.array(), 0, series.size(), 1, new Amount().set(random.nextInt(100_000), random.nextInt(10) == 0 ? 3 : 0));
            }
            blocks.add(out.bytes());
        }
        long[] best = {Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE};
        for (int round = 0; round < 6; round++) {
            long[] merging = {0};
            RowSpace space = new RowSpace(new HeapFiles(), task -> merging[0] += time(task));
            SpillTable table = space.table();
            List<Page> pages = new ArrayList<>();
            RowSorter sorter = new RowSorter(new HeapFiles());
            long check = time(() -> blocks.forEach(RowCheck::applies));
            long add = time(() -> blocks.forEach(block -> {
                table.add(Share.all(block));
                space.maintain();
            }));
            long seal = time(() -> table.rows().pages(BucketSet.ALL).forEach(pages::add));
            long sort = time(() -> pages.forEach(page -> sorter.addUnique(0, page.rows())));
            long interleave = time(() -> sorter.pages().forEach(page -> {}));
            long[] all = {check, add - merging[0], merging[0], seal, sort, interleave};
            java.util.Arrays.setAll(best, i -> Math.min(best[i], all[i] / ROWS));
        }
        System.out.printf("check %d, group %d, merges %d, seal %d; read: sort %d, interleave %d%n", best[0], best[1], best[2], best[3], best[4], best[5]);
    }

    private static long time(Runnable task) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        task.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    }
}

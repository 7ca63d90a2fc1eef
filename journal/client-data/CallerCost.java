import dev.switchyard.client.*;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.*;

/**
 * What filling an EventBatch costs its caller, for events with four fields of data. The caller's own objects are made
 * beforehand. java -cp 'LIB/*' CallerCost.java record|reused. The first case also runs on release 0.2, with the other cut out.
 */
public class CallerCost {
    public static void main(String[] args) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        Random random = new Random(1);
        int n = 2000;
        UsageEvent[] events = new UsageEvent[n];
        Series[] series = new Series[n];
        String[][] texts = new String[n][];
        for (int i = 0; i < n; i++) {
            String id = i % 2 == 0 ? UUID.randomUUID().toString() : "evt_" + Long.toString(random.nextLong(1L << 62, Long.MAX_VALUE), 32).repeat(2);
            texts[i] = new String[] {id, "eu-west-" + i % 3, "m6g.xlarge", "vm-" + Integer.toHexString(random.nextInt())};
            events[i] = new UsageEvent("tenant-" + random.nextInt(40_000), "cpu_seconds", "/hosts/h-" + random.nextInt(4000), id,
                    Instant.now(), BigDecimal.valueOf(random.nextInt(99999), 3),
                    Map.of("region", texts[i][1], "sku", texts[i][2], "resource", texts[i][3], "ms", random.nextInt(4096)));
            series[i] = Series.of(events[i].tenant(), events[i].meter(), events[i].source());
        }
        EventBatch batch = new EventBatch();
        EventData data = new EventData(); // reused
        double[] ns = new double[9];
        long garbage = 0;
        for (int round = 0; round < ns.length; round++) {
            long start = threads.getCurrentThreadCpuTime(), bytes = threads.getCurrentThreadAllocatedBytes();
            for (int pass = 0; pass < 500; pass++) {
                batch.clear();
                if (args[0].equals("record")) for (UsageEvent event : events) batch.add(event);
                else for (int i = 0; i < n; i++) batch.add(series[i], texts[i][0], i, i, 3, data.clear().put("region", texts[i][1]).put("sku", texts[i][2]).put("resource", texts[i][3]).put("ms", i)); // reused
            }
            ns[round] = (threads.getCurrentThreadCpuTime() - start) / (500.0 * n);
            garbage = (threads.getCurrentThreadAllocatedBytes() - bytes) / (500 * n);
        }
        Arrays.sort(ns);
        System.out.printf("%s: %.0f ns and %d bytes of garbage an event%n", args[0], ns[4], garbage);
    }
}

import dev.switchyard.client.EventBatch;
import dev.switchyard.client.Series;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.api.Adjustments;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Backfills events flat out, in order of time over ten minutes of some hours ago, and checks the adjustments of the
 * largest size. It also times the 2s windows meanwhile. Arguments: a URL, a token, millions of events, tenants, hours ago.
 */
public class BackfillBench {
    public static void main(String[] args) throws Exception {
        long events = Long.parseLong(args[2]) * 1_000_000;
        Series[] series = new Series[Integer.parseInt(args[3])];
        for (int i = 0; i < series.length; i++) series[i] = Series.of("tenant-" + i, "calls", "archive");
        ClusterApi api = new ClusterApi(new Endpoints(List.of(URI.create(args[0])), args[1], null));
        long after = 0;
        for (long before = -1; before < after; after = api.adjustments(after, "-", 1, Duration.ZERO).next()) before = after;
        AtomicLong slowestMs = new AtomicLong();
        Thread watcher = new Thread(() -> {
            for (long startS = System.currentTimeMillis() / 2000 * 2; ; startS += 2) {
                api.window(new Window(2, startS), "-", Duration.ofSeconds(60));
                slowestMs.accumulateAndGet(System.currentTimeMillis() - (startS + 4) * 1000, Math::max);
            }
        });
        watcher.setDaemon(true);
        watcher.start();
        long fromNanos = (System.currentTimeMillis() / 3_600_000 - Long.parseLong(args[4])) * 3_600_000_000_000L;
        AtomicLong counted = new AtomicLong();
        long start = System.nanoTime();
        try (SwitchyardClient client = SwitchyardClient.builder().url(args[0]).token(args[1]).backfill(true).connect()) {
            for (long sent = 0; sent < events; ) {
                EventBatch batch = new EventBatch();
                for (int i = 0; i < 2000; i++, sent++) {
                    batch.add(series[(int) (sent % series.length)], start, sent, fromNanos + 600_000_000_000L / events * sent, 1, 0);
                }
                client.send(batch).thenAccept(result -> counted.addAndGet(result.count(Verdict.ADJUSTED) + result.count(Verdict.DUPLICATE)));
            }
        }
        System.out.printf("%d of %d answered in %.1f s%n", counted.get(), events, (System.nanoTime() - start) / 1e9);
        long billed = 0, records = 0;
        for (Adjustments page; billed < events && !(page = api.adjustments(after, null, 10_000, Duration.ofSeconds(20))).adjustments().isEmpty(); after = page.next()) {
            records += page.adjustments().size();
            billed += page.adjustments().stream().filter(each -> each.window().equals("1h")).mapToLong(each -> each.count()).sum();
        }
        System.out.printf("%d billed in %d adjustments, all read after %.1f s; slowest window %d ms%n", billed, records, (System.nanoTime() - start) / 1e9, slowestMs.get());
    }
}

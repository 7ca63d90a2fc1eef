import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.protocol.Verdict;
import java.time.Instant;
import java.util.concurrent.atomic.LongAdder;

/** Sends 100,000 events a second for 30 s, and prints what became of them. Arguments: URL, token, waitForStalledLogs. */
public class StalledLogs {
    public static void main(String[] args) throws Exception {
        SwitchyardClient client = SwitchyardClient.builder().url(args[0]).token(args[1])
                .memoryBytes(8 << 20).waitForStalledLogs(Boolean.parseBoolean(args[2])).connect();
        LongAdder accepted = new LongAdder();
        LongAdder unknown = new LongAdder();
        new Thread(() -> {
            for (int s = 3; s <= 30; s += 3) {
                java.util.concurrent.locks.LockSupport.parkNanos(3_000_000_000L);
                System.out.print(s + " s: " + accepted.sumThenReset() / 3 + "/" + unknown.sumThenReset() / 3 + "; ");
            }
            System.out.println();
            System.exit(0);
        }).start();
        for (long id = System.nanoTime(); ; Thread.sleep(10)) {
            EventBatch batch = new EventBatch();
            Instant now = Instant.now();
            for (int i = 0; i < 1000; i++) {
                batch.add(UsageEvent.of("tenant-" + i, "calls", "edge", "id-" + id++, now, 1));
            }
            client.send(batch).thenAccept(result -> {
                accepted.add(result.count(Verdict.ACCEPTED));
                unknown.add(result.count(Verdict.UNKNOWN));
            });
        }
    }
}

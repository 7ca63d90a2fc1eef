import dev.switchyard.client.BatchResult;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.Series;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.protocol.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends events, waits out lateness, and sends them all again, as a rewound source does. A second client sends
 * 100,000 live events a second meanwhile, and times their acks. Arguments: a URL, a token, millions of events, seconds to
 * wait, and a command that drops the identity files from the page cache.
 */
public class RewindBench {
    static final int BATCH = 2000;
    static final Series[] SERIES = new Series[4000];
    static final List<Long> ACKS_MS = Collections.synchronizedList(new ArrayList<>());

    static EventBatch batch(long stream, long number, long timeMs) {
        EventBatch batch = new EventBatch();
        for (int i = 0; i < BATCH; i++) {
            // One event in a hundred is up to 10 s late.
            long lateMs = i % 100 == 0 ? (number * 31 + i) % 10_000 : 0;
            batch.add(SERIES[(int) ((number * BATCH + i) % SERIES.length)], stream, number * BATCH + i, (timeMs - lateMs) * 1_000_000, 1, 0);
        }
        return batch;
    }

    static void pass(String name, SwitchyardClient client, long stream, long[] timesMs, int batches, Verdict expected, long rate) throws Exception {
        Semaphore flying = new Semaphore(64);
        AtomicLong right = new AtomicLong();
        ACKS_MS.clear();
        long start = System.nanoTime();
        for (int number = 0; number < batches; number++) {
            flying.acquire();
            LockSupport.parkNanos(start + number * (BATCH * 1_000_000_000L / rate) - System.nanoTime());
            if (expected == Verdict.ACCEPTED) {
                timesMs[number] = System.currentTimeMillis();
            }
            client.send(batch(stream, number, timesMs[number])).thenAccept((BatchResult result) -> {
                for (int i = 0; i < BATCH; i++) right.addAndGet(result.verdict(i) == expected && !result.mayHaveCounted(i) ? 1 : 0);
                flying.release();
            });
        }
        flying.acquire(64);
        report("%s: %.0f events/s, %d of %d %s".formatted(name, batches * BATCH * 1e9 / (System.nanoTime() - start), right.get(), (long) batches * BATCH, expected));
    }

    static void report(String what) {
        List<Long> acks = new ArrayList<>(ACKS_MS);
        Collections.sort(acks);
        System.out.printf("%s; live acks p50 %d ms, p99 %d, most %d%n", what, acks.get(acks.size() / 2), acks.get(acks.size() * 99 / 100), acks.get(acks.size() - 1));
    }

    public static void main(String[] args) throws Exception {
        for (int i = 0; i < SERIES.length; i++) SERIES[i] = Series.of("tenant-" + i, "calls", "kafka");
        SwitchyardClient source = SwitchyardClient.builder().url(args[0]).token(args[1]).connect();
        SwitchyardClient live = SwitchyardClient.builder().url(args[0]).token(args[1]).connect();
        Thread sender = new Thread(() -> {
            long start = System.nanoTime();
            for (long number = 0; ; number++) {
                long due = start + number * 20_000_000;
                LockSupport.parkNanos(due - System.nanoTime());
                try {
                    live.send(batch(2, number, System.currentTimeMillis())).thenRun(() -> ACKS_MS.add((System.nanoTime() - due) / 1_000_000));
                } catch (Exception e) {
                    return;
                }
            }
        });
        sender.start();
        long[] timesMs = new long[Integer.parseInt(args[2]) * 1_000_000 / BATCH];
        pass("first", source, 1, timesMs, timesMs.length, Verdict.ACCEPTED, 1_000_000);
        Thread.sleep(10_000);
        ACKS_MS.clear();
        Thread.sleep(Long.parseLong(args[3]) * 1000 - 10_000);
        report("quiet");
        pass("rewound flat out", source, 1, timesMs, timesMs.length, Verdict.DUPLICATE, Long.MAX_VALUE);
        pass("rewound", source, 1, timesMs, timesMs.length / 2, Verdict.DUPLICATE, 520_000);
        new ProcessBuilder("sh", "-c", args[4]).inheritIO().start().waitFor();
        pass("rewound, not in the page cache", source, 1, timesMs, timesMs.length / 2, Verdict.DUPLICATE, 520_000);
        pass("never sent", source, 3, timesMs, 1000, Verdict.TOO_LATE, Long.MAX_VALUE);
        System.exit(0);
    }
}

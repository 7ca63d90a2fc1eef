package dev.switchyard.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Computation;
import dev.switchyard.core.worker.Task;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meter;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** One run on real threads, with a clock by which its job is always busy. */
class ParallelRunTest {
    private static final long START_S = 1_800_000_000;
    static final Settings SETTINGS = new Settings(List.of(4L), 60, 0, 1, 1, 1, 5);
    static final List<Bytes> LOG = log();

    private final Map<String, List<Bytes>> blocks = new TreeMap<>();

    @Test
    void everyCommitHoldsTheSameTotalsOnManyThreadsAsOnOne() {
        Set<Thread> used = ConcurrentHashMap.newKeySet();
        Job job = (event, meters) -> {
            used.add(Thread.currentThread());
            meters.addAsSent();
            meters.add(Meter.latest("last").by("region", event.data().get("region")), event.value());
            meters.addDistinct(Meter.distinct("users"), event.data().get("user"));
        };
        Map<String, List<Row>> alone = rowsByTickAndWindow(computation(job, 1));
        assertThat(rowsByTickAndWindow(computation(job, 5)))
                .hasSizeGreaterThan(20)
                .isEqualTo(alone);
        assertThat(used).hasSizeGreaterThan(2);
    }

    @Test
    void theEventThatThrewOnAnotherThreadIsNamed() {
        Computation computation = computation(
                (event, meters) -> {
                    if (event.id().equals("12-1003")) {
                        throw new IllegalStateException("no price");
                    }
                },
                5);
        assertThatThrownBy(() -> rowsByTickAndWindow(computation)).hasMessage("no price");
        assertThat(computation.current())
                .isNotNull()
                .matches(event -> event.id().equals("12-1003"));
    }

    private Computation computation(Job job, int maxParts) {
        AtomicLong reads = new AtomicLong();
        // Time passes only between the start and the end of the work, which is every third reading.
        LoadedThreads threads =
                new LoadedThreads(() -> job, maxParts, () -> reads.getAndIncrement() / 3 * 1_000_000_000);
        Task task = new Task(Lane.owner("v1"), 0, 0, 0, null);
        return new Computation(SETTINGS, task, Checkpoint.START, threads, "b", 4096, this::keep);
    }

    private void keep(Commit chunk) {
        for (Commit.Block block : chunk.blocks()) {
            blocks.computeIfAbsent(chunk.toS() + " " + block.windowStartS(), key -> new ArrayList<>())
                    .add(block.rows());
        }
    }

    private Map<String, List<Row>> rowsByTickAndWindow(Computation computation) {
        blocks.clear();
        for (int index = 0; index < LOG.size(); index++) {
            computation.apply(index, LOG.get(index));
        }
        Map<String, List<Row>> rows = new TreeMap<>();
        blocks.forEach((key, ofOne) -> rows.put(key, Row.merged(ofOne)));
        return rows;
    }

    private static List<Bytes> log() {
        SplittableRandom random = new SplittableRandom(1);
        BlockWriter writer = new BlockWriter(new IdentityKey(1, 2));
        List<Bytes> log = new ArrayList<>(List.of(new PartitionEntry.Barrier(0).encode()));
        for (int second = 0; second <= 20; second++) {
            for (EventReader event = new EventReader(events(second, random)); event.next(); ) {
                writer.add(event, new Fingerprints());
            }
            long[] tick = {START_S + second};
            Advance advance = second == 0
                    ? new Advance(0, 0, List.of(Epoch.first("v1")), tick)
                    : new Advance(tick[0] - 1, 1, List.of(), tick);
            log.add(new PartitionEntry.Batch(
                            0, second, 0, 0, advance, List.of(), writer.take(second % 5 == 0), Backfill.NONE)
                    .encode());
        }
        return log;
    }

    private static Bytes events(int second, SplittableRandom random) {
        Encoder out = new Encoder();
        for (int i = 0; second > 0 && i < 2000; i++) {
            long timeS = START_S + second - 1 - (i % 4 == 0 ? random.nextInt(12) : 0);
            EventFormat.write(
                    out,
                    EventFormat.nanos(timeS, random.nextInt(1000)),
                    Bytes.utf8("t" + random.nextInt(50)),
                    Bytes.utf8("cpu"),
                    Bytes.utf8("s"),
                    Bytes.utf8(second + "-" + i),
                    new Amount().set(random.nextInt(1000), 2),
                    Bytes.utf8("{\"data\":{\"region\":\"r" + random.nextInt(3) + "\",\"user\":" + random.nextInt(9)
                            + "}}"));
        }
        return out.bytes();
    }
}

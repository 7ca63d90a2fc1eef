package dev.switchyard.core.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowCheck;
import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitCheckTest {
    private static final int[] TELLING_BYTES = {0, 1, 0x7F, 0x80, 0xE0, 0xE4, 0xEF, 0xFE, 0xFF};
    private static final Job EVERY_AGGREGATE = (event, meters) -> {
        meters.addAsSent();
        BigDecimal value = event.hasValue() ? event.value() : null;
        for (Aggregate aggregate : Aggregate.values()) {
            Meter meter = Meter.of("é", aggregate).by("n", event.attribute("n"));
            if (aggregate == Aggregate.DISTINCT) {
                meters.addDistinct(meter, value);
            } else if (aggregate == Aggregate.LEVEL) {
                meters.setLevel(meter, event.id(), value, Duration.ofHours(1));
            } else {
                meters.add(meter, value);
            }
        }
    };

    private final JobRun run = new JobRun(EVERY_AGGREGATE)
            .second(new RandomEvents(1).next(60, 30, 1))
            .flush();

    @Test
    void whatAWorkerMakesPassesAndIsLoggedAsChecked() {
        CommitCheck check = after(0);
        assertThat(run.commits).anyMatch(chunk -> chunk.chunk() > 10);
        for (Commit chunk : run.commits) {
            assertThat(Commit.read(new Decoder(encode(check.next(encode(chunk)))))
                            .checked())
                    .isTrue();
        }
    }

    @Test
    void aChunkThatIsRepeatedOrSkippedIsRefused() {
        for (int at = 1; at < run.commits.size() - 1; at++) {
            for (int other : new int[] {at - 1, at + 1}) {
                CommitCheck check = after(at);
                assertThatThrownBy(() -> check.next(encode(run.commits.get(other))))
                        .hasMessageContaining("out of order");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDamagedChunkIsRefusedOrEveryRowOfItCanBeMergedAndShown(long seed) {
        Random random = new Random(seed);
        int first =
                run.commits.size() - 1 - run.commits.get(run.commits.size() - 1).chunk();
        int passed = 0;
        for (int round = 0; round < 5000; round++) {
            int at = first + random.nextInt(4);
            List<Bytes> blocks;
            try {
                blocks = rowsOf(after(at).next(damaged(encode(run.commits.get(at)), random)));
            } catch (MalformedException refused) {
                continue;
            }
            passed++;
            assertThat(Row.merged(blocks)).allSatisfy(row -> {
                assertThat(row.withoutValue()).isBetween(0L, row.count());
                assertThat(row.tenant() + row.meter() + row.dimensions()).doesNotContain("\uFFFD");
            });
        }
        assertThat(passed).as("damage to an amount or a name cannot be told").isBetween(100, 2500);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDamagedBlockThatIsSaidToApplyDoes(long seed) {
        Random random = new Random(seed);
        List<Bytes> whole =
                run.commits.stream().flatMap(chunk -> rowsOf(chunk).stream()).toList();
        int applied = 0;
        for (int round = 0; round < 5000; round++) {
            Bytes block = whole.get(random.nextInt(whole.size()));
            Bytes damaged = damaged(block, random);
            if (RowCheck.applies(damaged)) {
                applied++;
                assertThat(Row.merged(List.of(damaged, block, damaged))).isNotEmpty();
            }
        }
        assertThat(applied).isBetween(100, 4000);
    }

    private CommitCheck after(int chunks) {
        CommitCheck check = new CommitCheck(run.settings, JobRun.TASK, JobRun.BUILD);
        run.commits.subList(0, chunks).forEach(chunk -> check.next(encode(chunk)));
        return check;
    }

    private static Bytes damaged(Bytes whole, Random random) {
        byte[] bytes = whole.copy();
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            int at = random.nextInt(bytes.length);
            switch (random.nextInt(8)) {
                case 0 -> bytes = Arrays.copyOf(bytes, at + 1);
                case 1 -> System.arraycopy(bytes, 0, bytes, at, Math.min(20, bytes.length - at));
                case 2, 3, 4 -> bytes[at] = (byte) TELLING_BYTES[random.nextInt(TELLING_BYTES.length)];
                default -> bytes[at] = (byte) (bytes[at] ^ 1 << random.nextInt(8));
            }
        }
        return Bytes.of(bytes);
    }

    private static List<Bytes> rowsOf(Commit chunk) {
        return chunk.blocks().stream().map(Commit.Block::rows).toList();
    }

    private static Bytes encode(Commit chunk) {
        Encoder out = new Encoder();
        chunk.write(out);
        return out.bytes();
    }
}

package dev.switchyard.core.worker;

import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meter;
import dev.switchyard.protocol.EventFormat;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpillTest {
    private static final Job JOB = (event, meters) -> {
        meters.addAsSent();
        meters.add(Meter.max("peak").by("url", "u".repeat(500) + event.id()), event.value());
        meters.add(Meter.latest("last"), event.value());
        meters.addDistinct(Meter.distinct("users"), event.id());
    };

    private final HeapFiles files = new HeapFiles();

    @Test
    void rowsThatOutgrowTheirMemoryAreCommittedFromFilesWithTheSameResult() {
        JobRun spilling = feed(new JobRun(JOB).spillTo(new Spill(() -> 500_000, files::create)));
        assertThat(files.count()).isGreaterThan(5);

        List<Row> rows = spilling.rows();

        assertThat(rows).hasSize(3 + 3000).isEqualTo(feed(new JobRun(JOB)).rows());
        assertThat(rows)
                .filteredOn(row -> row.meter().equals("users"))
                .singleElement()
                .satisfies(users -> assertThat(users.value()).isEqualTo("3000"));
        assertThat(files.count()).isZero();
    }

    /** Each id comes in each second, so a row is in several files. Half of the events are late. */
    private static JobRun feed(JobRun run) {
        for (int second = 0; second < 5; second++) {
            int at = second;
            run.second(IntStream.range(0, 3000)
                    .mapToObj(i -> new Sample(
                            "acme",
                            "cpu",
                            "s" + at,
                            "id" + i,
                            EventFormat.nanos(NOW_S + at - i % 2 * 300L, 0),
                            BigDecimal.valueOf(i * (at % 3L)),
                            ""))
                    .toList());
        }
        return run;
    }
}

package dev.switchyard.core.worker;

import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.core.rows.Row;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.EventFormat;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Additions by name wait, and are merged many at a time. */
class WaitingRowsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void anEventIsHeldToItsOwnRowsAndNotToThoseThatWaitFromOthers(int nameLength) {
        String padding = "m".repeat(nameLength);
        Job job = (event, meters) -> {
            for (int i = 0; i < event.value().intValue(); i++) {
                meters.add(padding + i, 1);
            }
        };
        assertThat(new JobRun(job).second(fewRowsEachAndThen(1000)).rows()).hasSize(50 * 3 + 1000);
        assertThatThrownBy(() -> new JobRun(job).second(fewRowsEachAndThen(1001)))
                .hasMessageContaining("one event added to 1001 meters");
    }

    @Test
    void aLateEventMayAddToTheSameRowsWithoutEnd() {
        Job job = (event, meters) -> {
            for (int i = 0; i < 100_000; i++) {
                meters.addAsSent();
                meters.add("other", 2);
            }
        };
        List<Row> rows = new JobRun(job).second(List.of(event("acme", -300, 3))).rows();
        assertThat(rows)
                .map(row -> row.meter() + " " + row.count() + " " + row.sum())
                .containsExactly("cpu 100000 300000", "other 100000 200000");
    }

    private static List<Sample> fewRowsEachAndThen(int rows) {
        List<Sample> events = new ArrayList<>(
                IntStream.range(0, 50).mapToObj(i -> event("t" + i, 0, 3)).toList());
        events.add(event("last", 0, rows));
        return events;
    }

    private static Sample event(String tenant, long afterS, int value) {
        return new Sample(
                tenant, "cpu", "test", "id", EventFormat.nanos(NOW_S + afterS, 0), BigDecimal.valueOf(value), "");
    }
}

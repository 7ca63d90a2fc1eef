package dev.switchyard.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Computation;
import dev.switchyard.core.worker.Task;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job from a jar, on an event as a log holds it, which the witness checks. */
class RunsOfOneEventTest {
    private static final long START_S = 1_800_000_000;

    @ParameterizedTest
    @ValueSource(ints = {0, 1500}) // A log keeps so many fields as one text.
    void aJobThatChangesItsEventsDataKeepsNoState(int otherFields) {
        Job job = (event, meters) -> {
            meters.add((BigDecimal) ((Map<?, ?>) event.data().get("usage")).remove("cached"));
            meters.add(BigDecimal.valueOf(((Map<?, ?>) event.data().get("usage")).size()));
        };
        String rest = "{\"data\":{\"usage\":{\"cached\":9,\"in\":6}"
                + IntStream.range(0, otherFields)
                        .mapToObj(",\"f%d\":1"::formatted)
                        .collect(Collectors.joining()) + "}}";

        assertThat(rowOf(job, log(rest, ClusterVersion.NEWEST)).sum()).isEqualByComparingTo("10");
    }

    @ParameterizedTest
    @CsvSource({"1, false, 1", "2, false, 0", "1, true, 0"})
    void aStopWithNoValueCountsFromTheSecondClusterVersionOnAndInAnyBackfill(
            int clusterVersion, boolean backfill, long withoutValue) {
        Job stops = new Job() {
            @Override
            public Set<LevelSource> levels() {
                return Set.of(new LevelSource("vcpus", "vm", "source, value"));
            }

            @Override
            public void process(Event event, Meters meters) {
                BigDecimal vcpus = event.value();
                meters.setLevel(
                        Meter.level("vcpus"),
                        event.source(),
                        event.data().containsKey("stopped") ? BigDecimal.ZERO : vcpus);
            }
        };

        assertThat(rowOf(stops, log("{\"data\":{\"stopped\":true}}", clusterVersion, backfill))
                        .withoutValue())
                .isEqualTo(withoutValue);
    }

    static Job alwaysChecked(Job job) {
        return new Witness(new UserJob(job, late -> {}), difference -> {}, () -> 0, () -> 0)
                .watching(new UserJob(job, late -> {}));
    }

    private static Row rowOf(Job job, List<Bytes> log) {
        List<Bytes> blocks = new ArrayList<>();
        Computation computation = new Computation(
                ParallelRunTest.SETTINGS,
                new Task(Lane.owner("v1"), 0, 0, 0, null),
                Checkpoint.START,
                alwaysChecked(job),
                "b",
                4096,
                commit -> commit.blocks().forEach(block -> blocks.add(block.rows())));
        for (int index = 0; index < log.size(); index++) {
            computation.apply(index, log.get(index));
        }
        return Row.merged(blocks).get(0);
    }

    /** Its one event has no value. */
    static List<Bytes> log(String rest, int clusterVersion) {
        return log(rest, clusterVersion, false);
    }

    private static List<Bytes> log(String rest, int clusterVersion, boolean backfill) {
        BlockWriter writer = new BlockWriter(new IdentityKey(1, 2));
        List<Epoch> epochs = Timeline.founding("v1", false)
                .withClusterVersion(clusterVersion, ParallelRunTest.SETTINGS)
                .routing()
                .epochs();
        Bytes first = batch(0, new Advance(0, 0, epochs, backfill ? new long[0] : new long[] {START_S}), writer);
        Encoder out = new Encoder();
        EventFormat.write(
                out,
                EventFormat.nanos(START_S, 0),
                Bytes.utf8("acme"),
                Bytes.utf8("vm"),
                Bytes.utf8("s"),
                Bytes.utf8("1"),
                new Amount().setAbsent(),
                Bytes.utf8(rest));
        EventReader event = new EventReader(out.bytes());
        event.next();
        writer.add(event, new Fingerprints());
        return List.of(
                new PartitionEntry.Barrier(0).encode(),
                first,
                batch(1, new Advance(backfill ? 0 : START_S, 2, List.of(), new long[] {START_S + 10}), writer));
    }

    private static Bytes batch(int number, Advance advance, BlockWriter events) {
        return new PartitionEntry.Batch(0, number, 0, 0, advance, List.of(), events.take(true), Backfill.NONE).encode();
    }
}

package dev.switchyard.core.partition;

import static dev.switchyard.core.RandomEvents.KEY;
import static dev.switchyard.core.RandomEvents.NOW_S;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.Dictionary;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.block.RunPacker;
import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader makes the same of the runs that gateways have packed as of their text. */
class PackedRunTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 1);

    @Test
    void acceptedParkedAndRefusedEventsAreTheSameThoughGatewaysNumberTheirPiecesDifferently() {
        Function<Random, String> data = random -> "'region':'r%d','host':{'name':'vm-%08x'},'k%d':%d,'note':'%s'"
                .formatted(
                        random.nextInt(9),
                        random.nextInt(),
                        random.nextInt(9),
                        random.nextInt(),
                        "long ".repeat(random.nextInt(50)));

        assertThat(history(true, 7, data)).isEqualTo(history(false, 7, data));
    }

    @Test
    void theyAreTheSameWhereRunsCarryAllOfASmallTable() {
        Function<Random, String> data = random -> "'k%d':%d".formatted(random.nextInt(3), random.nextInt());

        assertThat(history(true, 7, data)).isEqualTo(history(false, 7, data));
    }

    @Test
    void theyAreTheSameThoughTheLogHasNoRoomForAllGatewaysPieces() {
        Function<Random, String> data = random -> "'%s%d':true".formatted("k".repeat(240), random.nextInt(100_000));

        assertThat(history(true, 100, data)).isEqualTo(history(false, 100, data));
    }

    @Test
    void whatALeaderKnowsOfAGatewaysPiecesIsForgottenWhenItsNumberingStartsAgain() {
        Random random = new Random(1);
        PieceTable gateway = new PieceTable(1);
        BlockWriter writer = new BlockWriter(KEY);
        for (String data : List.of("'a':1", "'b':2,'a':1", "'a':1")) {
            ScannedRun run = new ScannedRun(KEY);
            run.scan(decode(event(random, data), gateway), new Fingerprints());
            writer.number(run);
            writer.add(run, new int[] {0}, 1);
            BlockReader stored = BlockReader.alone(writer.take(true));
            stored.next();
            assertThat(new String(stored.rest().copy(), UTF_8))
                    .isEqualTo(("{'data':{" + data + "}}").replace('\'', '"'));
        }
    }

    @Test
    void aPackedRunWithoutItsPiecesIsMalformed() {
        Bytes run = CloudEvents.decodeJson(
                        Bytes.utf8(event(new Random(1), "'a':1")), 1, new Encoder(), new PieceTable(1))
                .run();

        assertThatThrownBy(() -> judge(admission(), run)).isInstanceOf(MalformedException.class);
    }

    @Test
    void refusedEventsWithLongCommonValuesFitInThreeTimesTheirRun() {
        String data = IntStream.range(0, 20)
                .mapToObj(key -> "'k%d':'%s'".formatted(key, "x".repeat(200)))
                .collect(Collectors.joining(","));
        String late = event(new Random(1), data).replaceFirst("\"20\\d\\d-", "\"2001-");
        Bytes run = new RunPacker().pack(decode(late.repeat(100), new PieceTable(1)));
        Admission admission = admission();

        judge(admission, run);

        assertThat(admission.takeBatch(0, 0, 0, 0, null, false).length())
                .isBetween(100 * data.length(), 3 * PackedRun.weight(run));
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void acceptedParkedAndBackfilledEventsAreStoredAsTheOlderReleaseReadsThemUntilTheUpgradeIsFinal(int version) {
        Random random = new Random(1);
        Admission admission = admission();
        Timeline.founding("v1", false, version).routing().epochs().forEach(admission::follow);
        String body = Stream.generate(() -> event(random, "'a':1")).limit(200).collect(Collectors.joining());
        Draft draft = new Draft(0, new Fingerprints());
        admission.judge(decode(body, null), null, NOW_S, NOW_S * 1000, Intake.BACKFILL, Verdict.ADJUSTED, null, draft);

        var batch = (PartitionEntry.Batch) PartitionEntry.decode(admission.takeBatch(0, 0, 0, 0, null, false));
        assertThat(List.of(
                        batch.events(),
                        batch.parked().get(0).events(),
                        batch.backfill().events()))
                .noneMatch(block -> block.events().isEmpty())
                .extracting(EventBlock::older)
                .containsOnly(version < ClusterVersion.THIRD);
    }

    @Test
    void aLeaderThatKnowsNoEpochYetWritesWhatTheOlderReleaseReads() {
        var batch = (PartitionEntry.Batch) PartitionEntry.decode(admission().takeBatch(0, 0, 0, 0, null, false));
        assertThat(batch.events().older()).isTrue();
    }

    private static List<String> history(boolean packed, int batchesPerLeader, Function<Random, String> data) {
        Random random = new Random(1);
        List<PieceTable> gateways =
                LongStream.range(0, 3).mapToObj(PieceTable::new).toList();
        RunPacker packer = new RunPacker();
        List<String> history = new ArrayList<>();
        Admission admission = admission();
        Dictionary names = Dictionary.empty();
        for (int number = 0; number < 30; number++) {
            admission = number % batchesPerLeader == 0 ? admission() : admission;
            for (int runs = 0; runs < 3; runs++) {
                PieceTable gateway = gateways.get(random.nextInt(gateways.size()));
                String body = Stream.generate(() -> event(random, data.apply(random)))
                        .limit(90)
                        .collect(Collectors.joining());
                // Every other run comes as a block.
                Bytes rows = decode(body, packed ? gateway : null);
                Bytes run = packed && (number + runs) % 2 == 0 ? packer.pack(rows) : rows;
                history.add(Arrays.toString(judge(admission, run).codes()));
            }
            var batch = (PartitionEntry.Batch) PartitionEntry.decode(admission.takeBatch(0, number, 0, 0, null, false));
            names = names.with(batch.events());
            list(new BlockReader(batch.events(), names), history);
            batch.parked().forEach(parked -> list(BlockReader.alone(parked.events()), history));
            batch.refusals().stream()
                    .flatMap(list -> list.refusals().stream())
                    .forEach(refusal ->
                            history.add(new String(refusal.decoded().rest().copy(), UTF_8)));
        }
        return history;
    }

    private static void list(BlockReader event, List<String> history) {
        while (event.next()) {
            history.add(event.id() + event.data() + new String(event.rest().copy(), UTF_8));
        }
    }

    private static Bytes decode(String body, @Nullable PieceTable gateway) {
        Bytes run = CloudEvents.decodeJson(Bytes.utf8(body), 1000, new Encoder(), gateway)
                .run();
        return gateway == null ? run : gateway.ended(run);
    }

    private static String event(Random random, String data) {
        return "{'id':'%d','source':'s','subject':'t','type':'m','time':'%s','data':{%s}}"
                .formatted(random.nextInt(50_000), Instant.ofEpochSecond(NOW_S + random.nextInt(-1000, 350)), data)
                .replace('\'', '"');
    }

    private static Admission admission() {
        return new Admission(
                SETTINGS, 1, 0, KEY, new AdmissionTest.Remembered(), ParkingRoom.UNLIMITED, EarlierKeys.NONE);
    }

    private static Verdicts judge(Admission admission, Bytes run) {
        return admission.judge(
                run, null, NOW_S, NOW_S * 1000, Intake.LIVE, Verdict.TOO_LATE, null, new Draft(0, new Fingerprints()));
    }
}

package dev.switchyard.core.level;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.rows.LevelChange;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.WindowRun;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LevelFoldTest {
    private static final List<Long> SIZES_S = List.of(10L, 100L);
    private static final long NEVER = 0;

    private record Change(long sizeS, long position, Bytes row) {}

    private final List<Change> changes = new ArrayList<>();
    private final List<Speaker> speakers = new ArrayList<>();
    private final List<String> ambiguous = new ArrayList<>();
    private long checkpointS = -1000;
    private Bytes checkpoint = Bytes.EMPTY;
    private ToLongFunction<LevelSpan> carryTime = LevelSpan::openingS;
    private long carriedToS;
    private Bytes carried = Bytes.EMPTY;
    private Map<String, String> plain = Map.of();

    LevelFoldTest() {
        speak(-1000, 100_000, "vcpus");
    }

    @Test
    void aKeyWithNoEventInTheSpanIsBilledForAllOfIt() {
        set("a", 5, "eu", "1.5", NEVER);
        assertThat(bill(310, 720)).isEqualTo(Map.of("eu", "615"));
    }

    @Test
    void anEventResizesMovesOrEndsItsKey() {
        set("a", 250, "us", "0", NEVER);
        set("a", 105, "eu", "8", NEVER);
        set("a", 100, "eu", "2", NEVER);
        set("a", 200, "us", "8", NEVER);
        assertThat(bill(0, 1000)).isEqualTo(Map.of("eu", "770", "us", "400"));
    }

    @Test
    void ofEventsAtOneTimeTheSmallestWinsWhateverItsDimensions() {
        set("a", 5, "eu", "4", NEVER);
        set("a", 5, "us", "0", NEVER);
        set("b", 0, "eu", "3", NEVER);
        set("b", 0, "us", "2", NEVER);
        assertThat(bill(0, 100)).isEqualTo(Map.of("us", "200"));
    }

    @Test
    void aLevelExpiresAfterItsLastEvent() {
        set("a", 0, "eu", "1", 60);
        set("a", 50, "eu", "1", 60);
        set("a", 300, "eu", "1", 60);
        assertThat(bill(0, 1000)).isEqualTo(Map.of("eu", "170"));
    }

    @Test
    void aLevelEndsWhereNobodyDefinesItAndGoesOnOnceARestatementDoes() {
        set("a", 0, "eu", "1", NEVER);
        speak(200, 300);
        assertThat(bill(0, 1000)).isEqualTo(Map.of("eu", "200"));
        SIZES_S.forEach(
                sizeS -> speakers.add(new Speaker(sizeS, 200, 300, BucketSet.ALL, "acme", List.of("vcpus"), true)));
        assertThat(bill(0, 1000)).isEqualTo(Map.of("eu", "1000"));
        assertThat(plain).as("a sealed span's own totals never change").isEqualTo(Map.of("eu", "200"));
    }

    @Test
    void smallWindowsWithAnotherOwnerDifferOnlyUntilTheLargeOneEnds() {
        changes.add(new Change(10, 0, row("a", 120, "eu", "1000", NEVER, false)));
        changes.add(new Change(100, 0, row("a", 120, "eu", "1", NEVER, false)));
        assertThat(bill(150, 450)).isEqualTo(Map.of("eu", "50250"));
    }

    @Test
    void adjustmentsCountInTheirOrderAndOnlyInTheAdjustedTotals() {
        set("a", 0, "eu", "1", NEVER);
        set("a", 100, "eu", "0", NEVER);
        changes.add(new Change(100, 300, row("a", 0, "eu", "7", NEVER, true)));
        changes.add(new Change(100, 254, row("a", 0, "eu", "5", NEVER, true)));
        changes.add(new Change(100, 301, row("a", 100, "eu", null, NEVER, true)));
        bill(200, 300);
        startFromCarried();
        assertThat(bill(200, 300)).isEqualTo(Map.of("eu", "700"));
        assertThat(plain).isEmpty();
    }

    @Test
    void aCheckpointHoldsNoKeyThatHasEnded() {
        set("stopped", 0, "eu", "1", NEVER);
        set("stopped", 50, "eu", "0", NEVER);
        set("expired", 0, "eu", "1", 200);
        bill(200, 300);
        assertThat(carried.length()).isZero();
    }

    @Test
    void adjacentSpansAddUpAsSecondBySecondFromAnyCheckpoint() {
        Random random = new Random(1);
        long[][] levels = new long[8][3000];
        for (int timeS = 0; timeS < 3000; timeS += 1 + random.nextInt(60)) {
            int key = random.nextInt(levels.length);
            int amount = random.nextInt(5) - 1;
            int expiresS = random.nextBoolean() ? 0 : 1 + random.nextInt(400);
            set("k" + key, timeS, "eu", "" + amount, expiresS);
            Arrays.fill(levels[key], timeS, 3000, 0);
            Arrays.fill(levels[key], timeS, expiresS == 0 ? 3000 : Math.min(3000, timeS + expiresS), amount);
        }
        for (int fromS = 0, toS = 10; toS <= 3000; fromS = toS, toS += 10 + 10 * random.nextInt(25)) {
            long right = 0;
            for (long[] ofKey : levels) {
                right += Arrays.stream(ofKey, fromS, toS).sum();
            }
            assertThat(bill(fromS, toS).getOrDefault("eu", "0"))
                    .as("%d to %d", fromS, toS)
                    .isEqualTo("" + right);
            startFromCarried();
            carryTime = random.nextBoolean() ? LevelSpan::openingS : LevelSpan::closingS;
        }
    }

    @Test
    void aLateStartWaitsForThePatchThatDefinesItButNoOlderLevelDoes() {
        speak(200, 450);
        SIZES_S.forEach(sizeS ->
                speakers.add(new Speaker(sizeS, 150, 450, BucketSet.ALL, null, List.of(), false, List.of("vcpus"))));
        set("older", 160, "us", "1", NEVER);
        set("late", 290, "eu", "2", NEVER);

        for (long fromS = 200; fromS < 600; fromS += 100) {
            assertThat(bill(fromS + 90, fromS + 100)).isEqualTo(Map.of("eu", "20"));
            startFromCarried();
        }
    }

    @Test
    void differentAmountsOrDimensionsAtOneTimeAreNamed() {
        set("resized", 5, "eu", "4", NEVER);
        set("resized", 5, "us", "8", NEVER);
        set("moved", 5, "eu", "4", NEVER);
        set("moved", 5, "us", "4", NEVER);
        set("alone", 5, "eu", "4", NEVER);

        bill(0, 100);

        assertThat(ambiguous)
                .satisfiesExactlyInAnyOrder(
                        words -> assertThat(words).contains("'resized'", "'acme'", "00:00:05Z"),
                        words -> assertThat(words).contains("'moved'"));
    }

    @ParameterizedTest
    @CsvSource({"2, , 1", "1, , 0", "2, 0, 1", "1, 0, 0", "1, 1, 1", "2, -1, 0", "3, -1, 1"})
    void aRowIsNamedWhileItHoldsSeveralEvents(long merged, @Nullable Long restatedBy, int named) {
        for (long sizeS : SIZES_S) {
            changes.add(new Change(sizeS, 0, counting(merged, row("a", 5, "eu", "2", NEVER, false))));
            if (restatedBy != null) {
                changes.add(new Change(sizeS, 1, counting(restatedBy, row("a", 5, "eu", "3", NEVER, true))));
            }
        }

        assertThat(bill(0, 100)).isEqualTo(Map.of("eu", restatedBy == null ? "190" : "285"));
        assertThat(ambiguous).hasSize(named);
    }

    private static Bytes counting(long events, Bytes one) {
        RowReader row = new RowReader(one);
        row.next();
        RowState state = new RowState().set(events, row.sum());
        Encoder out = new Encoder().putBytes(row.tenantBytes()).putBytes(row.keyBytes());
        (row.state().replaces() ? state.replacing() : state).write(out);
        return out.bytes();
    }

    private void startFromCarried() {
        checkpoint = carried;
        checkpointS = carriedToS;
    }

    private void speak(long fromS, long untilS, String... meters) {
        SIZES_S.forEach(
                sizeS -> speakers.add(new Speaker(sizeS, fromS, untilS, BucketSet.ALL, null, List.of(meters), false)));
    }

    private void set(String key, long timeS, String region, String amount, long expiresS) {
        SIZES_S.forEach(sizeS -> changes.add(new Change(sizeS, 0, row(key, timeS, region, amount, expiresS, false))));
    }

    private static Bytes row(
            String key, long timeS, String region, @Nullable String amount, long expiresS, boolean replaces) {
        RowKey name = new RowKey(
                "vcpus",
                Aggregate.LEVEL,
                new TreeMap<>(Map.of("region", region)),
                LevelChange.member(timeS * 1_000_000_000, expiresS, key));
        RowState state = new RowState()
                .set(1, amount == null ? new Amount().setAbsent() : new Amount().set(new BigDecimal(amount)));
        Encoder out = new Encoder().putRaw(name.seriesOf("acme"));
        (replaces ? state.replacing() : state).write(out);
        return out.bytes();
    }

    /** The adjusted values, by region. */
    private Map<String, String> bill(long fromS, long toS) {
        Map<Boolean, Encoder> billed = Map.of(false, new Encoder(), true, new Encoder());
        Encoder held = new Encoder();
        ambiguous.clear();
        LevelSpan span = new LevelSpan(WindowRun.tiles(fromS, toS, SIZES_S), SIZES_S);
        carriedToS = carryTime.applyAsLong(span);
        LevelFold.Carrier carrier = new LevelFold.Carrier() {
            @Override
            public long atS() {
                return carriedToS;
            }

            @Override
            public void carry(int bucket, Bytes block) {
                held.putRaw(block);
            }
        };
        try (Steps steps = new Steps(new RowSorter(new HeapFiles()), SIZES_S)) {
            steps.addCheckpoint(Partitioner.bucket("acme"), checkpoint);
            changes.forEach(each -> steps.add(each.row, each.sizeS, each.position, bucket -> checkpointS));
            new LevelFold(span, 1, speakers, new LevelFold.Receiver() {
                        @Override
                        public void bill(boolean adjusted, int cell, Bytes block) {
                            billed.get(adjusted).putRaw(block);
                        }

                        @Override
                        public void count(String tenant, long keys) {}

                        @Override
                        public void ambiguous(Supplier<String> words, boolean beforeOpening) {
                            ambiguous.add(words.get());
                        }
                    })
                    .run(steps, bucket -> checkpointS, List.of(carrier));
        }
        carried = held.bytes();
        plain = byRegion(billed.get(false));
        return byRegion(billed.get(true));
    }

    private static Map<String, String> byRegion(Encoder rows) {
        return Row.merged(List.of(rows.bytes())).stream()
                .collect(Collectors.toMap(
                        row -> row.dimensions().get("region"),
                        row -> row.value().stripTrailingZeros().toPlainString()));
    }
}

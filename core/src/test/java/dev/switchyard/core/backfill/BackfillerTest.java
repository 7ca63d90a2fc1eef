package dev.switchyard.core.backfill;

import static dev.switchyard.core.RandomEvents.KEY;
import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.adjustment.Adjustment;
import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.adjustment.HeapStore;
import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.NoIdentities;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.revision.BackfillStanding;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.RevisionBook;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Computation;
import dev.switchyard.core.worker.StockJob;
import dev.switchyard.core.worker.Task;
import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One log, one ledger, and a stock job that makes 20 KB of rows from each event of a few bytes. */
class BackfillerTest implements Backfiller.Host {
    private static final Settings SETTINGS = new Settings(List.of(60L), 900, 0, 2, 1, 1, 20);
    private static final Window WINDOW = Window.containing(60, NOW_S - 5_000);
    private static final int METERS = 20;
    private static final BackfillLimits BULK_FROM_FOUR = new BackfillLimits(1 << 19, 1 << 20, 1 << 18, 2 << 20, 4);

    private Timeline timeline = Timeline.EMPTY
            .withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS)
            .withTick(NOW_S);
    private final PartitionState state = new PartitionState(SETTINGS, KEY, new NoIdentities(), Checkpoint.START);
    private final List<Bytes> log = new ArrayList<>();
    private final RevisionBook book = new RevisionBook(
            SETTINGS,
            new HeapStore(),
            new RevisionBook.Ledger(() -> NOW_S, () -> timeline().routing(), () -> 0, Map::of));
    private final Queue<Runnable> calls = new ArrayDeque<>();
    private final List<AdjustmentSlice> offered = new ArrayList<>();
    /** A ledger tells of these once its restore has ended. */
    private final List<Head> inherited = new ArrayList<>();

    private BackfillLimits limits = BackfillLimits.LEAST;
    private Backfiller leader = newLeader();
    private Set<String> deployed = Set.of("v1", "v2");
    /** Their newest builds make no rows. */
    private Set<String> withoutMeters = Set.of();

    private String build = "-b0";
    private long attempts;
    private long nowMs;
    private long recorded;
    private int failures;
    /** About how many rows the runs that fit have made. */
    private int computed;

    private boolean namesBucket;
    private GuardedSides.Certainty certainty = GuardedSides.Certainty.EXACT;
    private int meterCount = METERS;
    /** The job throws on their events. */
    private final Set<String> poisoned = new HashSet<>();

    BackfillerTest() {
        append(new PartitionEntry.Barrier(0));
        append(new PartitionEntry.Batch(0, 0, 0, 0, timeline.after(0, 0), List.of(), EventBlock.EMPTY, Backfill.NONE));
    }

    /** No node accepts such a time, but a log of release 0.5 can hold one. */
    @Test
    void anEventFromBefore1970IsBilledToItsOwnWindow() {
        meterCount = 1;
        backfill(List.of("acme"), -1);

        runUntil(this::isDone);

        assertThat(adjustments())
                .extracting(each -> each.start().getEpochSecond())
                .containsExactly(-60L);
        assertThat(billed()).isEqualTo(Map.of("acme", 1L));
    }

    @Test
    void anEntryWithTooManyRowsIsRecordedInPartsAndEachEventOnce() {
        backfill(1_000);
        backfill(3);

        runUntil(() -> book.adjustments().cursor(0).events() > 300);
        leader = newLeader();
        runUntil(this::isDone);
        List.copyOf(offered).forEach(again -> book.take(again));

        List<Adjustment> all = adjustments();
        assertThat(all).hasSize(1_003 * METERS).allMatch(each -> each.count() == 1);
        assertThat(all.stream().map(Adjustment::tenant).distinct()).hasSize(1_003);
        assertThat(offered.stream()
                        .collect(Collectors.groupingBy(
                                AdjustmentSlice::attempt,
                                Collectors.summingInt(each -> each.bytes().length())))
                        .values())
                .as("what the ledger takes in at once")
                .allMatch(bytes -> bytes < 2 << 20);
    }

    @Test
    void aRetiredOwnerComputesJustTheLevelsThatTodaysBaseLacks() {
        meterCount = 2;
        List<LevelSource> levels = List.of(new LevelSource(meter(0), "m", "id, value"));
        timeline = timeline.withLevels(new LevelMeters("v1", "v1-b0", 0, levels), SETTINGS)
                .withLevels(new LevelMeters("v2", "v2-b0", 0, levels), SETTINGS)
                .withEpoch(Map.of("v2", BucketSet.ALL), Map.of(), SETTINGS);
        deployed = Set.of("v2", "v3");
        backfill(List.of("early"));
        runUntil(this::isDone);
        timeline = timeline.withEpoch(Map.of("v3", BucketSet.ALL), Map.of(), SETTINGS);
        backfill(List.of("late"));
        runUntil(this::isDone);

        assertThat(adjustments())
                .extracting(each -> each.tenant() + " " + each.meter().charAt(0) + " " + each.version())
                .containsExactlyInAnyOrder("early 0 v2", "early 1 v2", "late 0 v1", "late 1 v3");
    }

    @Test
    void aLevelThatAPatchTookFromItsOwnerIsBackfilledInTheWindowsBeforeThat() {
        meterCount = 3;
        LevelSource droppedLater = new LevelSource(meter(0), "m", "id, value");
        LevelSource droppedBefore = new LevelSource(meter(1), "m", "id, value");
        timeline = timeline.withLevels(
                        new LevelMeters("v1", "v1-b0", 0, List.of(droppedLater, droppedBefore)), SETTINGS)
                .withLevels(new LevelMeters("v1", "v1-b1", 1, List.of(droppedLater)), SETTINGS)
                .withEpoch(Map.of("v2", BucketSet.ALL), Map.of(), SETTINGS)
                .withLevels(new LevelMeters("v1", "v1-b2", NOW_S, List.of()), SETTINGS);
        deployed = Set.of("v2");
        backfill(List.of("acme"));
        runUntil(this::isDone);

        assertThat(adjustments())
                .extracting(each -> each.meter().charAt(0) + " " + each.version())
                .containsExactlyInAnyOrder("0 v1", "1 v2", "2 v2");
    }

    @Test
    void aLevelThatAPatchTakesDuringTheStepIsStillComputedByTheBuildThatHadIt() {
        meterCount = 1;
        timeline = timeline.withLevels(
                        new LevelMeters("v1", "v1-b0", 0, List.of(new LevelSource(meter(0), "m", "id, value"))),
                        SETTINGS)
                .withLevels(
                        new LevelMeters("v2", "v2-b0", 0, List.of(new LevelSource(meter(0), "m", "id, value"))),
                        SETTINGS)
                .withEpoch(Map.of("v2", BucketSet.ALL), Map.of(), SETTINGS);
        deployed = Set.of("v2");
        backfill(List.of("acme"));
        runUntil(() -> attempts > 0);

        timeline = timeline.withLevels(new LevelMeters("v2", "v2-b1", NOW_S, List.of()), SETTINGS);
        runUntil(this::isDone);

        assertThat(adjustments()).extracting(Adjustment::version).containsExactly("v1");
    }

    @ParameterizedTest
    @CsvSource({"false, false, v1", "true, false, v1", "false, true, v2"})
    void aLevelThatAPatchTookFromAGuardsBaseIsJudgedByTheBuildThatHadIt(
            boolean retired, boolean fromOwnerToo, String biller) {
        meterCount = 1;
        List<LevelSource> levels = List.of(new LevelSource(meter(0), "m", "id, value"));
        timeline = Timeline.EMPTY
                .withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS)
                .withLevels(new LevelMeters("v1", "v1-b0", 0, levels), SETTINGS)
                .withLevels(new LevelMeters("v2", "v2-b0", 0, levels), SETTINGS)
                .withClusterVersion(ClusterVersion.SECOND, SETTINGS)
                .withTick(WINDOW.startS() - 120)
                .withEpoch(
                        Map.of("v2", BucketSet.ALL),
                        Map.of(),
                        new GuardTerms(5, "v2", "v1", 0, List.of()),
                        null,
                        SETTINGS)
                .withTick(NOW_S);
        withoutMeters = fromOwnerToo ? Set.of("v1", "v2") : Set.of("v1");
        for (String version : withoutMeters) {
            timeline = timeline.withLevels(new LevelMeters(version, version + "-b1", NOW_S, List.of()), SETTINGS);
        }
        deployed = retired ? Set.of("v2") : deployed;

        backfill(List.of("acme"));
        runUntil(this::isDone);

        assertThat(adjustments()).extracting(Adjustment::version).containsExactly(biller);
    }

    @Test
    void aBackfillWaitsForTheRecomputeThatTakesItsWindowsLevel() {
        meterCount = 1;
        LevelSource dropped = new LevelSource(meter(0), "m", "id, value");
        LedgerOrder hold = LedgerOrder.hold("v1", NOW_S, "v1-b1", null, 0L, null);
        Map<String, BucketSet> owners = Map.of("v1", BucketSet.ALL);
        timeline = timeline.withLevels(new LevelMeters("v1", "v1-b0", 0, List.of(dropped)), SETTINGS)
                .withEpoch(owners, Map.of(), null, hold, SETTINGS)
                .withLevels(new LevelMeters("v1", "v1-b1", NOW_S, List.of()), SETTINGS);
        backfill(List.of("acme"));

        runUntil(() -> isDone() || !book.adjustments().cursor(0).held().isEmpty());
        assertThat(adjustments()).isEmpty();

        timeline = timeline.withEpoch(owners, Map.of(), null, hold.replacement(NOW_S, Map.of("v1", 0L)), SETTINGS);
        runUntil(this::isDone);
        assertThat(billed()).isEqualTo(Map.of("acme", 1L));
    }

    @Test
    void aStepThatARecomputeOvertakesOnItsWayToTheLedgerIsPlannedAgain() {
        meterCount = 1;
        LevelSource dropped = new LevelSource(meter(0), "m", "id, value");
        timeline = timeline.withClusterVersion(ClusterVersion.THIRD, SETTINGS)
                .withLevels(new LevelMeters("v1", "v1-b0", 0, List.of(dropped)), SETTINGS)
                .withLevels(new LevelMeters("v1", "v1-b1", NOW_S, List.of()), SETTINGS);
        withoutMeters = Set.of("v1");
        backfill(List.of("acme"));
        runUntil(() -> offered.stream().anyMatch(slice -> !slice.bytes().isEmpty()));

        LedgerOrder hold = LedgerOrder.hold("v1", NOW_S, "v1-b1", null, 0L, null);
        Map<String, BucketSet> owners = Map.of("v1", BucketSet.ALL);
        timeline = timeline.withEpoch(owners, Map.of(), null, hold, SETTINGS)
                .withEpoch(owners, Map.of(), null, hold.replacement(NOW_S, Map.of("v1", 0L)), SETTINGS);
        runUntil(this::isDone);

        assertThat(adjustments()).as("the window has lost its only meter").isEmpty();
    }

    @Test
    void aReplayCountsJustTheEventsOfAnEntryThatAreRecorded() {
        backfill(200);
        runUntil(() -> book.adjustments().cursor(0).events() > 0);

        assertThat(book.adjustments().cursor(0).events()).isLessThan(200);
        assertThatAReplayCountsWhatIsRecorded();
    }

    @Test
    void otherTenantsPassAnEventOnWhichTheJobFailsAndAPatchBillsTheRestOnce() {
        meterCount = 1;
        poisoned.add("poison");
        backfill(List.of("a", "poison", "b"));
        backfill(List.of("poison", "b"));

        runUntil(() -> billed().equals(Map.of("a", 1L, "b", 2L)));
        leader = newLeader();
        backfill(List.of("c"));
        runUntil(() -> billed().containsKey("c"));
        assertThat(recorded).as("the log must keep the held events").isZero();
        assertThatAReplayCountsWhatIsRecorded();

        poisoned.clear();
        runUntil(this::isDone);
        List.copyOf(offered).forEach(again -> book.take(again));
        assertThat(billed()).isEqualTo(Map.of("a", 1L, "b", 2L, "c", 1L, "poison", 2L));
        assertThat(book.adjustments().cursor(0).held()).isEmpty();
    }

    @Test
    void aBucketThatTheFailureNamesIsHeldWithoutASearch() {
        meterCount = 1;
        namesBucket = true;
        poisoned.add("poison");
        backfill(IntStream.range(0, 1_000)
                .mapToObj(i -> i == 300 ? "poison" : "a")
                .toList());

        runUntil(() -> !book.adjustments().cursor(0).held().isEmpty());
        assertThat(failures).isEqualTo(1);
        runUntil(() -> billed().equals(Map.of("a", 999L)));

        poisoned.clear();
        runUntil(this::isDone);
        assertThat(billed()).isEqualTo(Map.of("a", 999L, "poison", 1L));
    }

    @Test
    void aJobThatFailsForEveryoneHasFewBucketsHeldAndLosesNothing() {
        meterCount = 1;
        IntStream.range(0, 100).forEach(i -> poisoned.add("tenant-" + i));
        backfill(List.copyOf(poisoned));

        runUntil(() -> nowMs > 150_000);
        assertThat(book.adjustments().cursor(0).held()).hasSize(64);

        poisoned.clear();
        runUntil(this::isDone);
        assertThat(billed().values()).hasSize(100).containsOnly(1L);
    }

    private void guardWithASideBehind(List<String> tenants) {
        meterCount = 1;
        BucketSet ramped = BucketSet.of(tenants.stream().mapToInt(Partitioner::bucket));
        timeline = Timeline.EMPTY
                .withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS)
                .withTick(WINDOW.startS() - 120)
                .withEpoch(
                        Map.of("v1", ramped.complement(), "v2", ramped),
                        Map.of(),
                        new GuardTerms(2, "v2", "v1", 10, List.of()),
                        null,
                        SETTINGS)
                .withTick(NOW_S);
        certainty = GuardedSides.Certainty.NOT_YET;
    }

    @Test
    @ExpectedToFail(value = "a bucket's backfills are billed in their order", withExceptions = AssertionError.class)
    void aBackfillThatAwaitsAGuardsTotalsHoldsUpNoneOfItsTenantsOtherWindows() {
        guardWithASideBehind(List.of("acme"));
        backfill(List.of("acme"));
        backfill(List.of("acme"), WINDOW.startS() - 600);

        IntStream.range(0, 200).forEach(step -> runAStep());

        assertThat(billed()).isEqualTo(Map.of("acme", 1L));
    }

    @Test
    void anyNumberOfBucketsCanAwaitAGuardsTotalsWhileTheOthersGoOn() {
        List<String> tenants =
                IntStream.range(0, 100).mapToObj(i -> "tenant-" + i).toList();
        guardWithASideBehind(tenants);
        poisoned.add("poison");
        backfill(tenants);
        backfill(List.of("poison", "bystander"));

        runUntil(() -> billed().equals(Map.of("bystander", 1L)));

        certainty = GuardedSides.Certainty.EXACT;
        poisoned.clear();
        leader = newLeader();
        runUntil(this::isDone);
        assertThat(billed().values()).hasSize(102).containsOnly(1L);
    }

    @RepeatedTest(24)
    void eachEventCountsOnceWhileFailuresComeAndGoLeadersOverlapAndOffersAreRepeated(RepetitionInfo repetition) {
        SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
        namesBucket = repetition.getCurrentRepetition() > 10;
        limits = repetition.getCurrentRepetition() > 16 ? BULK_FROM_FOUR : limits;
        meterCount = 1;
        Map<String, Long> sent = new TreeMap<>();
        Backfiller deposed = leader;
        for (int step = 0; step < 1_500; step++) {
            String tenant = "t" + random.nextInt(6);
            switch (step == 0 ? 0 : random.nextInt(60)) {
                case 0 -> {
                    List<String> tenants = random.ints(1 + random.nextInt(12), 0, 6)
                            .mapToObj(i -> "t" + i)
                            .toList();
                    tenants.forEach(each -> sent.merge(each, 1L, Long::sum));
                    backfill(tenants);
                }
                case 1 -> poisoned.add(tenant);
                case 2 -> poisoned.remove(tenant);
                case 3 -> {
                    deposed = leader;
                    leader = newLeader();
                }
                case 4, 5, 6 -> deposed.poll(state, nowMs);
                case 7 -> offered.forEach(again -> book.take(again));
                case 8 -> assertThatAReplayCountsWhatIsRecorded();
                default -> runAStep();
            }
        }
        poisoned.clear();
        runUntil(() -> calls.isEmpty() && isDone());
        assertThat(billed()).isEqualTo(sent);
    }

    /** An entry every 100 ms, with an event for each of two tenants. */
    private void pour(int entries) {
        meterCount = 1;
        for (int i = 0; i < entries; i++) {
            backfill(List.of("a", "b"));
            nowMs += 100;
            settle();
        }
    }

    private void settle() {
        for (leader.poll(state, nowMs); !calls.isEmpty(); leader.poll(state, nowMs)) {
            calls.remove().run();
        }
    }

    @Test
    void aLargeBackfillGivesEachRowAFewAdjustmentsAndShowsWholeSoonAfterItEnds() {
        limits = BULK_FROM_FOUR;
        pour(700);

        nowMs += 500;
        settle();

        assertThat(billed()).isEqualTo(Map.of("a", 700L, "b", 700L));
        assertThat(adjustments()).hasSizeBetween(2 * 3, 2 * 6);
    }

    @Test
    void aSingleBackfillShowsAtOnceThoughALargeOneCameBefore() {
        limits = BULK_FROM_FOUR;
        pour(50);
        nowMs += 2_000;
        settle();

        backfill(List.of("c"));
        settle();

        assertThat(billed()).containsEntry("c", 1L);
    }

    @Test
    void invoicesThatKeepAskingGetALargeBackfillsAdjustmentsWithinASecond() {
        limits = BULK_FROM_FOUR;
        pour(50);
        assertThat(billed().get("a")).isLessThan(5);

        for (int sent = 50; sent < 100; sent++) {
            leader.await(state.unrecordedBackfills().lastKey(), true);
            pour(1);

            assertThat(billed().get("a")).isGreaterThan(sent - 10);
        }
    }

    @Test
    void aSinkThatKeepsAskingLeavesALargeBackfillToGather() {
        limits = BULK_FROM_FOUR;
        for (int sent = 0; sent < 300; sent++) {
            pour(1);
            leader.await(state.unrecordedBackfills().lastKey(), false);
        }

        assertThat(billed().get("a")).isGreaterThan(190);
        assertThat(adjustments()).hasSizeLessThan(2 * 8);
    }

    @Test
    void eventsFromBeforeAndAfterAPatchOrARetirementAreNeverOneAdjustment() {
        limits = BULK_FROM_FOUR;
        pour(30);
        build = "-b1";
        pour(30);
        deployed = Set.of("v2");
        timeline = timeline.withEpoch(Map.of("v2", BucketSet.ALL), Map.of(), SETTINGS);
        pour(30);
        runUntil(this::isDone);

        assertThat(billed()).isEqualTo(Map.of("a", 90L, "b", 90L));
        assertThat(offered)
                .as("a step ends with the first build")
                .anyMatch(slice -> slice.basis().builds().containsValue("v1-b0")
                        && slice.basis().through() > slice.basis().from());
        assertThat(offered)
                .extracting(slice -> slice.basis().builds())
                .containsSubsequence(Map.of("v1", "v1-b0"), Map.of("v1", "v1-b1"), Map.of("v2", "v2-b1"))
                .allMatch(builds -> builds.size() <= 1);
    }

    @Test
    void aStepEndsBeforeAnEntryThatMustBeDivided() {
        meterCount = 1;
        limits = new BackfillLimits(1 << 19, 10_000, 1 << 18, 2 << 20, 4);
        backfill(40);
        backfill(100);
        // An epoch ends the step at once, here while the second entry is computed in part.
        runUntil(() -> computed > 60);
        timeline = timeline.withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS);
        runUntil(this::isDone);

        assertThat(billed().values()).hasSize(140).containsOnly(1L);
    }

    @Test
    void oneBucketsManyRowsAreRecordedInBlocksThatAReaderCanHold() {
        backfill(Stream.iterate(0, i -> i + 1)
                .map(i -> "t" + i)
                .filter(name -> Partitioner.bucket(name) == 0)
                .limit(30)
                .toList());
        runUntil(this::isDone);

        assertThat(book.adjustments().blocksAfter(0)).allMatch(block -> block.bytes() < 300_000);
        assertThat(adjustments()).hasSize(30 * METERS);
    }

    /** The deposed leader's step is shorter than the one that it overtakes. */
    @Test
    void aLeaderWhoseStepWasOvertakenLeavesNoGapBeforeThePortionsThatItHasAhead() {
        meterCount = 1;
        backfill(List.of("first"));
        runUntil(() -> offered.size() == 2);
        Runnable deposedOffer = calls.remove();
        leader = newLeader();
        backfill(List.of("second"));
        runUntil(() -> offered.size() == 4);
        Runnable overtakenOffer = calls.remove();
        backfill(List.of("third"));
        settle();

        deposedOffer.run();
        overtakenOffer.run();
        runUntil(this::isDone);

        assertThat(billed()).isEqualTo(Map.of("first", 1L, "second", 1L, "third", 1L));
    }

    @Test
    void aStalledRunDoesNotKeepTheNextOnesFromBeingComputed() {
        meterCount = 1;
        backfill(List.of("first"));
        runUntil(() -> attempts == 1);
        Runnable stalled = calls.remove();
        backfill(List.of("second"));
        settle();
        assertThat(attempts).isEqualTo(2);

        stalled.run();
        settle();

        assertThat(billed()).containsOnlyKeys("first", "second");
    }

    private Map<String, Long> billed() {
        return adjustments().stream().collect(Collectors.toMap(Adjustment::tenant, Adjustment::count, Long::sum));
    }

    private void assertThatAReplayCountsWhatIsRecorded() {
        BackfillCursor cursor = BackfillCursor.read(
                new Decoder(book.adjustments().cursor(0).write(new Encoder()).bytes()));
        List<Bytes> entries = new ArrayList<>(log);
        entries.add(new PartitionEntry.Batch(
                        0,
                        log.size() - 1,
                        0,
                        0,
                        timeline.withTick(NOW_S + 1).after(NOW_S, 1),
                        List.of(),
                        EventBlock.EMPTY,
                        Backfill.NONE)
                .encode());

        Task task = new Task(Lane.owner("v1"), 0, 0, 0, new Task.Scope(WINDOW, BucketSet.ALL, cursor, false));
        List<Bytes> rows = chunks("v1", task, Checkpoint.START, entries, Set.of()).stream()
                .flatMap(chunk -> chunk.blocks().stream().map(Commit.Block::rows))
                .toList();

        Map<String, Long> replayed =
                Row.merged(rows).stream().collect(Collectors.toMap(Row::tenant, Row::count, Long::sum));
        assertThat(replayed).isEqualTo(billed());
    }

    @Test
    void aBackfillAfterRestatingIsComputedByThatVersionEvenIfItsStepBeganBefore() {
        backfill(1);
        runUntil(() -> attempts > 0);
        book.take(new Revise.HandOver(new Revise.Asked(Target.of(WINDOW), "v2-b2", NOW_S)));
        book.take(new Revise.HandOver(new Revise.Asked(Target.of(new Window(60, WINDOW.endS())), "v1-b0", NOW_S)));

        runUntil(this::isDone);

        assertThat(adjustments())
                .hasSize(METERS)
                .allMatch(each -> each.version().equals("v2") && each.sum().intValueExact() == 2);
    }

    @Test
    void aLeadersFirstBackfillIsComputedByTheVersionThatAnOlderReleaseRestatedWith() {
        Bytes series = new RowKey("m", Aggregate.SUM, new TreeMap<>(), null).seriesOf("restated");
        RowTable row = new RowTable();
        row.add(series.array(), series.offset(), series.length(), 1, new Amount().set(1, 0));
        List<AdjustmentBlock> blocks = AdjustmentBlock.restated(WINDOW, "v2", new RowTable(), row);
        AdjustmentSlice.cut(new AdjustmentSlice.Basis(-1, 0, 0), 1, blocks, Bytes.EMPTY, 1000)
                .forEach(slice -> book.take(slice));

        backfill(1);
        runUntil(this::isDone);

        assertThat(adjustments())
                .hasSize(1 + METERS)
                .allMatch(each -> each.version().equals("v2"));
    }

    @Test
    void theFirstBackfillAfterARestoreIsComputedByTheVersionThatTheLostClusterRestatedWith() {
        book.passBackfillsThrough(Backfill.serial(NOW_S + 1, 0));
        backfill(List.of("billed before the loss"));
        runUntil(() -> recorded > 0);

        inherited.add(new Head(1, Target.of(WINDOW), "v2", "v2-b2").afterRestore());
        timeline = timeline.withTick(NOW_S + 1);
        append(new PartitionEntry.Batch(
                0, log.size() - 1, 0, 0, timeline.after(NOW_S, 1), List.of(), EventBlock.EMPTY, Backfill.NONE));
        backfill(List.of("acme"));
        runUntil(this::isDone);

        assertThat(adjustments())
                .hasSize(METERS)
                .extracting(each -> each.tenant() + " " + each.version())
                .containsOnly("acme v2");
    }

    @Test
    void aPageHoldsNoMoreThanItsBytesOfOneLargeBlock() {
        RowTable rows = new RowTable();
        for (int i = 0; i < 12_000; i++) {
            Bytes series = new RowKey(i + "m".repeat(1_000), Aggregate.SUM, new TreeMap<>(), null).seriesOf("acme");
            rows.add(series.array(), series.offset(), series.length(), 1, new Amount().set(1, 0));
        }
        AdjustmentSlice.cut(
                        new AdjustmentSlice.Basis(0, 1, 1),
                        1,
                        AdjustmentBlock.backfilled(WINDOW, "v1", rows.encode()),
                        Bytes.EMPTY,
                        AdjustmentSlice.MAX_BYTES)
                .forEach(slice -> book.take(slice));

        assertThat(book.adjustments().page(0, null, 10_000).adjustments()).hasSizeBetween(1_000, 2_200);
        assertThat(adjustments().stream().map(Adjustment::meter).distinct()).hasSize(12_000);
        assertThat(adjustments().get(11_999).position()).isEqualTo(12_000);
    }

    @Test
    void aSpansPagesHoldEachBlockOnce() {
        backfill(400);
        runUntil(this::isDone);

        List<Long> positions = new ArrayList<>();
        int pages = 0;
        AdjustmentSpan left = AdjustmentSpan.of(WindowRun.of(WINDOW), Selection.ALL, Long.MAX_VALUE);
        for (; left != null; pages++) {
            AdjustmentSpan.Page page = AdjustmentSpan.Page.decode(
                    left.firstPage(book.adjustments()).encode());
            page.blocks()
                    .forEach(block -> LongStream.rangeClosed(block.position(), block.lastPosition())
                            .forEach(positions::add));
            left = left.after(page);
        }

        assertThat(pages).isGreaterThan(3);
        assertThat(positions.stream().sorted().toList())
                .isEqualTo(LongStream.rangeClosed(1, 400 * METERS).boxed().toList());
    }

    @Test
    void aSliceThatRelease03LoggedIsStillTaken() {
        Encoder old = new Encoder().putSigned(0).putVarint(5).putVarint(7);
        old.putFixed(1)
                .putVarint(0)
                .putBoolean(true)
                .putBytes(Bytes.of(new byte[] {0}))
                .putBytes(Bytes.EMPTY);

        book.take(AdjustmentSlice.read(new Decoder(old.bytes())));

        assertThat(book.adjustments().cursor(0).serial()).isEqualTo(7);
    }

    private Backfiller newLeader() {
        return new Backfiller(SETTINGS, 0, () -> limits, this);
    }

    private boolean isDone() {
        return recorded == state.unrecordedBackfills().lastKey();
    }

    private void runUntil(BooleanSupplier reached) {
        for (int step = 0; step < 2_000 && !reached.getAsBoolean(); step++) {
            runAStep();
        }
        assertThat(reached.getAsBoolean()).isTrue();
    }

    private void runAStep() {
        nowMs += 100;
        leader.poll(state, nowMs);
        Optional.ofNullable(calls.poll()).ifPresent(Runnable::run);
    }

    private List<Adjustment> adjustments() {
        List<Adjustment> all = new ArrayList<>();
        for (long after = 0; after < book.adjustments().newest(); ) {
            AdjustmentView.Page page = book.adjustments().page(after, null, 10_000);
            all.addAll(page.adjustments());
            after = page.next();
        }
        return all;
    }

    /** Each event has a tenant of its own. */
    private void backfill(int count) {
        backfill(IntStream.range(0, count).mapToObj(i -> log.size() + "-" + i).toList());
    }

    private void backfill(List<String> tenants) {
        backfill(tenants, WINDOW.startS());
    }

    private void backfill(List<String> tenants, long timeS) {
        long timeNanos = EventFormat.nanos(timeS, 0);
        List<RandomEvents.Sample> events = tenants.stream()
                .map(tenant -> new RandomEvents.Sample(tenant, "m", "s", "1", timeNanos, BigDecimal.ONE, ""))
                .toList();
        EventBlock block = RandomEvents.block(new BlockWriter(KEY), events, true, new Fingerprints());
        append(new PartitionEntry.Batch(
                0, log.size() - 1, 0, 0, null, List.of(), EventBlock.EMPTY, new Backfill(0, WINDOW.startS(), block)));
    }

    private void append(PartitionEntry entry) {
        log.add(entry.encode());
        state.apply(log.size() - 1, entry.encode());
    }

    private static String meter(int number) {
        return number + "x".repeat(1_000);
    }

    /** Each version multiplies by its number. */
    private List<Commit> chunks(String version, Task task, Checkpoint from, List<Bytes> entries, Set<String> failing) {
        String meters = IntStream.range(0, meterCount)
                .mapToObj(i -> "{\"type\":\"m\",\"name\":\"" + meter(i) + "\"}")
                .collect(Collectors.joining(",", "[", "]"));
        StockJob job = new StockJob();
        job.configure(Map.of("meters", meters, "scale", version.substring(1)));
        List<Commit> chunks = new ArrayList<>();
        Job picky = (event, out) -> {
            if (failing.contains(event.tenant())) {
                throw new UnsupportedOperationException(event.tenant());
            }
            job.process(event, out);
        };
        Computation computation = new Computation(
                SETTINGS,
                task,
                from,
                failing.isEmpty() ? job : picky,
                version + build,
                Computation.CHUNK_BYTES,
                chunks::add);
        IntStream.range(0, entries.size()).forEach(index -> computation.apply(index, entries.get(index)));
        return chunks;
    }

    @Override
    public Timeline timeline() {
        return timeline;
    }

    @Override
    public Set<String> deployed() {
        return deployed;
    }

    @Override
    public Set<String> keptBuilds() {
        return Set.of();
    }

    @Override
    public <T> void work(Supplier<T> task, Consumer<T> result, Runnable failed) {
        result.accept(task.get());
    }

    @Override
    public void wake() {}

    @Override
    public long newAttempt() {
        return ++attempts;
    }

    @Override
    public void read(long index, Consumer<Bytes> entry, Runnable failed) {
        calls.add(() -> entry.accept(log.get((int) index)));
    }

    @Override
    public void compute(BackfillRun run, Consumer<List<Commit>> chunks, Consumer<OptionalInt> failed) {
        if (withoutMeters.contains(run.version())
                && (run.head() == null || run.head().build().equals(Build.lastId(run.version())))) {
            calls.add(() -> chunks.accept(List.of()));
            return;
        }
        try {
            List<Commit> made = chunks(run.version(), run.task(), run.from(), run.entries(), poisoned);
            computed +=
                    BackfillRun.rowBytes(made) <= run.mostRowBytes() ? (int) (BackfillRun.rowBytes(made) / 1_000) : 0;
            calls.add(() -> chunks.accept(made));
        } catch (UnsupportedOperationException e) {
            failures++;
            OptionalInt bucket = namesBucket ? OptionalInt.of(Partitioner.bucket(e.getMessage())) : OptionalInt.empty();
            calls.add(() -> failed.accept(bucket));
        }
    }

    @Override
    public void totals(Window window, Bytes rows, Consumer<WindowSoFar> totals, Runnable failed) {
        assertThat(timeline.routing().guardOf(window))
                .as("only a guard needs totals")
                .isNotNull();
        calls.add(() -> totals.accept(new WindowSoFar(GuardedSides.none(certainty), List.of(), Set.of())));
    }

    @Override
    public void offer(AdjustmentSlice slice, Consumer<BackfillStanding> answer, Runnable failed) {
        Encoder logged = new Encoder();
        slice.write(logged);
        offered.add(slice);
        calls.add(() -> {
            book.take(AdjustmentSlice.read(new Decoder(logged.bytes())));
            answer.accept(Json.decode(
                    Json.encode(new BackfillStanding(
                            book.adjustments().cursor(0),
                            Stream.concat(inherited.stream(), book.heads().stream())
                                    .toList())),
                    BackfillStanding.class));
        });
    }

    @Override
    public void recorded(BackfillCursor cursor) {
        recorded = cursor.wholeThrough();
    }
}

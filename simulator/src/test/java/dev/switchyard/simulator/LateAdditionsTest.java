package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which invoices are refused once v2 has added too late. Each string has a mark for each window of the first 100 s. */
class LateAdditionsTest {
    private static final long START_S = 1_800_000_000;
    private static final Settings SETTINGS = Settings.of(List.of(10L, 50L), 10, 1, 1, 1);
    private static final BucketSet ACME = BucketSet.of(IntStream.of(Partitioner.bucket("acme")));
    private static final Map<String, BucketSet> V1 = Map.of("v1", BucketSet.ALL);
    private static final Map<String, BucketSet> CANARY = Map.of("v1", ACME.complement(), "v2", ACME);

    private final TestBook book = new TestBook(SETTINGS);

    LateAdditionsTest() {
        book.timeline = book.timeline.withTick(START_S);
    }

    @Test
    void theyAreThoseOfTheTenantsAndWindowsThatItOwned() {
        ownFrom(30, CANARY, null);
        ownFrom(70, V1, null);
        doubt(0);

        assertThat(refused("acme")).isEqualTo("...xxxx... .x");
        assertThat(refused("other")).isEqualTo(".......... ..");
    }

    @Test
    void aGuardThatAllowsNoDifferenceVouchesForItsWindows() {
        ownFrom(10, CANARY, new GuardTerms(2, "v2", "v1", 0, List.of()));
        ownFrom(60, CANARY, new GuardTerms(3, "v2", "v1", 1, List.of()));
        doubt(0);

        assertThat(refused("acme")).isEqualTo("......xxxx ..");
    }

    @Test
    void aGuardDoesNotVouchForUnsealedWindowsSinceItMayYetBeWaived() {
        ownFrom(10, CANARY, new GuardTerms(2, "v2", "v1", 0, List.of()));
        book.open().doubt(LedgerOrder.doubt("v2", START_S + 99, "v2-b1", 0), START_S, START_S + 60);

        assertThat(refused("acme")).isEqualTo(".....xxxxx .x");
    }

    @Test
    void whatHadSealedBeforeTheBuildBeganIsSpared() {
        ownFrom(10, CANARY, null);
        doubt(START_S + 60);

        assertThat(refused("acme")).isEqualTo(".....xxxxx .x");
    }

    @Test
    void whatOpenedAfterALaterBuildsFenceIsSpared() {
        ownFrom(10, CANARY, null);
        book.timeline = book.timeline
                .withTick(START_S + 35)
                .withEpoch(CANARY, Map.of(), null, LedgerOrder.fence("v2", START_S + 35, "v2-b2"), SETTINGS);
        doubt(0);

        assertThat(refused("acme")).isEqualTo(".xxx...... ..");
    }

    @Test
    void aRecomputeAndARestatementEachPutTheirOwnWindowsRight() {
        ownFrom(10, CANARY, null);
        doubt(0);

        recompute("v2-b2", null);
        assertThat(refused("acme")).isEqualTo(".xxxxxxx.. ..");

        restate(30, 50, "v3-b3");
        assertThat(refused("acme")).isEqualTo(".xx..xxx.. ..");
    }

    @Test
    void aRecomputeThatGivesThemTheRowsOfABuildInDoubtPutsNothingRight() {
        ownFrom(10, CANARY, null);
        order(LedgerOrder.doubt("v1", START_S + 99, "v1-b0", 0));
        order(LedgerOrder.doubt("v2", START_S + 99, "v2-b1", 0));
        doubt(0);

        recompute("v2-b1", null);
        recompute("v2-b2", "v1");
        assertThat(refused("acme")).isEqualTo(".xxxxxxxxx .x");

        order(LedgerOrder.fence("v1", START_S + 99, "v1-b3"));
        recompute("v2-b4", "v1");
        assertThat(refused("acme")).isEqualTo(".xxxxxxx.. ..");
    }

    @Test
    void norDoesOneWhoseModelIsPatchedOnlyAfterTheOrderToReplace() {
        ownFrom(10, CANARY, null);
        order(LedgerOrder.doubt("v1", START_S + 99, "v1-b0", 0));
        doubt(0);
        order(replacement("v2-b2", "v1"));
        order(LedgerOrder.fence("v1", START_S + 99, "v1-b3"));

        recompute("v2-b2", "v1");

        assertThat(refused("acme")).isEqualTo(".xxxxxxxxx .x");
    }

    @Test
    void whatItBackfilledOrRestatedCountsTooAndItsOwnRunCannotPutThatRight() {
        AdjustmentBlock noRow = AdjustmentBlock.empty(new Window(10, START_S), Partitioner.bucket("acme"), "v2");
        book.backfill(List.of(noRow));
        restate(50, 100, "v2-b1");
        restate(90, 100, "v3-b2");
        long own = book.begin(target(0, 100), "v2-b1", 100);
        doubt(0);

        book.swap(own, 1);

        assertThat(refused("acme")).isEqualTo("x....xxxx. .x");
    }

    @Test
    void handingOverASpansLaterBackfillsLeavesItsRowsInDoubtUntilItIsRestated() {
        restate(0, 100, "v2-b1");
        book.take(new Revise.HandOver(new Revise.Asked(target(0, 100), "v3-b2", 100)));
        restate(50, 100, "v3-b2");
        doubt(0);

        assertThat(refused("acme")).isEqualTo("xxxxx..... x.");
    }

    @Test
    void aBackfillIntoAWindowThatOpenedAfterALaterBuildsFenceIsSpared() {
        book.timeline = book.timeline
                .withClusterVersion(2, SETTINGS)
                .withEpoch(V1, Map.of(), null, LedgerOrder.fence("v2", START_S + 35, "v2-b2"), SETTINGS);
        book.backfill(LongStream.of(30, 40)
                .mapToObj(atS -> AdjustmentBlock.empty(new Window(10, START_S + atS), Partitioner.bucket("acme"), "v2"))
                .toList());

        doubt(0);

        assertThat(refused("acme")).isEqualTo("...x...... ..");
    }

    @Test
    void aConfirmationOfLevelsThatWasCheckedBeforeTheDoubtIsVoid() {
        ownFrom(10, CANARY, null);
        doubt(0);

        book.take(new Revise.ConfirmLevels(START_S + 100, List.of()));
        assertThat(book.open().unfinished().confirmed()).isEmpty();

        Revise informed =
                new Revise.ConfirmLevels(START_S + 100, book.open().unfinished().flaws());
        book.take(Json.decodeExactly(Json.encode(informed), Revise.class));
        assertThat(book.open().unfinished().confirmed()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1, .......... ..", "2, .x........ .."})
    void aBackfillThatItDroppedAsAGuardsBaseCountsFromTheSecondClusterVersionOn(int clusterVersion, String marks) {
        book.timeline = book.timeline.withClusterVersion(clusterVersion, SETTINGS);
        ownFrom(10, Map.of("v2", ACME.complement(), "v1", ACME), new GuardTerms(3, "v1", "v2", 0, List.of()));
        ownFrom(20, V1, null);
        book.backfill(List.of(AdjustmentBlock.empty(new Window(10, START_S + 10), Partitioner.bucket("acme"), "v1")));

        doubt(START_S + 90);

        assertThat(refused("acme")).isEqualTo(marks);
    }

    private void restate(long fromS, long untilS, String build) {
        book.swap(book.begin(target(fromS, untilS), build, 100), 1);
    }

    private static Target target(long fromS, long untilS) {
        return new Target(START_S + fromS, START_S + untilS, null);
    }

    private void ownFrom(long afterS, Map<String, BucketSet> owners, @Nullable GuardTerms guard) {
        book.timeline = book.timeline.withTick(START_S + afterS - 1).withEpoch(owners, Map.of(), guard, null, SETTINGS);
    }

    private void order(LedgerOrder order) {
        book.timeline = book.timeline.withEpoch(CANARY, Map.of(), null, order, SETTINGS);
    }

    private void recompute(String build, @Nullable String like) {
        book.open().recomputed(replacement(build, like));
    }

    private static LedgerOrder replacement(String build, @Nullable String like) {
        LedgerOrder.Reach whole = new LedgerOrder.Reach(0, 0, true, 0, null);
        Map<String, Long> sealedS = Map.of("v1", START_S + 95, "v2", START_S + 95);
        return LedgerOrder.hold("v2", START_S + 99, build, like, START_S, whole).replacement(START_S + 99, sealedS);
    }

    private void doubt(long sealedS) {
        book.leastBuilds.put("v2", "v2-b2");
        book.open().addEpoch(book.timeline.routing().newest());
        book.open().doubt(LedgerOrder.doubt("v2", START_S + 99, "v2-b1", 0), Math.max(START_S, sealedS), START_S + 110);
    }

    private String refused(String tenant) {
        return SETTINGS.windowsS().stream()
                .map(sizeS -> LongStream.range(0, 100 / sizeS)
                        .mapToObj(i -> isRefused(tenant, new Window(sizeS, START_S + i * sizeS)) ? "x" : ".")
                        .collect(Collectors.joining()))
                .collect(Collectors.joining(" "));
    }

    private boolean isRefused(String tenant, Window window) {
        return !book.standing(tenant, window).flaws().isEmpty();
    }
}

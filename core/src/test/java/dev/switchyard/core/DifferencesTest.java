package dev.switchyard.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.rows.LevelChange;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.timeline.Bounds;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DifferencesTest {
    /** Small changes make many rows tie, and the largest gap is seldom the largest share. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void theShortListIsTheStartOfTheWholeOneAndTheShareIsTheLargestOfAnyRow(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RowTable owners = new RowTable();
        RowTable other = new RowTable();
        List<Double> shares = new ArrayList<>();
        for (int tenant = 0; tenant < 2000; tenant++) {
            BigDecimal sum = BigDecimal.valueOf(random.nextLong(100, 100_000) * (random.nextBoolean() ? 1 : -1), 2);
            BigDecimal changed = sum.add(BigDecimal.valueOf(random.nextInt(-20, 21), 2));
            add(owners, tenant, sum);
            add(other, tenant, changed);
            shares.add(sum.subtract(changed)
                    .abs()
                    .divide(sum.abs().max(changed.abs()), MathContext.DECIMAL64)
                    .doubleValue());
        }
        Comparison whole = compare(owners, other, 2000);
        Comparison few = compare(owners, other, 30);
        assertThat(few.differing())
                .isEqualTo(shares.stream().filter(share -> share > 0).count());
        assertThat(few.largest()).isEqualTo(whole.largest().subList(0, 30));
        assertThat(few.largestShare())
                .isCloseTo(shares.stream().max(Double::compare).orElseThrow(), withinPercentage(1e-10));
    }

    @ParameterizedTest
    @CsvSource({"100, 150, 50, 0", "100, 151, 50, 1", "100, 50, 50, 0", "100, 49, 50, 1", "0, 1, 100, 1"})
    void aToleranceIsAShareOfTheBasesNumber(long ofBase, long ofCandidate, double tolerance, int forbidden) {
        GuardTerms guard = new GuardTerms(2, "v2", "v1", tolerance, List.of());
        Epoch epoch = new Epoch(2, 0, Map.of("v2", BucketSet.ALL), Map.of(), guard, null, null);
        RowTable base = new RowTable();
        RowTable candidate = new RowTable();
        add(base, 0, BigDecimal.valueOf(ofBase));
        add(candidate, 0, BigDecimal.valueOf(ofCandidate));

        Comparison guarded = Differences.between(new Window(60, 0), epoch, "v1", 62, candidate, base, 1);
        Comparison inShadow = Differences.between(new Window(60, 0), epoch, "v2", 62, base, candidate, 1);

        assertThat(List.of(guarded, inShadow)).extracting(Comparison::forbidden).containsOnly(forbidden);
    }

    @ParameterizedTest
    @CsvSource({"99, true", "110, true", "89, false", "111, false"})
    void aToleranceAppliesToADistinctRowAndNotToEachMember(int members, boolean allowed) {
        GuardTerms guard = new GuardTerms(2, "v2", "v1", 10, List.of());
        Epoch epoch = new Epoch(2, 0, Map.of("v2", BucketSet.ALL), Map.of(), guard, null, null);

        Comparison found = Differences.between(new Window(60, 0), epoch, "v1", 62, users(members), users(100), 1);

        assertThat(found.differing()).isEqualTo(Math.abs(members - 100));
        assertThat(found.forbidden()).isEqualTo(allowed ? 0 : found.differing());
    }

    @ParameterizedTest
    @CsvSource({"10, true, true", "11, true, false", "100, true, false", "100, false, true"})
    void aMemberThatOneSideLacksCountsThoughBothHaveAsManyUnlessTheGuardIsOlder(
            int respelled, boolean byMember, boolean allowed) {
        GuardTerms guard = new GuardTerms(2, "v2", "v1", 10, List.of(), Map.of(), true, byMember);
        Epoch epoch = new Epoch(2, 0, Map.of("v2", BucketSet.ALL), Map.of(), guard, null, null);
        RowTable candidate = users(100, respelled);

        Comparison guarded = Differences.between(new Window(60, 0), epoch, "v1", 62, candidate, users(100), 1);
        Comparison inShadow = Differences.between(new Window(60, 0), epoch, "v2", 62, users(100), candidate, 1);

        assertThat(List.of(guarded, inShadow))
                .extracting(Comparison::forbidden)
                .containsOnly(allowed ? 0 : 2 * respelled);
    }

    @ParameterizedTest
    @CsvSource({
        "cpu, 100, 80, 0",
        "cpu, 100, 79.99999999999999999999, 1",
        "cpu, 100, 100.01, 1",
        "cpu, 100, 100000, 1",
        "cpu, -100, -80, 0",
        "cpu, -100, -120, 1",
        "cpu, 100, -90, 1",
        "cpu, 0, 1, 1",
        "other, 100, 90, 1"
    })
    void boundsHoldExactlyAndInOneDirection(String meter, BigDecimal ofBase, BigDecimal ofCandidate, int forbidden) {
        RowTable base = new RowTable();
        RowTable candidate = new RowTable();
        add(base, 0, ofBase);
        add(candidate, 0, ofCandidate);

        assertThat(forbiddenUnderADiscount(meter, base, candidate)).containsOnly(forbidden);
    }

    @ParameterizedTest
    @CsvSource({"80, 0, 0", "79, 0, 21", "101, 0, 1", "100, 1, 2"})
    void boundsOfADistinctRowCountLostAndNewMembersApart(int members, int respelled, int forbidden) {
        assertThat(forbiddenUnderADiscount("users", users(100), users(members, respelled)))
                .containsOnly(forbidden);
    }

    @Test
    void boundsHoldForTheCountAndForARowThatIsGone() {
        RowTable base = new RowTable();
        RowTable twice = new RowTable();
        add(base, 0, BigDecimal.TEN);
        add(twice, 0, BigDecimal.TEN);
        add(twice, 0, BigDecimal.ZERO);

        assertThat(forbiddenUnderADiscount("cpu", base, twice)).containsOnly(1);
        assertThat(forbiddenUnderADiscount("cpu", base, new RowTable())).containsOnly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noShareAllowsALevelsStopToBeMissed(boolean bounded) {
        Map<String, Bounds> bounds = bounded ? Map.of("cpu", Bounds.parse("-100%..0%")) : Map.of();
        GuardTerms guard = new GuardTerms(2, "v2", "v1", 100, List.of(), bounds, true, true);
        Epoch epoch = new Epoch(2, 0, Map.of("v2", BucketSet.ALL), Map.of(), guard, null, null);
        RowTable base = new RowTable();
        Bytes stop = new RowKey("cpu", Aggregate.LEVEL, new TreeMap<>(), LevelChange.member(5, 0, "vm")).seriesOf("t");
        base.add(stop.array(), stop.offset(), stop.length(), 1, new Amount().set(0, 0));

        assertThat(Differences.between(new Window(60, 0), epoch, "v1", 62, new RowTable(), base, 1)
                        .forbidden())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource({"MIN, 2, 1", "MAX, 2, 1", "LATEST, 2, 1", "SUM, 2, 0", "LATEST, 1, 0"})
    void noShareAllowsAPeakToLoseItsAmountFromTheSecondClusterVersionOn(
            Aggregate aggregate, int clusterVersion, int forbidden) {
        Bytes series = new RowKey("seats", aggregate, new TreeMap<>(), null).seriesOf("acme");
        RowTable zero = new RowTable();
        RowTable none = new RowTable();
        zero.add(series.array(), series.offset(), series.length(), 1, new Amount().set(0, 0));
        none.add(series.array(), series.offset(), series.length(), 1, new Amount().setAbsent());

        Comparison found = Differences.between(new Window(60, 0), tolerant(clusterVersion), "v1", 62, none, zero, 1);

        assertThat(found.differing()).isOne();
        assertThat(found.forbidden()).isEqualTo(forbidden);
    }

    /** One row lies across many pages, and its missing members are all in the first few. */
    @ParameterizedTest
    @CsvSource({"2, 1000, 0", "2, 1001, 1001", "1, 1000, 1000"})
    void aDistinctRowKeepsItsToleranceAmongAnyNumberOfOthers(int clusterVersion, int missing, int forbidden) {
        RowSpace space = RowSpace.onHeap();
        List<RunSet> sides = new ArrayList<>();
        for (int first : List.of(missing, 0)) {
            RowTable rows = new RowTable();
            IntStream.range(first, 20_000).forEach(user -> addUser(rows, "acme", "u" + (100_000 + user)));
            IntStream.range(0, 20_000).forEach(tenant -> addUser(rows, tenant + "x".repeat(700), "u"));
            SpillTable table = space.shadowTable();
            table.add(Share.all(rows.encode()));
            sides.add(table.rows());
        }

        Comparison found = Differences.between(
                new Window(60, 0), tolerant(clusterVersion), "v1", 62, sides.get(0), sides.get(1), 1);

        assertThat(found.differing()).isEqualTo(missing);
        assertThat(found.forbidden()).isEqualTo(forbidden);
    }

    /** Of 100 users in each window, 95 are regulars, and the candidate misses the 5 who come only once. */
    @Test
    @ExpectedToFail(
            value = "a tolerance bounds a distinct row in each window, and not over a period",
            withExceptions = AssertionError.class)
    void aPeriodsDistinctRowIsWithinTheToleranceThatItsWindowsPassed() {
        RowTable billed = new RowTable();
        RowTable right = new RowTable();
        for (int minute = 0; minute < 20; minute++) {
            RowTable candidate = new RowTable();
            RowTable base = new RowTable();
            IntStream.range(0, 95).forEach(user -> addUser(candidate, "acme", "regular " + user));
            base.addAll(candidate.encode());
            IntStream.range(5 * minute, 5 * minute + 5).forEach(user -> addUser(base, "acme", "guest " + user));
            Comparison found =
                    Differences.between(new Window(60, 60L * minute), tolerant(2), "v1", 0, candidate, base, 1);
            billed.addAll((found.forbidden() == 0 ? candidate : base).encode());
            right.addAll(base.encode());
        }

        assertThat(billed.size()).isCloseTo(right.size(), withinPercentage(5));
    }

    /** Every member is spelt anew, so a period that has both versions' windows would count each twice. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 200"})
    void aPlanOfRelease04ComparesMembersFromTheSecondClusterVersionOn(int clusterVersion, int forbidden) {
        GuardTerms old = new GuardTerms(2, "v2", "v1", 5, List.of(), Map.of(), true, false);
        Epoch epoch = new Epoch(
                2, 0, Map.of("v2", BucketSet.ALL), Map.of(), old, null, null, clusterVersion, false, null, null);

        assertThat(Differences.between(new Window(60, 0), epoch, "v1", 62, users(100, 100), users(100), 1)
                        .forbidden())
                .isEqualTo(forbidden);
    }

    private static Epoch tolerant(int clusterVersion) {
        GuardTerms guard = new GuardTerms(2, "v2", "v1", 5, List.of());
        return new Epoch(
                2, 0, Map.of("v2", BucketSet.ALL), Map.of(), guard, null, null, clusterVersion, false, null, null);
    }

    private static void addUser(RowTable table, String tenant, String member) {
        Bytes series = new RowKey("users", Aggregate.DISTINCT, new TreeMap<>(), member).seriesOf(tenant);
        table.add(series.array(), series.offset(), series.length(), 1, new Amount().set(0, 0));
    }

    /** Under the guard, and in shadow. The tolerance is for the other meters, and must not widen the bounds. */
    private static List<Integer> forbiddenUnderADiscount(String meter, RowTable base, RowTable candidate) {
        GuardTerms guard =
                new GuardTerms(2, "v2", "v1", 1, List.of(), Map.of(meter, Bounds.parse("-20%..0%")), true, true);
        Epoch epoch = new Epoch(2, 0, Map.of("v2", BucketSet.ALL), Map.of(), guard, null, null);
        return List.of(
                Differences.between(new Window(60, 0), epoch, "v1", 62, candidate, base, 1)
                        .forbidden(),
                Differences.between(new Window(60, 0), epoch, "v2", 62, base, candidate, 1)
                        .forbidden());
    }

    private static RowTable users(int members) {
        return users(members, 0);
    }

    /** Beside a larger tenant, which must not hide the difference. */
    private static RowTable users(int members, int respelled) {
        RowTable table = new RowTable();
        Map.of("acme", members, "large", 1000).forEach((tenant, count) -> {
            for (int user = 0; user < count; user++) {
                String member = (tenant.equals("acme") && user < respelled ? "U" : "u") + user;
                addUser(table, tenant, member);
            }
        });
        return table;
    }

    private static Comparison compare(RowTable owners, RowTable other, int limit) {
        return Differences.between(new Window(60, 0), Epoch.first("v1"), "v2", 62, owners, other, limit);
    }

    private static void add(RowTable table, int tenant, BigDecimal sum) {
        Bytes series = new Encoder().putString("t" + tenant).putString("cpu").bytes();
        table.add(series.array(), series.offset(), series.length(), 1, new Amount().set(sum));
    }
}

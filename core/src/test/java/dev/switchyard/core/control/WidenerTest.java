package dev.switchyard.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.control.balance.Widener;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WidenerTest {
    private static final long BUSY = 100_000;

    @ParameterizedTest
    @CsvSource({"6, 1, 40000", "12, 1, 40000", "48, 1, 40000", "192, 1, 400000", "960, 1, 400000"})
    void underOneZipfDistributionNoLogIsLeftWithOver170PercentOfTheMean(int logs, int shards, int tenants) {
        Settings settings = settings(logs).withLedgerShards(shards);
        for (int seed = 0; seed < 9; seed++) {
            long[] events = zipf(tenants, BUSY * logs, seed);
            assertThat(fullestOverMean(widened(settings, events), events)).isLessThan(1.7);
        }
    }

    @Test
    void nothingChangesInASmallClusterOrAQuietOrAnEvenOne() {
        assertThat(Widener.choose(settings(3).partitioner(), settings(3), zipf(1, 3 * BUSY, 1), 1))
                .isEmpty();
        assertThat(Widener.choose(settings(12).partitioner(), settings(12), zipf(1, 40_000, 1), 50_000))
                .isEmpty();
        long[] even = new long[Partitioner.BUCKETS];
        Arrays.fill(even, BUSY);
        assertThat(Widener.choose(settings(12).partitioner(), settings(12), even, 1))
                .isEmpty();
    }

    @Test
    void aTenantThatSendsEverythingGetsEveryLog() {
        long[] events = zipf(1, 12 * BUSY, 1);
        assertThat(fullestOverMean(widened(settings(12), events), events)).isLessThan(1.7);
    }

    @Test
    void aMoveGivesEachIdentityToALogThatItsResendReachesOrAsks() {
        Map<Integer, Integer> ever = Map.of(5, 2 + 8, 77, 4);
        Partitioner old = settings(48).partitioner().with(Widths.NONE.with(ever, 2, 9));
        assertThat(IdentityTransfer.heirs(old, old)).allMatch(heirs -> heirs.size() == 1);
        SplittableRandom random = new SplittableRandom(1);
        for (Partitioner fresh :
                List.of(settings(48).partitioner(), settings(24).partitioner().with(Widths.NONE.with(ever, 1, 9)))) {
            List<Set<Integer>> heirs = IdentityTransfer.heirs(old, fresh);
            random.longs(500).forEach(idHash -> {
                for (int width : List.of(1, 2, 8)) {
                    assertThat(heirs.get(old.logAtWidth(5, idHash, width)))
                            .contains(fresh.logAtWidth(
                                    5, idHash, Math.min(width, fresh.widths().of(5))));
                }
            });
        }
    }

    private static Settings settings(int logs) {
        return Settings.of(List.of(60L), 900, 300, 2, logs);
    }

    private static Partitioner widened(Settings settings, long[] events) {
        Map<Integer, Integer> wider = Widener.choose(settings.partitioner(), settings, events, 1);
        return settings.partitioner().with(Widths.NONE.with(wider, settings.ledgerShards(), 1));
    }

    private static long[] zipf(int tenants, long total, int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        double[] shares = new double[Partitioner.BUCKETS];
        for (int rank = 1; rank <= tenants; rank++) {
            shares[random.nextInt(shares.length)] += 1.0 / rank;
        }
        double sum = Arrays.stream(shares).sum();
        return Arrays.stream(shares)
                .mapToLong(share -> Math.round(share / sum * total))
                .toArray();
    }

    /** By routing one made-up id for each 50 events. */
    private static double fullestOverMean(Partitioner partitioner, long[] events) {
        SplittableRandom ids = new SplittableRandom(0);
        long[] loads = new long[partitioner.logs()];
        for (int bucket = 0; bucket < events.length; bucket++) {
            for (long left = events[bucket]; left > 0; left -= 50) {
                loads[
                        partitioner.logAtWidth(
                                bucket, ids.nextLong(), partitioner.widths().of(bucket))] += Math.min(50, left);
            }
        }
        return (double) Arrays.stream(loads).max().orElseThrow()
                * loads.length
                / Arrays.stream(loads).sum();
    }
}

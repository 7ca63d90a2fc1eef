package dev.switchyard.load.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TenantGroupsTest {
    private static final long NOW_S = 1_800_000_000;
    private static final int BATCHES = 20_000;
    private static final int SIZE = 10;

    @Test
    void noBatchMixesGroupsNotEvenByItsResendsAndTenantsKeepTheirShares() {
        Shape shape = new Shape().tenants(50).meters(1).resent(0.05);
        Population population = new Population(shape);
        List<Integer> groupOfBucket = IntStream.range(0, Partitioner.BUCKETS)
                .mapToObj(bucket -> bucket % 5)
                .toList();
        TenantGroups tenants =
                TenantGroups.of(groupOfBucket, shape, population, Settings.of(List.of(60L), 900, 300, 2, 5), 0);
        int[] events = new int[population.seriesCount()];
        for (int sent = 0; sent < BATCHES; sent++) {
            TenantGroups.Group group = tenants.next();
            Batch batch = group.answered().isEmpty()
                    ? new Batch(SIZE)
                    : group.answered().remove();
            group.generator().fill(batch, SIZE, NOW_S * 1000);
            Set<Integer> groups = new HashSet<>();
            for (int event = 0; event < SIZE; event++) {
                groups.add(groupOfBucket.get(population.bucket(batch.series[event])));
                events[batch.series[event]]++;
                batch.answer(event, Verdict.ACCEPTED, NOW_S);
            }
            assertThat(groups).hasSize(1);
            group.answered().add(batch);
        }
        for (int series = 0; series < events.length; series++) {
            assertThat((double) events[series] / BATCHES / SIZE)
                    .isCloseTo(population.share(series), withinPercentage(15));
        }
    }
}

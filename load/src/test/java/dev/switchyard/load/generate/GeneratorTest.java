package dev.switchyard.load.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GeneratorTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 300, 2, 6);
    private static final long NOW_MS = 1_800_000_020_000L;
    private static final int EVENTS = 400_000;

    @Test
    void noPartTakesATenantThatAnotherSendsForAsItsOwn() {
        List<Population> parts = IntStream.rangeClosed(1, 6)
                .mapToObj(part ->
                        new Population(new Shape().tenants(40_000).prefix("big").part(part, 6)))
                .toList();
        for (Population part : parts) {
            assertThat(parts.stream()
                            .filter(other -> !other.equals(part))
                            .flatMap(other -> other.tenants().stream())
                            .filter(part::claims))
                    .isEmpty();
        }
    }

    @Test
    void seedAndStreamDecideTheEvents() {
        assertThat(events(new Shape().seed(7), 1).idLow).isEqualTo(events(new Shape().seed(7), 1).idLow);
        assertThat(events(new Shape().seed(7), 1).idLow[0])
                .isNotIn(events(new Shape().seed(8), 1).idLow[0], events(new Shape().seed(7), 2).idLow[0]);
    }

    @Test
    void tenantsFollowZipf() {
        Batch batch = events(new Shape().meters(1), 0);
        double harmonic =
                IntStream.rangeClosed(1, 40_000).mapToDouble(rank -> 1.0 / rank).sum();
        assertThat(share(event -> batch.series[event] == 0)).isCloseTo(1 / harmonic, withinPercentage(3));
        assertThat(share(event -> batch.series[event] == 9)).isCloseTo(0.1 / harmonic, withinPercentage(6));
        assertThat(share(event -> batch.series[event] >= 20_000))
                .isCloseTo(Math.log(2) / harmonic, withinPercentage(3));
    }

    @Test
    void sharesAreAsAsked() {
        Batch batch = events(new Shape().meters(1).huge(0.3).late(0.3).early(0.1), 0);
        assertThat(share(event -> batch.series[event] == 0)).isCloseTo(0.3, withinPercentage(2));
        assertThat(share(event -> batch.timeMs[event] < NOW_MS)).isCloseTo(0.3, withinPercentage(2));
        assertThat(share(event -> batch.timeMs[event] > NOW_MS)).isCloseTo(0.1, withinPercentage(2));
        assertThat(share(event -> batch.timeMs[event] < NOW_MS - 900_000 || batch.timeMs[event] > NOW_MS + 300_000))
                .isZero();
    }

    @Test
    void onlyAcceptedEventsAreResent() {
        Shape shape = new Shape();
        Generator generator = new Generator(shape, new Population(shape), SETTINGS, 0);
        Batch batch = new Batch(EVENTS);
        generator.fill(batch, EVENTS, NOW_MS);
        assertThat(batch.resent).doesNotContain(true);
        Set<Long> accepted = Arrays.stream(batch.idLow).boxed().collect(Collectors.toSet());
        IntStream.range(0, EVENTS).forEach(event -> batch.answer(event, Verdict.ACCEPTED, NOW_MS / 1000));

        generator.fill(batch, EVENTS, NOW_MS);

        assertThat(share(event -> batch.resent[event])).isCloseTo(0.01, withinPercentage(6));
        assertThat(share(event -> batch.resent[event] != accepted.contains(batch.idLow[event])))
                .isZero();
    }

    @Test
    void aRepeatedRequestResendsWhatCountedAndOffersTheRestAnew() {
        Shape shape = new Shape().repeated(1);
        Generator generator = new Generator(shape, new Population(shape), SETTINGS, 0);
        Batch batch = generator.at(NOW_MS, 2);
        batch.answer(0, Verdict.ACCEPTED, NOW_MS / 1000);
        batch.answer(1, Verdict.TOO_LATE, 0);

        assertThat(generator.repeats(batch)).isTrue();

        assertThat(batch.resent).containsExactly(true, false);
        assertThat(List.of(batch.verdict(0), batch.verdict(1))).containsOnly(Verdict.UNKNOWN);
    }

    @Test
    void partsMakeOneZipfDistributionTogetherAndShareNoSeries() {
        int parts = 20;
        Map<String, Double> shares = new HashMap<>();
        Set<String> series = new HashSet<>();
        for (int part = 1; part <= parts; part++) {
            Shape shape = new Shape().meters(1).part(part, parts);
            Population population = new Population(shape);
            for (int number : events(shape, part).series) {
                shares.merge(population.tenant(number), 1.0 / parts / EVENTS, Double::sum);
            }
            assertThat(IntStream.range(0, population.seriesCount()))
                    .allMatch(number -> series.add(population.tenant(number) + " " + population.meter(number)));
        }
        double harmonic =
                IntStream.rangeClosed(1, 40_000).mapToDouble(rank -> 1.0 / rank).sum();
        for (int rank : List.of(0, 1, 9)) {
            assertThat(shares.get("tenant-" + rank)).isCloseTo(1 / harmonic / (rank + 1), withinPercentage(3));
        }
        assertThat(shares.get("tenant-99")).isCloseTo(0.01 / harmonic, withinPercentage(15));
    }

    private static Batch events(Shape shape, int stream) {
        Batch batch = new Batch(EVENTS);
        new Generator(shape, new Population(shape), SETTINGS, stream).fill(batch, EVENTS, NOW_MS);
        return batch;
    }

    private static double share(IntPredicate holds) {
        return IntStream.range(0, EVENTS).filter(holds).count() / (double) EVENTS;
    }
}

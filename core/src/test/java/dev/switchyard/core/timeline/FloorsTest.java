package dev.switchyard.core.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FloorsTest {
    private static final int LOGS = 1000;

    private final Random random = new Random(1);

    @Test
    void aFewLaggingLogsHoldNoOther() {
        Floors both = Floors.lowestOf(
                List.of(Floors.naming(100, Map.of(3, 40L, 5, 100L)), Floors.naming(99, Map.of(3, 50L, 7, 60L))));

        assertThat(both).isEqualTo(new Floors(99, Map.of(3, 40L, 7, 60L)));
        assertThat(both.leastS()).isEqualTo(40);
    }

    @Test
    void aThousandInboxesGiveSmallFloorsThatClaimNoMoreThanAnyOfThem() {
        List<Floors> all = Stream.generate(this::someFloors).limit(1000).toList();

        Floors lowest = Floors.lowestOf(all);

        assertThat(lowest.lagging()).isNotEmpty().hasSizeLessThanOrEqualTo(Floors.MOST_NAMED);
        assertThat(lowest.leastS())
                .isEqualTo(all.stream().mapToLong(Floors::leastS).min().orElseThrow());
        assertThat(IntStream.range(0, LOGS))
                .allMatch(log -> all.stream().allMatch(each -> lowest.of(log) <= each.of(log)));
    }

    @Test
    void raisingKeepsEachLogsHigherFloor() {
        for (int pairs = 0; pairs < 200; pairs++) {
            Floors one = someFloors();
            Floors other = someFloors();
            Floors raised = one.raisedTo(other);
            assertThat(IntStream.range(0, LOGS))
                    .allMatch(log -> raised.of(log) == Math.max(one.of(log), other.of(log)));
        }
    }

    private Floors someFloors() {
        Map<Integer, Long> lagging = new TreeMap<>();
        random.ints(random.nextInt(100), 0, LOGS).forEach(log -> lagging.put(log, random.nextLong(100_000)));
        return Floors.naming(random.nextLong(90_000, 100_000), lagging);
    }
}

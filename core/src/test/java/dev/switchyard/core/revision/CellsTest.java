package dev.switchyard.core.revision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CellsTest {
    private static final List<Long> SIZES_S = List.of(2L, 6L);
    private static final String NEIGHBOUR = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "n" + i)
            .filter(name -> Partitioner.bucket(name) == Partitioner.bucket("a"))
            .findFirst()
            .orElseThrow();
    private static final List<String> TENANTS = List.of("a", NEIGHBOUR, "b");

    private record Cell(Window window, String tenant) {}

    @Test
    void theyAddAndSubtractAsPlainSetsDoAndEqualSetsAreEqual() {
        Random random = new Random(1);
        Cells cells = Cells.NONE;
        for (int step = 0; step < 2000; step++) {
            Cells other = some(random);
            Set<Cell> expected = listed(cells);
            Cells before = cells;
            switch (random.nextInt(6)) {
                case 0 -> {
                    cells = cells.intersection(other);
                    expected.retainAll(listed(other));
                }
                case 1, 2 -> {
                    cells = cells.minus(other);
                    expected.removeAll(listed(other));
                }
                default -> {
                    cells = cells.union(other);
                    expected.addAll(listed(other));
                }
            }

            assertThat(listed(cells)).isEqualTo(expected);
            assertThat(before.minus(other).union(before.intersection(other))).isEqualTo(before);
            assertThat(cells.minus(Cells.of(cells.runs(), cells.tenants()))).isEqualTo(Cells.NONE);
            assertThat(Json.decodeExactly(Json.encode(cells), Cells.class)).isEqualTo(cells);
        }
    }

    @Test
    void aSpanHasTheWindowsWithinItOrAllThatItOverlaps() {
        assertThat(Cells.within(3, 13, SIZES_S, Tenants.ALL).runs())
                .containsExactly(new WindowRun(2, 4, 12), new WindowRun(6, 6, 12));
        assertThat(Cells.overlapping(3, 13, SIZES_S, Tenants.ALL).runs())
                .containsExactly(new WindowRun(2, 2, 14), new WindowRun(6, 0, 18));
    }

    private static Cells some(Random random) {
        String tenant = TENANTS.get(random.nextInt(TENANTS.size()));
        List<Tenants> choices = List.of(
                Tenants.ALL,
                Tenants.named(tenant),
                Tenants.of(Tenants.named(tenant).touchedBuckets()));
        return Cells.within(
                random.nextInt(-12, 12), random.nextInt(-6, 24), SIZES_S, choices.get(random.nextInt(choices.size())));
    }

    private static Set<Cell> listed(Cells cells) {
        Set<Cell> found = new HashSet<>();
        for (long sizeS : SIZES_S) {
            for (long startS = -18; startS < 30; startS += sizeS) {
                Window window = new Window(sizeS, startS);
                TENANTS.stream()
                        .filter(cells.at(window)::contains)
                        .forEach(tenant -> found.add(new Cell(window, tenant)));
            }
        }
        return found;
    }
}

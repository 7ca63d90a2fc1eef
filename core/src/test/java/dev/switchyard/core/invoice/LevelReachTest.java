package dev.switchyard.core.invoice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.level.LevelSpan;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LevelReachTest {
    private static final List<Long> SIZES_S = List.of(2L, 6L, 24L);

    @Test
    void aChangeReachesJustTheWindowsWhoseReadNeedsIt() {
        List<Window> windows = SIZES_S.stream()
                .flatMap(sizeS -> LongStream.range(0, 72 / sizeS).mapToObj(i -> new Window(sizeS, i * sizeS)))
                .toList();
        Tenants acme = Tenants.named("acme");
        for (Window changed : windows) {
            Cells reached = LevelReach.of(Cells.of(changed, acme), Long.MAX_VALUE, SIZES_S);
            for (Window read : windows) {
                Cells needed = Cells.of(new LevelSpan(List.of(WindowRun.of(read)), SIZES_S).before(0), acme)
                        .union(Cells.of(read, acme));
                assertThat(reached.at(read)).as("%s from %s", read, changed).isEqualTo(needed.at(changed));
            }
        }
    }
}

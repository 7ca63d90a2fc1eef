package dev.switchyard.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopCountTest {
    private final LoopCount count = new LoopCount(6);

    @Test
    void loopsThatStayBusyDoubleUpToTheLimit() {
        assertThat(count.look(1, 1)).isZero();
        assertThat(count.look(0.5, 0.5)).isZero();
        assertThat(IntStream.range(0, 5).map(look -> count.look(1, 1))).containsExactly(0, 2, 4, 6, 6);
    }

    @Test
    void loopsGoOnlyAfterALongLullAndWhileTheRestWouldKeepUp() {
        IntStream.range(0, 4).forEach(look -> count.look(1, 1));
        assertThat(afterLooks(LoopCount.EASY_LOOKS - 1, 0.1)).isEqualTo(6);
        assertThat(afterLooks(100, 1.2)).isEqualTo(3);
        assertThat(afterLooks(100, 0.3)).isZero();
    }

    private int afterLooks(int looks, double total) {
        return IntStream.range(0, looks)
                .map(look -> count.look(total / 3, total))
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }
}

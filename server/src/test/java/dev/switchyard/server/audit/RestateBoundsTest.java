package dev.switchyard.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestateBoundsTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L, 10L, 100L), 1, 1, 1, 1);
    private static final Window ASKED = new Window(20, 24);
    private static final List<Restaters.Span> EARLIER = List.of(new Restaters.Span(1, 0, 24, "v2", "v2-b1"));

    @Test
    void aWindowInWhichTwoSpansOfOneBuildMeetIsRestatedWithTheSecond() {
        Window widened = RestateBounds.widened(ASKED, "v2-b1", EARLIER, SETTINGS, span -> true);

        assertThat(widened).isEqualTo(new Window(24, 20));
        assertThat(RestateBounds.cutBy(widened, SETTINGS)).containsExactly(new Window(10, 40), new Window(100, 0));
    }

    @Test
    void notIfTheBuildsDifferOrItCannotBeRestated() {
        assertThat(RestateBounds.widened(ASKED, "v2-b2", EARLIER, SETTINGS, span -> true))
                .isEqualTo(ASKED);
        assertThat(RestateBounds.widened(ASKED, "v2-b1", EARLIER, SETTINGS, span -> false))
                .isEqualTo(ASKED);
    }
}

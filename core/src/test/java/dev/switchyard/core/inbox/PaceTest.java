package dev.switchyard.core.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.timeline.Floors;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final int LOGS = 4;

    private final Pace pace = new Pace();
    private long timeS = 1000;

    @Test
    void halfOfTheHomesMayBeDownForEver() {
        for (int i = 0; i < 300; i++) {
            Floors own = new Floors(timeS + 2, Map.of(0, 1000L, 3, 1000L));
            assertThat(isOverrun(own, own)).isFalse();
        }
    }

    @Test
    void homesThatTakeHalfOfWhatIsStoredOverrunItWithinSeconds() {
        int ticks = 0;
        while (ticks < 100 && !isOverrun(Floors.all(1002 + ticks / 2), Floors.all(1002 + ticks / 2))) {
            ticks++;
        }

        assertThat(ticks).isBetween(4, 8);
        assertThat(isOverrun(Floors.all(timeS + 2), Floors.all(timeS))).isFalse();
    }

    @Test
    void itStoresWhileALostInboxHoldsEveryLogAndWhileTheyCatchUp() {
        for (int i = 0; i < 300; i++) {
            assertThat(isOverrun(Floors.all(Math.min(timeS + 2, 1006)), Floors.all(1002)))
                    .isFalse();
        }
        for (long floorS = 1006; floorS < timeS; floorS += 2) {
            assertThat(isOverrun(Floors.all(floorS), Floors.all(floorS))).isFalse();
        }
    }

    private boolean isOverrun(Floors own, Floors common) {
        pace.look(timeS++, own, common, LOGS);
        return pace.isOverrun();
    }
}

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
    void oneHomeThatKeepsLosingGroundOverrunsIt() {
        int ticks = 0;
        while (ticks < 100 && !isOverrunWithOneAt(1002 + ticks * 4 / 5)) {
            ticks++;
        }

        assertThat(ticks).isBetween(40, 50);
    }

    @Test
    void oneHomeMayGoDownComeBackSlowlyAndCatchUp() {
        long floorS = 1002;
        for (int tick = 0; floorS <= timeS + 2; tick++) {
            assertThat(isOverrunWithOneAt(floorS)).as("at tick %d", tick).isFalse();
            floorS += tick < 20 ? 1 : tick < 320 ? 0 : tick < 324 ? tick % 2 : 3;
        }
        assertThat(timeS).isGreaterThan(1400);
    }

    private boolean isOverrunWithOneAt(long floorS) {
        Floors own = Floors.naming(timeS + 2, Map.of(2, floorS));
        return isOverrun(own, own);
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

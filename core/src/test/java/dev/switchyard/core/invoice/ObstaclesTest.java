package dev.switchyard.core.invoice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.WindowRun;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ObstaclesTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L, 10L), 8, 1, 1, 3);
    private static final InvoiceStanding FIT = new InvoiceStanding(0, true, null, List.of());
    private static final Routing ONE_OWNER = new Routing(List.of(Epoch.first("v1")));

    @Test
    void lostAndExpiredWindowsAreFlawsOfTheirSpansAlone() {
        Era lost = new Era(100, ONE_OWNER, Map.of("v1", 100L), Long.MIN_VALUE);
        Era own = new Era(300, ONE_OWNER, Map.of("v1", 300L), 150);
        History history = new History(List.of(lost, own), 0, Map.of(2L, 50L), 0, 140);

        assertThat(standing(history, 60, 200).flaws())
                .singleElement()
                .asString()
                .contains("events may be lost");
        assertThat(standing(history, 48, 60).flaws()).singleElement().asString().contains("past its retention");
        assertThat(standing(history, 40, 90)).isEqualTo(FIT);
        assertThat(standing(history, 150, 200)).isEqualTo(FIT);
    }

    @Test
    void aSealedSpanWaitsForAnEarlierWindowThatItsLevelsNeed() {
        LevelMeters levels = new LevelMeters("v1", "v1-b0", 0, List.of(new LevelSource("cpu", "vm", "id, value")));
        Routing routing = new Routing(List.of(
                Epoch.first("v1"),
                new Epoch(2, 20, Epoch.first("v1").owners(), Map.of(), null, null, null, null, false, levels, null),
                new Epoch(3, 200, Epoch.first("v2").owners(), Map.of(), null, null, null)));
        Era stuck = new Era(300, routing, Map.of("v1", 100L, "v2", 300L), Long.MIN_VALUE);
        History history = new History(List.of(stuck), 0, Map.of(), 0, 10);

        assertThat(standing(history, 210, 220).awaited()).contains("levels depend on the window");
        assertThat(standing(history, 50, 60)).isEqualTo(FIT);
    }

    private static InvoiceStanding standing(History history, long fromS, long toS) {
        return new Obstacles(history, Unfinished.NONE, SETTINGS)
                .withWindows(FIT, WindowRun.tiles(fromS, toS, SETTINGS.windowsS()));
    }
}

package dev.switchyard.core.restate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestateBoundsTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L, 10L, 100L), 1, 1, 1, 1);
    private static final Window ASKED = new Window(20, 24);
    private static final List<Head> EARLIER = List.of(new Head(1, new Target(0, 24, null), "v2", "v2-b1"));

    @Test
    void aWindowInWhichTwoSpansOfOneBuildMeetIsRestatedWithTheSecond() {
        Window widened = RestateBounds.widened(Target.of(ASKED), "v2-b1", EARLIER, SETTINGS, span -> true);

        assertThat(widened).isEqualTo(new Window(24, 20));
        assertThat(RestateBounds.cutBy(widened, SETTINGS)).containsExactly(new Window(10, 40), new Window(100, 0));
    }

    @Test
    void aSpanThatCutsAWindowIsRefusedWithTheSpansThatWork() {
        assertThatThrownBy(() -> RestateBounds.requireNoHarmfulCut(ASKED, SETTINGS, cut -> false, span -> null))
                .hasMessageEndingWith("Restate --from 1970-01-01T00:00:00Z --to 1970-01-01T00:01:40Z");
        assertThatThrownBy(() ->
                        RestateBounds.requireNoHarmfulCut(ASKED, SETTINGS, cut -> cut.sizeS() == 100, span -> "why"))
                .hasMessageEndingWith(
                        "--from 1970-01-01T00:00:20Z --to 1970-01-01T00:00:50Z if that becomes possible (why),"
                                + " or only --from 1970-01-01T00:00:30Z --to 1970-01-01T00:00:40Z");

        RestateBounds.requireNoHarmfulCut(ASKED, SETTINGS, cut -> true, span -> null);
        RestateBounds.requireNoHarmfulCut(new Window(200, 100), SETTINGS, cut -> false, span -> null);
    }

    @Test
    void aWindowIsABuildsOwnOnlyAfterAWholeRecompute() {
        Timeline owned = new Timeline(List.of(new Timeline.Run(1, 150)), new Routing(List.of(Epoch.first("v1"))));
        LedgerOrder hold = LedgerOrder.hold("v1", 150, "v1-b2", null, 0L, new LedgerOrder.Reach(0, 0, true, 0, null));
        Timeline held = ordered(owned, hold);
        Timeline recomputed = ordered(held, hold.replacement(150, Map.of()));

        assertThat(isRecomputedBy(100, "v1-b2", owned)).as("patched").isFalse();
        assertThat(isRecomputedBy(100, "v1-b2", held)).as("it may be waived").isFalse();
        assertThat(isRecomputedBy(100, "v1-b2", recomputed)).isTrue();
        assertThat(isRecomputedBy(0, "v1-b2", recomputed)).as("it had sealed").isFalse();
        assertThat(isRecomputedBy(100, "v1-b3", recomputed)).isFalse();
        assertThat(isRecomputedBy(100, "v1-b2", recomputed, new Head(1, new Target(100, 200, null), "v2", "v2-b1")))
                .isFalse();
        assertThat(isRecomputedBy(200, "v1-b2", recomputed))
                .as("its owners are not known yet")
                .isFalse();
    }

    private static Timeline ordered(Timeline timeline, LedgerOrder order) {
        return timeline.withEpoch(timeline.routing().newest().owners(), Map.of(), null, order, SETTINGS);
    }

    private static boolean isRecomputedBy(long startS, String build, Timeline timeline, Head... earlier) {
        return RestateBounds.isRecomputedBy(
                Target.of(new Window(100, startS)), "v1", build, List.of(earlier), new Recomputes(timeline, SETTINGS));
    }

    @Test
    void aSpanIsNotWidenedIfTheBuildsDifferOrTheWiderCannotBeRestated() {
        assertThat(RestateBounds.widened(Target.of(ASKED), "v2-b2", EARLIER, SETTINGS, span -> true))
                .isEqualTo(ASKED);
        assertThat(RestateBounds.widened(Target.of(ASKED), "v2-b1", EARLIER, SETTINGS, span -> false))
                .isEqualTo(ASKED);
    }

    @Test
    void aSpanIsNotWidenedOverATenantsOwnRestatementOrAHandOver() {
        Head tenants = new Head(2, new Target(0, 24, "acme"), "v3", "v3-b2");
        Head handOver = new Head(2, 0, 24, "v3", "v3-b2", null, true);

        assertThat(RestateBounds.widened(
                        Target.of(ASKED), "v2-b1", List.of(EARLIER.get(0), tenants), SETTINGS, span -> true))
                .isEqualTo(ASKED);
        assertThat(RestateBounds.widened(
                        Target.of(ASKED), "v3-b2", List.of(EARLIER.get(0), handOver), SETTINGS, span -> true))
                .isEqualTo(ASKED);
    }
}

package dev.switchyard.core.restate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A cluster was lost in a window that v1 guards, and another restored from its archive. */
class BaseReplayTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L, 60L), 4, 4, 1, 2);
    private static final Window WINDOW = new Window(60, 600);
    private static final long LOST_S = 630;
    private static final GuardTerms GUARD = new GuardTerms(2, "v2", "v1", 10, List.of());

    private Timeline timeline =
            Timeline.founding("v1", false, ClusterVersion.SECOND).withTick(500);
    private Build base = build(0);
    private List<Head> heads = List.of();
    private long relivedFromS = WINDOW.startS();

    BaseReplayTest() {
        addEpoch(null);
    }

    @Test
    void theBaseMeasuresTheBackfillsThatTheArchiveBrought() {
        BaseReplay replay = replayOf(WINDOW);

        assertThat(replay.isNeeded()).isTrue();
        assertThat(replay.build()).contains(base);
        assertThat(replay.misses(inheritedBackfill("acme"))).isFalse();
    }

    @Test
    void alsoUnderTheNameThatTheRestoreGaveItsBuild() {
        patch(3, 550);
        patch(9, 0);

        assertThat(replayOf(WINDOW).build()).contains(build(9));
    }

    @Test
    void alsoIfThatBuildHadRecomputedTheWindow() {
        patch(3, 622);
        addEpoch(new LedgerOrder(
                LedgerOrder.Kind.REPLACED,
                "v1",
                625,
                base.id(),
                null,
                0L,
                Map.of(),
                new LedgerOrder.Reach(0, 0, true, 0, null)));
        patch(9, 0);
        base = build(10);
        BaseReplay replay = replayOf(WINDOW);

        assertThat(replay.build()).contains(base);
        assertThat(replay.misses(inheritedBackfill("acme"))).isFalse();
    }

    @Test
    void butNotWithABuildFromAfterTheWindowOpened() {
        patch(3, 610);

        assertThat(replayOf(WINDOW).misses(inheritedBackfill("acme"))).isTrue();
    }

    @Test
    void norThoseWhoseEventsStayedBehind() {
        relivedFromS = WINDOW.endS();

        assertThat(replayOf(WINDOW).misses(inheritedBackfill("acme"))).isTrue();
    }

    @Test
    void aHandOverOfOneTenantLeavesItTheOthers() {
        heads = List.of(new Head(1, new Target(WINDOW.startS(), WINDOW.endS(), "acme"), "v2", "v2-b1"));
        BaseReplay replay = replayOf(WINDOW);

        assertThat(replay.misses(inheritedBackfill("acme"))).isTrue();
        assertThat(replay.misses(inheritedBackfill("tiny"))).isFalse();
    }

    @Test
    void aLaterWindowHasItsAccount() {
        assertThat(replayOf(new Window(60, WINDOW.endS())).isNeeded()).isFalse();
    }

    private void patch(long revision, long fencedAtS) {
        base = build(revision);
        addEpoch(LedgerOrder.fence("v1", fencedAtS, base.id()));
    }

    private void addEpoch(@Nullable LedgerOrder order) {
        timeline = timeline.withEpoch(Map.of("v2", BucketSet.ALL), Map.of(), GUARD, order, SETTINGS);
    }

    private static Build build(long revision) {
        return new Build(Build.id("v1", revision), null, Map.of());
    }

    private static AdjustmentBlock inheritedBackfill(String tenant) {
        return new AdjustmentBlock(
                1, 1, 620, WINDOW, Partitioner.bucket(tenant), false, "v2", Bytes.EMPTY, Bytes.EMPTY, null);
    }

    private BaseReplay replayOf(Window window) {
        History lost = new History(List.of(era(LOST_S)), 0, Map.of(), 0, 500).relivedFrom(relivedFromS, LOST_S);
        Map<String, Object> answers = Map.of(
                "settings",
                SETTINGS,
                "timeline",
                timeline,
                "builds",
                Map.of("v1", base),
                "keptBuilds",
                Map.of(),
                "history",
                new History(List.of(lost.newest(), era(800)), 0, Map.of(), 0, 700));
        RestateHost node = (RestateHost) Proxy.newProxyInstance(
                RestateHost.class.getClassLoader(),
                new Class<?>[] {RestateHost.class},
                (proxy, method, arguments) -> answers.get(method.getName()));
        return new BaseReplay(
                node,
                window,
                new Cut(
                        5,
                        List.of(),
                        heads,
                        Unfinished.NONE,
                        List.of(),
                        List.of(),
                        List.of(),
                        Map.of(),
                        2,
                        5,
                        List.of(),
                        List.of()));
    }

    private Era era(long timeS) {
        return new Era(
                timeS,
                timeline.routing(),
                Map.of("v1", timeS, "v2", timeS),
                Map.of(),
                Long.MIN_VALUE,
                null,
                0,
                new Era.Corrections(0, List.of()));
    }
}

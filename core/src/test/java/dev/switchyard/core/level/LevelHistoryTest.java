package dev.switchyard.core.level;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LevelHistoryTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 300, 2, 3);
    private static final long HOUR_S = 3600;
    private static final long FOUNDED_S = 400_000 * HOUR_S;
    private static final long PATCHED_S = FOUNDED_S + 10 * HOUR_S + 125;
    private static final long NOW_S = FOUNDED_S + 100_000 * HOUR_S;

    private Timeline timeline = Timeline.founding("v1", false);

    LevelHistoryTest() {
        patch("v1-b1", PATCHED_S, "vcpus");
    }

    @Test
    void retentionDropsOnlyTheHoursBeforeTheFirstLevel() {
        assertThat(history().firstKept(hour(4))).isEqualTo(hour(4));
        assertThat(history().firstKept(hour(5000))).isEqualTo(hour(10));
    }

    @Test
    void retentionKeepsTheHoursBeforeTheFoundingIfTheirBackfillsCanSetLevels() {
        timeline = Timeline.founding("v1", false)
                .withLevels(
                        new LevelMeters("v1", "v1-b0", 0, List.of(new LevelSource("vcpus", "vm", "id, value"))),
                        SETTINGS);

        assertThat(history().firstKept(hour(5000)).startS()).isZero();
    }

    @Test
    void aRestatementFromBeforeTheFoundingLetsBackfillsSetLevelsThere() {
        Head restated = new Head(1, new Target(hour(-5).startS(), hour(1).startS(), null), "v1", "v1-b1");
        Era era = new Era(NOW_S, timeline.routing(), Map.of("v1", NOW_S), Long.MIN_VALUE);
        History corrected =
                new History(List.of(era), 0, Map.of(), 0, FOUNDED_S).with(new Era.Corrections(0, List.of(restated)));

        assertThat(history().mayPrecedeFounding()).isFalse();
        assertThat(new LevelHistory(corrected, SETTINGS).mayPrecedeFounding()).isTrue();
    }

    @Test
    void retentionDropsMinutesAnHourAtATime() {
        assertThat(history().firstKept(new Window(60, hour(50).startS() + 1800)))
                .isEqualTo(new Window(60, hour(50).startS()));
    }

    @Test
    void aPatchDefinesOrDropsALevelFromItsOwnSecond() {
        long droppedS = hour(90_000).startS() + 7;
        patch("v1-b2", droppedS);
        LevelQuery query = new LevelQuery(
                Selection.of("acme"),
                List.of(LevelQuery.Part.of(new WindowRun(HOUR_S, 0, NOW_S))),
                new Corrected(0, 0),
                Map.of());

        List<Speaker> speakers = history()
                .answer(query, new AdjustmentView(null, 0), Window::startS)
                .speakers();

        assertThat(speakers)
                .filteredOn(speaker -> speaker.meters().contains("vcpus"))
                .extracting(speaker -> List.of(speaker.fromS(), speaker.untilS()))
                .containsExactly(List.of(PATCHED_S, droppedS));
    }

    @Test
    void theAdviceOfEachDoubtCoversAllThatOneConfirmationWouldEnd() {
        List<Flaw> flaws = Stream.of(30, 20, 40)
                .map(at -> new Flaw(Flaw.Cause.BACKFILLS, Cells.of(hour(at), Tenants.named("t" + at)), true, null))
                .toList();

        assertThat(history().doubts(new Unfinished(List.of(), flaws, List.of())))
                .hasSize(3)
                .extracting(LevelDoubt::describe)
                .allSatisfy(advice -> assertThat(advice)
                        .contains(
                                "an event since " + Instant.ofEpochSecond(hour(20).startS()),
                                "a time from " + Instant.ofEpochSecond(hour(40).endS())));
    }

    @Test
    void aDeclaredDiskLeavesAllLaterLevelsInDoubt() {
        List<Flaw> flaws = List.of(Flaw.ofDeclaredDisk(hour(30).startS(), SETTINGS));

        assertThat(history().doubts(new Unfinished(List.of(), flaws, List.of())))
                .singleElement()
                .matches(LevelDoubt::isOpen)
                .extracting(LevelDoubt::describe)
                .asString()
                .contains("confirm-restore --corrections", "confirm-levels");
    }

    @Test
    void aRestoredClusterSaysNothingOfLevelsUntilItKnowsThoseOfItsFirstJob() {
        Timeline restored = Timeline.founding("v1", true)
                .withClusterVersion(ClusterVersion.SECOND, SETTINGS)
                .withClosed(false, SETTINGS);
        LevelMeters first = new LevelMeters("v1", "v1-b0", 0, List.of(new LevelSource("vcpus", "vm", "id, value")));
        Timeline withNone = restored.withEpoch(
                restored.routing().newest().owners(), Map.of(), null, LedgerOrder.fence("v1", 0, "v1-b0"), SETTINGS);

        assertThat(answerAfterMoveInHour50(restored, hour(60)).unknown()).isTrue();
        assertThat(answerAfterMoveInHour50(restored, hour(40)).unknown()).isNull();
        assertThat(answerAfterMoveInHour50(restored.withLevels(first, SETTINGS), hour(60))
                        .unknown())
                .isNull();
        assertThat(answerAfterMoveInHour50(withNone, hour(60)).unknown()).isNull();
    }

    @Test
    void aReadDoesNotWalkTheWindowsThatABackupHadSealedPastAStuckVersion() {
        long backedUpS = hour(10_000_000_000L).startS();
        long nowS = backedUpS + 5 * HOUR_S;
        List<Era> eras = List.of(
                new Era(backedUpS, timeline.routing(), Map.of("v1", backedUpS, "stuck", PATCHED_S), Long.MIN_VALUE),
                new Era(nowS, timeline.routing(), Map.of("v1", nowS), backedUpS));
        LevelQuery query = new LevelQuery(
                Selection.of("acme"),
                List.of(LevelQuery.Part.of(new WindowRun(HOUR_S, 0, nowS))),
                new Corrected(0, 0),
                Map.of());

        assertThat(new LevelHistory(new History(eras, 0, Map.of(), 0, FOUNDED_S), SETTINGS)
                        .answer(query, new AdjustmentView(null, 0), Window::startS)
                        .incomplete())
                .containsExactly(new Window(HOUR_S, backedUpS - HOUR_S));
    }

    private LevelQuery.Answer answerAfterMoveInHour50(Timeline restored, Window read) {
        long movedS = hour(50).startS();
        List<Era> eras = List.of(
                new Era(movedS, timeline.routing(), Map.of("v1", movedS), Long.MIN_VALUE),
                new Era(NOW_S, restored.routing(), Map.of("v1", NOW_S), Long.MIN_VALUE));
        LevelQuery query = new LevelQuery(
                Selection.of("acme"), List.of(LevelQuery.Part.of(WindowRun.of(read))), new Corrected(0, 0), Map.of());
        return new LevelHistory(new History(eras, 0, Map.of(), 0, FOUNDED_S), SETTINGS)
                .answer(query, new AdjustmentView(null, 0), Window::startS);
    }

    private void patch(String build, long atS, String... meters) {
        timeline = timeline.withTick(atS)
                .withLevels(
                        new LevelMeters(
                                "v1",
                                build,
                                atS,
                                Stream.of(meters)
                                        .map(meter -> new LevelSource(meter, "vm", "id, value"))
                                        .toList()),
                        SETTINGS);
    }

    private LevelHistory history() {
        Era era = new Era(NOW_S, timeline.routing(), Map.of("v1", NOW_S), Long.MIN_VALUE);
        return new LevelHistory(new History(List.of(era), 0, Map.of(), 0, FOUNDED_S), SETTINGS);
    }

    private static Window hour(long sinceFounding) {
        return new Window(HOUR_S, FOUNDED_S + sinceFounding * HOUR_S);
    }
}

package dev.switchyard.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostAfterTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L, 10L), 25, 5, 1, 1);

    @Test
    void aClustersEventsEndWithTheFirstLossAfterIt() {
        Map<String, Instant> lost = lostAfter(
                era("moved", 100, 0, ClusterVersion.SECOND),
                era("backed up", 200, 0, ClusterVersion.SECOND),
                era("archived", 300, 250, ClusterVersion.SECOND)
                        .relivedFrom(260, 320)
                        .restoredAt(330),
                era("moved again", 400, 250, ClusterVersion.SECOND),
                era("own", 500, 250, ClusterVersion.SECOND));

        assertThat(lost).isEqualTo(Map.of("moved", at(165), "backed up", at(165), "archived", at(320)));
    }

    @Test
    void aBackupLacksTheWindowsThatAnOwnerHadKeptFromSealing() {
        Era own = era("own", 600, 550, ClusterVersion.SECOND);

        assertThat(lostAfter(new Era(500, own.routing(), Map.of("v1", 300L), 0).of("old", 40), own))
                .isEqualTo(Map.of("old", at(265)));
        assertThat(lostAfter(new Era(500, own.routing(), Map.of("v1", 0L), 0).of("old", 40), own))
                .isEqualTo(Map.of("old", at(40)));
    }

    @Test
    void anHeirsBackupLacksWhatAnArchiveHadBroughtOfItsUnsealedWindows() {
        Map<String, Instant> lost = lostAfter(
                era("archived", 300, 0, ClusterVersion.SECOND)
                        .relivedFrom(260, 320)
                        .restoredAt(330),
                era("backed up", 340, 335, ClusterVersion.SECOND),
                era("own", 500, 400, ClusterVersion.SECOND));

        assertThat(lost).isEqualTo(Map.of("archived", at(305), "backed up", at(305)));
    }

    @Test
    void aRestoreCountsOnlyIfNoSenderOfRelease05CanHaveGoneOnAfterIt() {
        Era old = era("old", 100, 0, ClusterVersion.FIRST);

        assertThat(lostAfter(old, era("own", 200, 150, ClusterVersion.FIRST))).isEmpty();
        assertThat(lostAfter(old, era("own", 200, 150, ClusterVersion.SECOND))).containsOnlyKeys("old");
        assertThat(lostAfter(old.relivedFrom(50, 120).restoredAt(130), era("own", 200, 0, ClusterVersion.FIRST)))
                .containsOnlyKeys("old");
    }

    @Test
    void eachLossWithinAnEraEndsItsClustersEventsAndThoseOfTheOnesThatMovedThere() {
        History history = withLosses(loss(1, "first", 150, 2), loss(1, "second", 250, 3));

        assertThat(history.lostAfter(SETTINGS))
                .isEqualTo(Map.of("moved", at(150), "first", at(150), "second", at(250)));
        assertThat(history.movedFrom()).isEmpty();
        assertThat(withLosses(loss(0, "first", 50, 0)).movedFrom())
                .extracting(Era::clusterId)
                .containsExactly("moved");
    }

    @Test
    void restatementsAreNumberedOnThroughALoss() {
        History history = withLosses(loss(1, "first", 150, 2), loss(1, "second", 250, 3));

        assertThat(IntStream.rangeClosed(0, 4).mapToObj(history::restatementsOfFirst))
                .containsExactly(List.of(), List.of(0L), List.of(0L, 2L), List.of(0L, 3L), List.of(0L, 5L));
    }

    private static History withLosses(Loss... losses) {
        Era own = era("own", 500, 0, ClusterVersion.THIRD)
                .with(new Era.Corrections(0, List.of(new Head(5, new Target(0, 60, null), "v1", "v1-b0"))));
        return new History(
                List.of(era("moved", 100, 0, ClusterVersion.THIRD), own),
                0,
                Map.of(),
                0,
                1,
                List.of(),
                List.of(losses));
    }

    private static Loss loss(int era, String cluster, long throughS, long restatements) {
        return new Loss(
                era,
                cluster,
                throughS,
                throughS + 20,
                throughS,
                Map.of("v1", throughS),
                Map.of(),
                0,
                0,
                0,
                restatements);
    }

    private static Map<String, Instant> lostAfter(Era... eras) {
        return new History(List.of(eras), 0, Map.of(), 0, 1).lostAfter(SETTINGS);
    }

    private static Era era(String cluster, long timeS, long completeFromS, int firstVersion) {
        return new Era(
                        timeS,
                        Timeline.founding("v1", false, firstVersion).routing(),
                        Map.of("v1", timeS),
                        completeFromS)
                .of(cluster, 1);
    }

    private static Instant at(long timeS) {
        return Instant.ofEpochSecond(timeS);
    }
}

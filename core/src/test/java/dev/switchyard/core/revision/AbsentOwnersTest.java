package dev.switchyard.core.revision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AbsentOwnersTest {
    private static final Settings SETTINGS = new Settings(List.of(60L, 3600L), 900, 0, 2, 1, 1, 20);
    private static final Target OF_V1 = new Target(0, 7200, null);

    private final Routing renamed = foundedWith("cpu")
            .withTick(4000)
            .withLevels(new LevelMeters("v2", "v2-b1", 4000, sources("vcpus")), SETTINGS)
            .withEpoch(Map.of("v2", BucketSet.ALL), Map.of(), SETTINGS)
            .routing();

    @Test
    void aRetiredOwnerIsNeededToTheEndOfItsLastHour() {
        assertThat(AbsentOwners.retired(renamed, Set.of("v1", "v2"), SETTINGS)).isEmpty();
        assertThat(AbsentOwners.retired(renamed, Set.of("v2"), SETTINGS).map(Head::target))
                .containsExactly(OF_V1);
    }

    @Test
    void restoredWindowsWaitOnlyWhereTheNewClusterLacksTheirOwnersLevels() {
        assertThat(waitingIn(foundedWith("vcpus").routing())).containsExactly(OF_V1);
        assertThat(waitingIn(foundedWith().routing())).containsExactly(OF_V1, new Target(3600, 18_000, null));
        assertThat(waitingIn(foundedWith("cpu", "vcpus").routing())).isEmpty();
        assertThat(waitingIn(renamed)).as("an archive brings the owners back").isEmpty();
    }

    @Test
    void aLevelOfTheSameNameWithAnotherKeyIsNoStandIn() {
        List<LevelSource> redefined = List.of(
                new LevelSource("cpu", "vm", "host, value"), sources("vcpus").get(0));
        Routing patched = foundedWith("vcpus")
                .withTick(20_000)
                .withLevels(new LevelMeters("v1", "v1-b1", 20_000, redefined), SETTINGS)
                .routing();

        assertThat(waitingIn(patched)).containsExactly(OF_V1);
    }

    @Test
    void aRetiredOwnersSpanBeginsWithTheHourInWhichItTookOver() {
        assertThat(AbsentOwners.retired(rolledBack().routing(), Set.of("v1"), SETTINGS)
                        .map(Head::target))
                .containsExactly(new Target(3600, 10_800, null));
    }

    @Test
    void restoredWindowsAlsoWaitForALevelThatTheirOwnerHasSinceLost() {
        Routing patched = rolledBack()
                .withTick(15_000)
                .withLevels(new LevelMeters("v2", "v2-b2", 15_000, List.of()), SETTINGS)
                .routing();

        assertThat(AbsentOwners.leftBehind(
                                patched, 0, 18_007, foundedWith("cpu").routing(), SETTINGS)
                        .map(Head::target))
                .containsExactly(new Target(3600, 10_800, null));
        assertThat(AbsentOwners.leftBehind(patched, 0, 18_007, patched, SETTINGS))
                .as("an archive brings the replaced build back")
                .isEmpty();
    }

    @Test
    void aReplacedBuildIsNeededToTheEndOfThatHourThoughItsVersionGoesOn() {
        Routing patched = foundedWith("cpu")
                .withTick(4000)
                .withLevels(new LevelMeters("v1", "v1-b1", 4000, List.of()), SETTINGS)
                .routing();

        assertThat(AbsentOwners.retired(patched, Set.of("v1"), SETTINGS))
                .containsExactly(Head.ofAbsent("v1", Build.replacedId("v1-b0"), OF_V1));
    }

    @Test
    void aSpanThatEndsInARestatedHourTakesAllOfItUntilItIsHandedOver() {
        Head owner = Head.ofAbsent("v1", Build.lastId("v1"), new Target(60, 3660, null))
                .afterRestore();
        Head restated = new Head(1, new Target(3600, 7200, "acme"), "v2", "v2-b1");
        Head handedOver = new Head(2, new Target(60, 7200, null), "v2", "v2-b1");

        Head widened = AbsentOwners.fitForHandOver(owner, List.of(restated), SETTINGS);

        assertThat(widened.target()).isEqualTo(handedOver.target());
        assertThat(widened.cameWithBackup()).isTrue();
        assertThat(AbsentOwners.fitForHandOver(owner, List.of(), SETTINGS)).isEqualTo(owner);
        assertThat(AbsentOwners.fitForHandOver(owner, List.of(restated, handedOver), SETTINGS))
                .isEqualTo(owner);
    }

    @Test
    void aRetiredOwnerDoesNotSpeakForThePartOfItsFirstHourThatAnEarlierClusterRan() {
        Head retired = Head.ofAbsent("v2", Build.lastId("v2"), new Target(3600, 7200, null));
        Head earlier = Head.ofAbsent("v1", Build.lastId("v1"), new Target(0, 3660, null))
                .afterRestore();

        assertThat(AbsentOwners.speaksIn(earlier.target(), retired, List.of(earlier)))
                .isFalse();
        assertThat(AbsentOwners.speaksIn(new Target(0, 3720, null), retired, List.of(earlier)))
                .isTrue();
    }

    private Timeline rolledBack() {
        return new Timeline(List.of(new Timeline.Run(9000, 9000)), renamed)
                .withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS);
    }

    private List<Target> waitingIn(Routing own) {
        return AbsentOwners.leftBehind(renamed, 0, 18_007, own, SETTINGS)
                .filter(Head::cameWithBackup)
                .map(Head::target)
                .toList();
    }

    private static List<LevelSource> sources(String... meters) {
        return Stream.of(meters)
                .map(meter -> new LevelSource(meter, "vm", "id, value"))
                .toList();
    }

    private static Timeline foundedWith(String... levels) {
        return Timeline.founding("v1", false).withLevels(new LevelMeters("v1", "v1-b0", 0, sources(levels)), SETTINGS);
    }
}

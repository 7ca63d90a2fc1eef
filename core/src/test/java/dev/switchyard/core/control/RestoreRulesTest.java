package dev.switchyard.core.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport.Stuck;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestoreRulesTest {
    private static final Settings SETTINGS = Settings.of(List.of(10L, 60L), 30, 30, 2, 1);
    private static final LevelSource BY_ID = new LevelSource("cpu", "vm", "id, vcpus");

    private final ControlState fresh = ControlState.founding(new Charter(
            Charter.FORMAT,
            "c",
            "s",
            1,
            2,
            "token",
            SETTINGS,
            Retention.defaults(SETTINGS),
            false,
            Stream.of("a", "b", "c")
                    .map(name -> new Member(name, name, 7400, null))
                    .toList()));

    @Test
    void anArchivesBuildKeepsItsLevelsUnderItsNewId() {
        restoreIntoClusterWith(BY_ID);

        String id = fresh.config.builds().get("v1").id();
        assertThat(id).isNotEqualTo("v1-b0");
        assertThat(fresh.timeline.routing().levels())
                .filteredOn(build -> build.build().equals(id))
                .flatMap(LevelMeters::sources)
                .containsExactly(BY_ID);
    }

    @Test
    void aClusterThatDefinesAnArchivesLevelOtherwiseRefusesIt() {
        assertThatThrownBy(() -> restoreIntoClusterWith(new LevelSource("cpu", "vm", "name, vcpus")))
                .hasMessageContainingAll("level cpu", "--stock-job");
    }

    @Test
    void aBuildThatWasCaughtKeepingStateStaysStuckUnderItsNewId() {
        Stuck caught = Stuck.withoutEvent(0, Instant.ofEpochSecond(950), "the job keeps state");

        restoreIntoClusterWith(BY_ID, Map.of("v1-b0", caught));

        assertThat(fresh.config.lateUses())
                .containsEntry(fresh.config.builds().get("v1").id(), caught);
    }

    @Test
    void aBuildIsNotStuckForWhatAnotherWasCaughtAt() {
        restoreIntoClusterWith(BY_ID, Map.of("v2-b1", Stuck.withoutEvent(0, Instant.EPOCH, "the job keeps state")));

        assertThat(fresh.config.lateUses()).containsOnlyKeys("v2-b1");
    }

    @Test
    void afterAFileIsRefusedAPatchMayChangeALevelUntilTheClusterOpens() {
        fresh.timeline = withLevel(
                Timeline.founding("v1", true, ClusterVersion.SECOND), new LevelSource("cpu", "vm", "name, vcpus"));
        new RestoreRules(fresh, "operator").decide(new Command.SkipPast());
        LevelMeters mended = new LevelMeters("v1", "v1-b3", 0, List.of(BY_ID));
        assertThat(EndingLevels.objectionToSources(fresh.timeline.routing(), fresh.config, mended))
                .isEmpty();
        assertThat(EndingLevels.objectionToSources(
                        fresh.timeline.withClosed(false, SETTINGS).routing(), fresh.config, mended))
                .isPresent();
    }

    private void restoreIntoClusterWith(LevelSource own) {
        restoreIntoClusterWith(own, Map.of());
    }

    private void restoreIntoClusterWith(LevelSource own, Map<String, Stuck> caught) {
        fresh.timeline = withLevel(Timeline.founding("v1", true, ClusterVersion.SECOND), own)
                .withTick(2000);
        Epoch archived = withLevel(withLevel(Timeline.founding("v1", false), BY_ID), BY_ID)
                .routing()
                .newest();
        JobVersion v1 =
                new JobVersion("v1", new Build("v1-b0", null, Map.of("scale", "2")), JobVersion.Stage.DEPLOYED, null);
        new RestoreRules(fresh, "operator")
                .decide(new Command.Relive(
                        new Past("backup", List.of(new Timeline.Run(900, 1000)), 900),
                        new Jobs(0, List.of(v1), null, caught, Map.of()),
                        List.of(archived)));
    }

    private static Timeline withLevel(Timeline timeline, LevelSource source) {
        return timeline.withLevels(new LevelMeters("v1", "v1-b0", 0, List.of(source)), SETTINGS);
    }
}

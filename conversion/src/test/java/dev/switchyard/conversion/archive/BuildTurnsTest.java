package dev.switchyard.conversion.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.LogPlace;
import dev.switchyard.core.archive.MemoryStore;
import dev.switchyard.core.archive.ReadAhead;
import dev.switchyard.core.archive.SegmentHeader;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Turn;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.ledger.reply.Stint;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster with two logs is patched in an open window, and lost. */
class BuildTurnsTest {
    private static final Settings SETTINGS = Settings.of(List.of(3600L), 900, 300, 2, 2);
    private static final long HOUR_S = 1_800_000_000;
    private static final long LOST_S = HOUR_S + 1800;
    private static final Lane V1 = Lane.owner("v1");
    private static final Build OLD = new Build("v1-b0", null, Map.of());
    private static final Build NEW = new Build("v1-b1", null, Map.of("scale", "7"));

    private Timeline timeline = new Timeline(
            List.of(new Timeline.Run(HOUR_S, LOST_S)),
            new Routing(List.of(new Epoch(
                    1,
                    0,
                    Epoch.first("v1").owners(),
                    Map.of(),
                    null,
                    null,
                    null,
                    ClusterVersion.SECOND,
                    false,
                    null,
                    null))));

    @Test
    void eachLogChangesBuildsWhereItDid() {
        RestorePoint point =
                restoreInto(2, List.of(stint(0, OLD, 15, 30), stint(0, NEW, 45, 90), stint(1, OLD, 15, 60)));

        assertThat(point.turns()).containsExactly(new Turn(V1, OLD.id(), List.of(HOUR_S + 30, HOUR_S + 60), NEW.id()));
        assertThat(point.start().unfinished().orders()).isEmpty();
    }

    @Test
    void aRestoredClusterThatIsLostDuringATurnHandsAllOfItOn() {
        List<Turn> turns = List.of(new Turn(V1, OLD.id(), List.of(HOUR_S + 30, HOUR_S + 60), NEW.id()));

        RestorePoint point = restoreInto(2, ClusterCut.withTurns(List.of(stint(0, OLD, 15, 15)), turns, HOUR_S));

        assertThat(point.turns()).isEqualTo(turns);
    }

    /** In the second case the old build would meet an event that it may have been replaced for. */
    @ParameterizedTest
    @CsvSource({"30, true", "32, false", "60, false"})
    void aLogThatJoinsTwoTakesTurnsOnlyIfOneTickSuitsBoth(long otherLogsEndS, boolean exact) {
        RestorePoint point =
                restoreInto(1, List.of(stint(0, OLD, 15, 15), stint(0, NEW, 45, 90), stint(1, OLD, 15, otherLogsEndS)));

        assertThat(point.turns()).hasSize(exact ? 1 : 0);
        assertThat(point.start().unfinished().orders()).hasSize(exact ? 0 : 1);
    }

    @Test
    void withoutStintsAPatchHoldsInvoicesThoughTheClusterWasClosed() {
        timeline = timeline.withClosed(true, SETTINGS)
                .withEpoch(
                        Epoch.first("v1").owners(),
                        Map.of(),
                        null,
                        LedgerOrder.fence("v1", HOUR_S + 60, NEW.id()),
                        SETTINGS);

        assertThat(restoreInto(2, null).start().unfinished().orders()).hasSize(1);
    }

    private static Stint stint(int log, Build build, long firstS, long lastS) {
        return new Stint(V1, log, build.id(), HOUR_S + firstS, HOUR_S + lastS);
    }

    private RestorePoint restoreInto(int logs, @Nullable List<Stint> stints) {
        MemoryStore store = new MemoryStore();
        ArchiveOwner owner = new ArchiveOwner("one", HOUR_S);
        owner.claim(store);
        SegmentHeader all =
                new SegmentHeader(0, new LogPlace(0, 0), new LogPlace(LOST_S, 0), 0, 0, List.of(), 1800L, null);
        for (int log = 0; log < SETTINGS.logs(); log++) {
            store.addEmptySegment(owner, log, all);
        }
        History history = new History(
                List.of(new Era(LOST_S, timeline.routing(), Map.of("v1", LOST_S), Long.MIN_VALUE)),
                0,
                Map.of(),
                0,
                HOUR_S);
        Jobs jobs = new Jobs(
                1, List.of(new JobVersion("v1", NEW, JobVersion.Stage.DEPLOYED, null)), null, Map.of(), Map.of());
        ClusterCut cut = ClusterCut.of(
                        new BackupRecord.Start("one", SETTINGS, Retention.defaults(SETTINGS), history),
                        List.of(),
                        0,
                        timeline,
                        jobs,
                        stints)
                .after(List.of(OLD));
        new ArchivedHistory(store, owner).create(new ArchivedHistory.Stored(0, 0, cut, history.kept()));
        return new RestorePoint(
                store,
                ReadAhead.NONE,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Settings.of(List.of(3600L), 900, 300, 2, logs).partitioner());
    }
}

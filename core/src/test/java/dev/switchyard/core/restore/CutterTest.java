package dev.switchyard.core.restore;

import static dev.switchyard.core.restore.ModelGroups.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The simulator shows why these rules are needed. Here each has a case of its own. */
class CutterTest {
    private final ModelGroups cluster = new ModelGroups();

    @Test
    void noCutHasASnapshotThatIsAheadOfItsLeader() {
        cluster.append(ModelGroups.LOG, 3);
        cluster.group(ModelGroups.LOG).snapshotIndex = 3;

        assertThat(cluster.tryCut()).isInstanceOf(Cutter.Discarded.class);
    }

    @Test
    void snapshotsAreChosenFirstAndEachGroupIsReadBeforeThoseThatFeedIt() {
        cluster.cut();

        assertThat(String.join(" ", cluster.calls))
                .matches("control (snapshot )+control ledger ledger-0 ledger-1 partition-0 partition-1 control");
    }

    @Test
    void aCommandThatMakesNoEpochDiscardsIt() {
        whenRead(LOG, () -> cluster.control = new Reading.OfControl(2, 2, 50, 0));

        assertDiscarded("control has decided");
    }

    @Test
    void anEpochDiscardsItEvenIfEveryGroupHasItWhenItIsRead() {
        whenRead(GroupId.CONTROL, () -> {
            if (cluster.calls.contains("snapshot")) {
                Stream.of("control", "ledger", "ledger-0", "ledger-1", "partition-0", "partition-1")
                        .forEach(name -> cluster.group(GroupId.parse(name)).epoch = 2);
            }
        });

        assertDiscarded("control has decided");
    }

    @Test
    void aSplitWhileSnapshotsAreChosenDiscardsIt() {
        whenRead(GroupId.CONTROL, () -> cluster.control = new Reading.OfControl(1, 4, 50, 0));

        assertDiscarded("split");
    }

    @Test
    void aLogThatLacksTheNewestEpochDiscardsIt() {
        cluster.group(LOG).epoch = 0;

        assertDiscarded("partition-0 lacks epoch 1");
    }

    @Test
    void noneIsMadeBeforeTheThirdClusterVersionOrWhileARestoreIsAwaited() {
        assertThat(objection(Timeline.founding("v1", false, ClusterVersion.THIRD)))
                .isNull();
        assertThat(objection(Timeline.founding("v1", true, ClusterVersion.THIRD)))
                .contains("awaits a restore");
        cluster.group(GroupId.CONTROL).objection = objection(Timeline.founding("v1", false, ClusterVersion.SECOND));

        assertDiscarded("upgrade");
        assertThat(cluster.store.objects).isEmpty();
    }

    @Test
    void anyGroupCanObject() {
        cluster.group(GroupId.ledgerShard(1)).objection = "it has half a backup";

        assertDiscarded("half a backup");
    }

    @Test
    void itReachesOnlyAsFarAsTheSlowestGroupLessWhatAnInboxMayHold() {
        cluster.group(LOG).timeS = 90;
        assertThat(cluster.cut().getArchivedThroughS()).isEqualTo(87);

        cluster.group(GroupId.LEDGER).timeS = 80;
        assertThat(cluster.cut().getArchivedThroughS())
                .as("a restatement counts too")
                .isEqualTo(77);
    }

    @Test
    void noneIsPublishedBeforeItsEntriesAreThere() {
        cluster.append(LOG, 5);
        int[] writes = {0};
        cluster.store.fails = () -> ++writes[0] == 3;

        assertThatThrownBy(cluster::tryCut).isInstanceOf(ArchiveException.class);
        assertThat(cluster.archive.numbers()).isEmpty();
        assertThat(cluster.download(cluster.cut())).isEqualTo(cluster.held());
    }

    @Test
    void aPlaceThatIsEmptiedGetsEverythingAgainAndNoHollowCut() {
        cluster.append(LOG, 5);
        cluster.cut();
        whenRead(LOG, cluster.store.objects::clear);
        assertDiscarded("another");

        cluster.afterReading = group -> {};
        assertThat(cluster.download(cluster.cut())).isEqualTo(cluster.held());
    }

    @Test
    void anotherClustersArchiveIsLeftAloneThoughItHadTheSameCharter() {
        cluster.cut();
        Charter other = ModelGroups.charter("other", 1, ModelGroups.SETTINGS, 3);
        assertThatThrownBy(new Cutter(other, cluster.archive, cluster, List.of())::cut)
                .hasMessageContaining("another cluster");

        cluster.control = new Reading.OfControl(1, 2, 51, 0);
        assertThatThrownBy(cluster::tryCut).hasMessageContaining("another cluster");
    }

    private static String objection(Timeline timeline) {
        ControlState state = ControlState.founding(ModelGroups.CHARTER);
        state.timeline = timeline;
        return Reading.of(0, state).objection();
    }

    private void whenRead(GroupId wanted, Runnable change) {
        cluster.afterReading = group -> {
            if (group.equals(wanted)) {
                change.run();
            }
        };
    }

    private void assertDiscarded(String why) {
        assertThat(cluster.tryCut())
                .isInstanceOfSatisfying(
                        Cutter.Discarded.class,
                        result -> assertThat(result.why()).contains(why));
        assertThat(cluster.archive.numbers()).isEmpty();
    }
}

package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.GroupId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where a dead node's replicas of 5 GiB go. */
class DiskRoomTest {
    private static final long GIB = 1L << 30;
    private static final String DEAD = "n1";

    private final Rig rig = new Rig(Rig.members(6, 0), 6);

    DiskRoomTest() {
        rig.replicas.keySet().stream().filter(GroupId::isPartition).forEach(log -> rig.replicaBytes.put(log, 5 * GIB));
        rig.nodes.keySet().forEach(node -> leaveFree(node, 8));
        rig.run(30);
        rig.down.add(DEAD);
    }

    @Test
    void theyWaitWhileNoNodeHasRoomAndStatusSaysSo() {
        List<GroupId> logs = logsOn(DEAD);
        rig.run(50);
        assertThat(rig.status().warnings()).isEmpty();
        rig.run(60);
        assertThat(rig.heldBy(DEAD)).isEqualTo(logs);
        assertThat(rig.status().groups())
                .filteredOn(Status.Group::waitsForRoom)
                .allMatch(group -> group.bytes() == 5 * GIB)
                .extracting(Status.Group::group)
                .isEqualTo(logs);
        assertThat(rig.status().warnings()).singleElement().asString().contains("5120 MiB", "Add a node");

        join(100);
        rig.runUntil(() -> rig.status().caughtUp());
        assertThat(rig.heldBy("n6")).containsAll(logs);
        assertThat(rig.status().warnings()).isEmpty();
    }

    @Test
    void oneDiskWhoseReplicasCouldNotDoubleEndsTheKeepingOfLogsForFlawsLongBeforeItIsLow() {
        rig.nodes.keySet().forEach(node -> leaveFree(node, 100));
        rig.run(5);
        assertThat(rig.leader.disksAreAmple(rig.nowMs)).isTrue();

        leaveFree("n0", 5);
        rig.run(5);
        assertThat(rig.leader.disksAreAmple(rig.nowMs)).isFalse();
        assertThat(rig.status().nodes()).noneMatch(Status.Node::diskLow);
    }

    @Test
    void aCopyThatIsUnderWayCountsAgainstItsNodesRoomAlsoForANewLeader() {
        rig.copying = false;
        rig.run(100);
        rig.copying = true;
        rig.run(10);
        rig.copying = false;
        join(12);
        rig.run(30);
        rig.failOver();
        rig.run(30);
        assertThat(rig.state.roster().moves().keySet())
                .filteredOn(GroupId::isPartition)
                .hasSize(1);
        rig.copying = true;
        rig.run(30);
        assertThat(logsOn("n6")).hasSize(1);
        assertThat(rig.status().nodes()).noneMatch(Status.Node::diskLow);
    }

    @Test
    void aCopyIsGivenUpWhenItsNodesDiskFillsMeanwhile() {
        rig.run(100);
        rig.copying = false;
        join(12);
        rig.runUntil(() -> rig.state.roster().moves().keySet().stream().anyMatch(GroupId::isPartition));
        leaveFree("n6", 6);
        rig.run(5);
        assertThat(rig.state.roster().moves().keySet()).noneMatch(GroupId::isPartition);
        assertThat(rig.status().warnings()).hasSize(1);
    }

    private void join(long freeGib) {
        rig.nodes.put("n6", Rig.members(7, 0).get(6));
        leaveFree("n6", freeGib);
    }

    private void leaveFree(String node, long gib) {
        rig.diskBytes.put(node, (5L * logsOn(node).size() + gib) * GIB);
    }

    private List<GroupId> logsOn(String node) {
        return rig.heldBy(node).stream().filter(GroupId::isPartition).toList();
    }
}

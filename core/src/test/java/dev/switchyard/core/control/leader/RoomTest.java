package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.leader.FillingMachines.Move;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Partitioner;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas are placed so that all nodes fill together. */
class RoomTest {
    /** What each log takes in the main job at full size. */
    private static final double USUAL_PER_S = 33_000;

    @Tag("long")
    @ParameterizedTest
    @CsvSource({"60, 25", "24, 25 40 60"})
    void inLargeClustersToo(int nodes, String gigabytes) {
        ingestGoesOnUntil85PercentOfTheDisksAreUsed(nodes, 3, gigabytes);
    }

    @ParameterizedTest
    @CsvSource({"12, 3, 25", "12, 0, 25 40", "6, 3, 25 50"})
    void ingestGoesOnUntil85PercentOfTheDisksAreUsed(int nodes, int zones, String gigabytes) {
        FillingMachines cluster = new FillingMachines(nodes, zones, USUAL_PER_S, nodes).withDisksOf(longs(gigabytes));
        cluster.runUntilANodeIsFull();

        assertThat(cluster.diskUsed()).isGreaterThan(0.85);
        assertMovedSparingly(cluster);
    }

    @ParameterizedTest
    @CsvSource({"24, 3, 200", "12, 3, 150 300", "9, 0, 100 200 300"})
    void ingestGoesOnUntil85PercentOfTheMemoryIsUsed(int nodes, int zones, String millions) {
        FillingMachines cluster = new FillingMachines(nodes, zones, USUAL_PER_S, nodes).withMemoryFor(longs(millions));
        cluster.runUntilANodeIsFull();

        assertThat(cluster.memoryUsed()).isGreaterThan(0.85);
        assertMovedSparingly(cluster);
    }

    @Test
    void logsThatLevelOffAreEvenedOutOnceAndThenStayEvenUnderANewLeader() {
        FillingMachines cluster = new FillingMachines(12, 3, USUAL_PER_S, 1).withDisksOf(8, 16);
        cluster.keptS = 1300;
        for (int second = 0; second < 1500; second++) {
            cluster.run(1);
            assertThat(cluster.rig.nodes.keySet()).noneMatch(cluster::isFull);
        }
        assertThat(cluster.moves).isNotEmpty();

        cluster.moves.clear();
        cluster.rig.failOver();
        cluster.run(1500);
        assertThat(cluster.moves).isEmpty();
    }

    /** As on machines at their limit, whose logs stall and catch up by turns. */
    @Test
    void ratesThatSwingInAClusterThatIsAlwaysNearlyFullMoveFewReplicasAndNoneBack() {
        FillingMachines cluster = new FillingMachines(12, 3, USUAL_PER_S, 4).withMemoryFor(16);
        cluster.keptS = 120;
        Map<GroupId, Double> usual = Map.copyOf(cluster.eventsPerS);
        double scale = 12
                * USUAL_PER_S
                / usual.values().stream().mapToDouble(perS -> perS).sum();
        Random random = new Random(1);
        for (int span = 0; span < 30; span++) {
            cluster.eventsPerS.replaceAll((log, perS) -> scale * usual.get(log) * (0.5 + random.nextDouble()));
            cluster.run(20);
        }
        assertMovedSparingly(cluster);
    }

    @Test
    void unevenLogsStayWhereTheyAreWhileEveryNodeHasRoomForThem() {
        FillingMachines cluster = new FillingMachines(12, 3, USUAL_PER_S, 1).withDisksOf(16, 50);
        cluster.keptS = 1000;
        cluster.run(1200);
        assertThat(cluster.moves).isEmpty();
    }

    @Test
    void burstsThatGoRoundTheLogsMoveNothing() {
        FillingMachines cluster = new FillingMachines(12, 3, 0, 1).withDisksOf(40);
        for (int burst = 0; burst < 200; burst++) {
            GroupId hot = GroupId.partition(burst % 12);
            cluster.eventsPerS.replaceAll((log, perS) -> log.equals(hot) ? 2 * USUAL_PER_S : USUAL_PER_S);
            cluster.run(20);
            if (burst == 60) {
                cluster.moves.clear(); // The ledger's nodes were founded with fewer logs.
            }
        }
        assertThat(cluster.diskUsed()).isGreaterThan(0.5);
        assertThat(cluster.moves).isEmpty();
    }

    @Tag("long")
    @Test
    void aLogThatTurnsHotHalfwayIsGivenRoomToo() {
        FillingMachines cluster = new FillingMachines(24, 3, USUAL_PER_S, 2).withDisksOf(25);
        cluster.run(1500);
        cluster.eventsPerS.compute(GroupId.partition(5), (log, perS) -> perS + 1.5 * USUAL_PER_S);
        cluster.runUntilANodeIsFull();
        assertThat(cluster.diskUsed()).isGreaterThan(0.85);
    }

    @Tag("long")
    @Test
    void aDeadNodesReplicasEndUpWhereThereIsRoom() {
        FillingMachines cluster = new FillingMachines(24, 3, USUAL_PER_S, 3).withDisksOf(25, 40);
        cluster.run(1500);
        cluster.rig.down.add("n3");
        cluster.run(200);
        assertThat(cluster.logsOn("n3")).isEmpty();
        cluster.runUntilANodeIsFull();

        assertThat(cluster.diskUsed())
                .as("of all eight nodes, where a zone has lost 40 GB of 260")
                .isGreaterThan(0.85 * 220 / 260);
    }

    @Test
    void aLogThatOutgrowsEveryNodeHasItsTenantsSpreadHoweverLowItsRate() {
        FillingMachines cluster = new FillingMachines(12, 3, USUAL_PER_S / 4, 1).withDisksOf(25);
        long[] byBucket = new long[Partitioner.BUCKETS];
        Arrays.fill(byBucket, 1);
        byBucket[0] = 3000;
        cluster.run(60);
        cluster.rig.leader.spreadLargeTenants(byBucket, Long.MAX_VALUE);
        cluster.run(2);
        assertThat(cluster.rig.state.timeline().routing().widths().of(0)).isOne();

        cluster.eventsPerS.put(GroupId.partition(0), 3 * USUAL_PER_S);
        cluster.run(600);
        cluster.rig.leader.spreadLargeTenants(byBucket, Long.MAX_VALUE);
        cluster.run(2);
        assertThat(cluster.rig.state.timeline().routing().widths().of(0)).isGreaterThan(1);
    }

    @Test
    void nodesThatShareADiskMoveNothingForIt() {
        FillingMachines cluster = new FillingMachines(6, 3, USUAL_PER_S, 1).withDisksOf(10, 20);
        cluster.sharesDisk = true;
        cluster.run(600);
        assertThat(cluster.moves).isEmpty();
    }

    private static void assertMovedSparingly(FillingMachines cluster) {
        int nodes = cluster.rig.nodes.size();
        assertThat(cluster.moves).hasSizeLessThan(2 * nodes);
        assertThat(cluster.mostCopiesAtOnce).isLessThanOrEqualTo(1 + nodes / 10);
        for (int i = 0; i < cluster.moves.size(); i++) {
            Move move = cluster.moves.get(i);
            assertThat(cluster.moves.subList(i, cluster.moves.size()))
                    .doesNotContain(new Move(move.group(), move.to(), move.from()));
        }
        for (List<String> holders : cluster.rig.replicas.values()) {
            assertThat(cluster.rig.state.roster().members(holders))
                    .filteredOn(node -> node.zone() != null)
                    .extracting(Member::zone)
                    .doesNotHaveDuplicates();
        }
    }

    private static long[] longs(String spaced) {
        return Arrays.stream(spaced.split(" ", -1)).mapToLong(Long::parseLong).toArray();
    }
}

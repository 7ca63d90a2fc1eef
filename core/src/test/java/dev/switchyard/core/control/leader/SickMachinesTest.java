package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Who is relieved of its leaders, among {@link StallingMachines}. */
class SickMachinesTest {
    /** The manual's 10 s, less the second in which the fault begins and one for the handover. */
    private static final int IN_TIME_S = 8;

    static Stream<Arguments> clusters() {
        return Stream.of(3, 6, 24).flatMap(nodes -> IntStream.range(0, 5).mapToObj(seed -> Arguments.of(nodes, seed)));
    }

    @ParameterizedTest
    @MethodSource("clusters")
    void oneThatStuttersGivesWayInTimeIsNamedAndLeadsAgainOnceItIsWell(int nodes, int seed) {
        StallingMachines cluster = new StallingMachines(nodes, seed);
        String sick = cluster.anyLeader();
        cluster.machines.get(sick).stutterMs = 200;
        assertGivesWay(cluster, sick, IN_TIME_S);

        cluster.machines.get(sick).heal();
        cluster.rig.handovers.clear();
        cluster.run(400);
        assertThat(cluster.rig.handovers).anyMatch(each -> sick.equals(each.handOverTo()));
    }

    @ParameterizedTest
    @MethodSource("clusters")
    void soDoesOneThatLosesPackets(int nodes, int seed) {
        StallingMachines cluster = new StallingMachines(nodes, seed);
        String sick = cluster.anyLeader();
        cluster.machines.get(sick).loss = 0.05;
        assertGivesWay(cluster, sick, IN_TIME_S + 1);
    }

    @Test
    void longStallsThatComeMoreSeldomAreFoundLater() {
        StallingMachines cluster = new StallingMachines(6, 1);
        String sick = cluster.anyLeader();
        cluster.machines.get(sick).stutterMs = 500;
        cluster.machines.get(sick).stutterEveryS = 3;
        assertGivesWay(cluster, sick, 35);
    }

    @Test
    void aSickLeaderOfControlGivesWayAndItsSuccessorKeepsItOut() {
        StallingMachines cluster = new StallingMachines(6, 2);
        String sick = cluster.rig.leaders.get(GroupId.CONTROL);
        cluster.machines.get(sick).stutterMs = 200;
        cluster.run(IN_TIME_S);
        cluster.rig.failOver();
        assertGivesWay(cluster, sick, 2);
    }

    /** 60 real ones had 23 handovers in ten minutes, and their slowest 1% of acks took 140 to 230 ms longer than the median. */
    @Test
    void noiseAloneMovesFewLeadersAmongSixtyMachines() {
        int handovers = 0;
        for (int seed = 1; seed <= 3; seed++) {
            StallingMachines cluster = new StallingMachines(60, seed);
            cluster.run(600);
            assertThat(cluster.worstMs.stream().sorted().toList().get(300)).isBetween(140, 230);
            handovers += cluster.rig.handovers.size();
        }
        assertThat(handovers).isLessThan(23);
    }

    @Test
    void andHardlyAnyAmongThree() {
        int handovers = 0;
        for (int seed = 1; seed <= 20; seed++) {
            StallingMachines cluster = new StallingMachines(3, seed);
            cluster.run(600);
            handovers += cluster.rig.handovers.size();
        }
        assertThat(handovers).isLessThan(10);
    }

    @ParameterizedTest
    @CsvSource({"12, 0", "6, 4"})
    void leadersAreNotPassedAroundWhenManyOfTwelveStall(int stalling, int mostHandovers) {
        StallingMachines cluster = new StallingMachines(12, stalling);
        cluster.machines.values().stream().limit(stalling).forEach(machine -> machine.stutterMs = 200);
        cluster.run(120);
        assertThat(cluster.rig.handovers).hasSizeLessThanOrEqualTo(mostHandovers);
    }

    @Test
    void distanceIsNoSickness() {
        StallingMachines cluster = new StallingMachines(6, 3);
        cluster.machines.get("n1").distanceMs = 150;
        cluster.run(900);
        cluster.rig.handovers.clear();
        cluster.run(120);
        assertThat(cluster.rig.ledBy("n1")).isNotEmpty();
        assertThat(cluster.rig.handovers).isEmpty();
    }

    @Test
    void oneThatIsLateFromItsOwnWorkOrItsStartIsNotCalledSick() {
        StallingMachines cluster = new StallingMachines(6, 4);
        cluster.machines.get("n1").adds = said -> said.setOverworked(true);
        cluster.machines.get("n1").stutterMs = 200;
        cluster.rig.warmingUp.add("n2");
        cluster.machines.get("n2").stutterMs = 200;
        cluster.run(30);
        assertThat(cluster.rig.status().nodes()).noneMatch(Status.Node::slow);
    }

    @Test
    void oneThatKeepsFallingSickIsTriedEverMoreSeldom() {
        StallingMachines cluster = new StallingMachines(6, 5);
        for (int spell = 0; spell < 15; spell++) {
            cluster.machines.get("n1").stutterMs = 200;
            cluster.run(20);
            cluster.machines.get("n1").stutterMs = 0;
            cluster.run(100);
        }
        assertThat(cluster.rig.handovers)
                .filteredOn(each -> "n1".equals(each.handOverTo()))
                .hasSizeLessThan(3);
    }

    @Test
    void oneCutLinkIsNamedAndMovesNothing() {
        StallingMachines cluster = new StallingMachines(6, 6);
        cluster.machines.get("n1").adds = said -> said.addDetours("n2");
        cluster.machines.get("n2").adds = said -> said.addDetours("n1");
        cluster.run(30);
        assertThat(cluster.rig.status().warnings()).anyMatch(line -> line.contains("from n1 to n2, from n2 to n1"));
        assertThat(cluster.rig.handovers).isEmpty();
    }

    @Test
    void oneThatManyNodesCannotReachGivesWay() {
        StallingMachines cluster = new StallingMachines(6, 7);
        List.of("n2", "n3", "n4").forEach(node -> cluster.machines.get(node).adds = said -> said.addDetours("n1"));
        assertGivesWay(cluster, "n1", 5);
    }

    @Test
    void oneThatItsClientsCannotReachGivesWay() {
        StallingMachines cluster = new StallingMachines(6, 7);
        cluster.machines.get("n1").adds = said -> said.setClientsDetour(true);
        assertGivesWay(cluster, "n1", 5);
    }

    @Test
    void aClientThatReachesOneNodeOnlyMovesNothingThoughTheReportsComeApart() {
        StallingMachines cluster = new StallingMachines(6, 7);
        for (String node : List.of("n1", "n2", "n3", "n4", "n5")) {
            cluster.machines.get(node).adds = said -> said.setClientsDetour(true);
            cluster.run(node.equals("n2") ? 1 : 0);
        }
        cluster.run(120);
        assertThat(cluster.rig.handovers).isEmpty();
    }

    @Test
    void oneThatLeadsEveryGroupGivesWayTooAndItsGroupsAreSpreadThoughTheTakersAreBusy() {
        StallingMachines cluster = new StallingMachines(3, 8);
        Strain saturated = new Strain(0.9, false, false);
        cluster.rig.strains.putAll(Map.of("n1", new Strain(0.95, false, false), "n2", saturated));
        cluster.rig.leaders.replaceAll((group, node) -> "n0");
        cluster.run(2);
        assertThat(cluster.rig.ledBy("n0")).hasSize(5);

        cluster.machines.get("n0").stutterMs = 200;
        assertGivesWay(cluster, "n0", IN_TIME_S + 3);
        assertThat(cluster.rig.ledBy("n1")).hasSizeBetween(2, 3);
    }

    private static void assertGivesWay(StallingMachines cluster, String sick, int withinS) {
        cluster.run(withinS);
        for (int looks = 0; looks < 30; looks++) {
            assertThat(cluster.rig.ledBy(sick)).isEmpty();
            Status status = cluster.rig.status();
            assertThat(status.nodes())
                    .anyMatch(node -> node.slow() && node.name().equals(sick));
            assertThat(status.warnings()).anyMatch(line -> line.startsWith(sick + " "));
            assertThat(cluster.rig.leader.stalls(sick))
                    .isEqualTo(status.warnings().stream().anyMatch(line -> line.startsWith(sick + " keeps stalling")));
            cluster.run(5);
        }
    }
}

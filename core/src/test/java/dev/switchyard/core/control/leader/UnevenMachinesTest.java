package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log for each node, on machines whose readings follow what they are given. Their costs are not those that control assumes. */
class UnevenMachinesTest {
    private final Map<String, Double> slowness = new HashMap<>();
    private final Map<GroupId, Double> traffic = new HashMap<>();
    private final Random random = new Random(1);
    /** The busy share of an ordinary machine with one log to lead and three to hold. */
    private double load = 0.1;

    @ParameterizedTest
    @ValueSource(ints = {3, 12, 48})
    void eachNodeComesToLeadOneLogWhereverElectionsLeftThem(int nodes) {
        Rig rig = settled(nodes);
        long leading = rig.nodes.keySet().stream()
                .filter(node -> !logsLedBy(rig, node).isEmpty())
                .count();
        // Among 48, the ledger's three nodes have other work.
        assertThat(leading).isGreaterThanOrEqualTo(nodes == 48 ? 45 : nodes);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.6, 0.8, 1.0, 1.5})
    void nothingMovesOnLikeMachinesHoweverBusyTheyAre(double busy) {
        Rig rig = settled(12);
        load = busy;
        Map<GroupId, List<String>> placed = Map.copyOf(rig.replicas);
        rig.run(600);
        assertThat(rig.handovers).isEmpty();
        assertThat(rig.replicas).isEqualTo(placed);
    }

    @Test
    void aNodeAt95PercentIsRelievedByOneAt38() {
        Rig rig = settled(3);
        load = 0.38;
        slowness.put("n1", 2.5);
        rig.run(25);
        assertThat(logsLedBy(rig, "n1")).isEmpty();
    }

    @Test
    void aNodeDoesNotKeepThreeLogsThatItCarriesEasilyWhileAnotherHasNone() {
        Rig rig = settled(3);
        rig.nodes.keySet().forEach(node -> rig.strains.put(node, new Strain(0.48, false, false)));
        rig.leaders.replaceAll((group, node) -> "n0");
        rig.run(30);
        assertThat(logsLedBy(rig, "n0")).hasSize(2);
    }

    @Test
    void machinesThatWanderAsOnSharedHostsButNeverSaturateKeepTheirLogs() {
        Rig rig = settled(48);
        load = 0.5;
        for (int spell = 0; spell < 30; spell++) {
            rig.nodes.keySet().forEach(node -> slowness.put(node, 0.75 + 0.5 * random.nextDouble()));
            slowness.put("n" + random.nextInt(48), 1.4);
            rig.run(20);
        }
        assertThat(rig.handovers).hasSizeLessThan(4);
    }

    @Test
    void aLargeClusterUnderLoadGathersItsHandoversIntoRareRounds() {
        Rig rig = settled(48);
        load = 0.5;
        List<Long> roundsS = new ArrayList<>(List.of(0L));
        for (int second = 0; second < 300; second++) {
            slowness.put("n" + second / 20, 1.9);
            rig.handovers.clear();
            rig.run(1);
            if (!rig.handovers.isEmpty()) {
                assertThat(rig.nowMs / 1000 - roundsS.get(roundsS.size() - 1)).isGreaterThanOrEqualTo(48);
                roundsS.add(rig.nowMs / 1000);
            }
        }
        assertThat(roundsS).hasSizeGreaterThan(3);
    }

    @Test
    void nodesThatStallsLeaveIdleNowAndThenAreGivenNothing() {
        Rig rig = settled(9);
        Map<GroupId, List<String>> placed = Map.copyOf(rig.replicas);
        load = 0.9;
        rig.run(40);
        for (int stall = 0; stall < 20; stall++) {
            load = 0.9;
            slowness.clear();
            rig.run(20);
            load = 0.3;
            slowness.put("n4", 3.3);
            rig.run(10);
        }
        assertThat(rig.handovers).isEmpty();
        assertThat(rig.replicas).isEqualTo(placed);
    }

    @Test
    void aShortBurstMovesNothing() {
        Rig rig = settled(3);
        load = 0.38;
        for (int burst = 0; burst < 10; burst++) {
            slowness.put("n1", 2.5);
            rig.run(6);
            slowness.clear();
            rig.run(7);
        }
        assertThat(rig.handovers).isEmpty();
    }

    @Test
    void aSlowMachineEndsUpLeadingNothingAndHoldingLessAndStaysSo() {
        for (GroupId group : List.of(GroupId.CONTROL, GroupId.LEDGER)) {
            Rig rig = settled(12);
            String slow = rig.leaders.get(group);
            int held = rig.heldBy(slow).size();
            load = 0.42;
            slowness.put(slow, 3.4);
            rig.run(240);
            assertThat(rig.ledBy(slow)).isEmpty();
            assertThat(rig.heldBy(slow)).hasSizeLessThan(held);
            assertThat(rig.nodes.keySet()).allMatch(node -> cpu(rig, node) < 0.8);

            Map<GroupId, List<String>> placed = Map.copyOf(rig.replicas);
            rig.handovers.clear();
            rig.failOver();
            rig.run(900);
            assertThat(rig.handovers).isEmpty();
            assertThat(rig.replicas).isEqualTo(placed);
            slowness.clear();
            load = 0.1;
        }
    }

    @Test
    void aMachineThatRecoversGetsItsShareBack() {
        Rig rig = settled(12);
        load = 0.42;
        slowness.put("n5", 2.8);
        rig.run(240);
        slowness.clear();
        rig.run(240);
        assertThat(logsLedBy(rig, "n5")).hasSize(1);
        assertThat(rig.heldBy("n5")).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void aLargeTenantsLogGoesToTheFastestOfItsMachines() {
        Rig rig = settled(12);
        GroupId hot = GroupId.partition(4);
        String fast = rig.replicas.get(hot).stream()
                .filter(node -> !node.equals(rig.leaders.get(hot)))
                .findFirst()
                .orElseThrow();
        load = 0.45;
        traffic.put(hot, 3.0);
        slowness.put(fast, 0.5);
        rig.run(120);
        assertThat(rig.leaders).containsEntry(hot, fast);
    }

    @Test
    void aNodeTakesOneLeaderAndNoOtherUntilItsEffectHasShown() {
        Rig rig = new Rig(Rig.members(3, 0), 9);
        rig.leaders.replaceAll((group, node) -> "n0");
        Map<String, Long> tookMs = new HashMap<>();
        for (int second = 0; second < 120; second++) {
            rig.handovers.clear();
            rig.run(1);
            rig.handovers.forEach(handover -> {
                assertThat(rig.nowMs - tookMs.getOrDefault(handover.handOverTo(), -10_000L))
                        .isGreaterThanOrEqualTo(10_000);
                tookMs.put(handover.handOverTo(), rig.nowMs);
            });
        }
        assertThat(rig.nodes.keySet()).allMatch(node -> logsLedBy(rig, node).size() == 3);
    }

    @Test
    void machinesOfManySpeedsSettleWithTheBusiestLessBusy() {
        Rig rig = settled(48);
        load = 0.45;
        rig.nodes.keySet().forEach(node -> slowness.put(node, 0.7 + Math.pow(random.nextDouble(), 3) * 1.3));
        double before = busiest(rig);
        rig.run(300);
        assertThat(busiest(rig)).isLessThan(0.85 * before);
        rig.handovers.clear();
        rig.run(600);
        assertThat(rig.handovers).hasSizeLessThan(4);
    }

    private Rig settled(int nodes) {
        Rig rig = new Rig(Rig.members(nodes, 0), nodes);
        rig.gauge = node -> {
            double cpu = Math.min(1, cpu(rig, node) * (0.92 + 0.16 * random.nextDouble()));
            Map<GroupId, Long> intake = new HashMap<>();
            logsLedBy(rig, node).forEach(log -> intake.put(log, (long) (1e6 * traffic.getOrDefault(log, 1.0))));
            return new Strain(cpu, cpu, false, false, intake);
        };
        rig.run(120);
        rig.handovers.clear();
        return rig;
    }

    private double busiest(Rig rig) {
        return rig.nodes.keySet().stream()
                .mapToDouble(node -> cpu(rig, node))
                .max()
                .orElseThrow();
    }

    private double cpu(Rig rig, String node) {
        double work = 0.34 + 0.3 * trafficOf(rig.ledBy(node)) + 0.12 * trafficOf(rig.heldBy(node));
        return load * work * slowness.getOrDefault(node, 1.0);
    }

    private double trafficOf(List<GroupId> groups) {
        return groups.stream()
                .filter(GroupId::isPartition)
                .mapToDouble(log -> traffic.getOrDefault(log, 1.0))
                .sum();
    }

    private static List<GroupId> logsLedBy(Rig rig, String node) {
        return rig.ledBy(node).stream().filter(GroupId::isPartition).toList();
    }
}

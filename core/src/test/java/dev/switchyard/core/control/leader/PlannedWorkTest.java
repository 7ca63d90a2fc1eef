package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.balance.ReplicaInstruction;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Release;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts and lost zones, in a cluster whose nodes are about half busy. */
class PlannedWorkTest {
    private static final int COLD_S = 15;

    private long bytesPerLog = 5_000_000;
    private int charterFormat = Charter.FORMAT;

    @ParameterizedTest
    @CsvSource({"3, 3", "6, 6", "12, 12", "3, 12", "6, 24"})
    void inARollingRestartNoLeaderGoesToAColdNodeAndNonePileUp(int nodes, int logs) {
        Rig rig = settled(nodes, logs);
        int share = logs / nodes;
        for (String node : List.copyOf(rig.nodes.keySet())) {
            int most = mostLogs(rig);
            restart(rig, node);
            assertThat(mostLogs(rig)).isLessThanOrEqualTo(most + (most + 1) / 2);
            for (int second = 0; second < COLD_S; second++) {
                rig.run(1);
                assertThat(rig.status().caughtUp()).isFalse();
            }
            assertThat(rig.ledBy(node)).isEmpty();

            rig.warmingUp.clear();
            long warmMs = rig.nowMs;
            rig.runUntil(() -> rig.status().caughtUp());
            assertThat(logsLedBy(rig, node)).isGreaterThanOrEqualTo(Math.max(1, share - 1));
            assertThat(rig.nowMs - warmMs).isLessThanOrEqualTo(share == 1 ? 20_000 : 60_000);
        }
    }

    @Test
    void duringAnUpgradeItWaitsTooAndSaysNothingThatTheOldReleaseWouldRefuse() {
        charterFormat = Charter.formatOf(ClusterVersion.SECOND);
        Rig rig = settled(6, 6);
        restart(rig, "n1");
        rig.run(5);
        assertThat(rig.status().clusterVersion()).isEqualTo(ClusterVersion.SECOND);
        assertThat(rig.status().caughtUp()).isFalse();
        assertThat(Json.MAPPER.valueToTree(rig.status()).findValues("warming_up"))
                .isEmpty();
    }

    @Test
    void underALightLoadCurrentReplicasAreEnough() {
        bytesPerLog = 50_000;
        Rig rig = settled(6, 6);
        restart(rig, "n1");
        rig.run(1);
        assertThat(rig.status().caughtUp()).isTrue();
    }

    @Test
    void aNodeThatNeverWarmsUpHoldsTheOperatorUpForTwoMinutes() {
        Rig rig = settled(6, 6);
        restart(rig, "n1");
        rig.run(100);
        assertThat(rig.status().nodes())
                .allMatch(node -> node.warmingUp() == node.name().equals("n1"));
        rig.run(25);
        assertThat(rig.status().caughtUp()).isTrue();
    }

    @Test
    void aNewLeaderOfControlAlsoWaitsForAColdNode() {
        Rig rig = settled(6, 6);
        restart(rig, "n1");
        rig.failOver();
        rig.run(5);
        assertThat(rig.status().caughtUp()).isFalse();
    }

    @Test
    void logsThatElectionsHavePiledUpAreSpreadWithinSecondsThoughTheZoneIsStillDown() {
        Rig rig = settled(6, 12);
        rig.down.addAll(List.of("n0", "n3"));
        rig.leaders.replaceAll((group, node) -> rig.replicas.get(group).contains("n1") ? "n1" : node);
        int piled = logsLedBy(rig, "n1");
        assertThat(piled).isGreaterThan(4);
        rig.run(5);
        assertThat(logsLedBy(rig, "n1")).isLessThan(piled);
        rig.run(25);
        assertThat(mostLogs(rig)).isEqualTo(3);
    }

    /** Leaves it current and cold. */
    private static void restart(Rig rig, String node) {
        List<ReplicaInstruction> successors = rig.leader.successors(node, rig.nowMs);
        assertThat(successors)
                .extracting(ReplicaInstruction::group)
                .containsExactlyInAnyOrderElementsOf(rig.ledBy(node));
        successors.forEach(each -> rig.leaders.put(each.group(), Objects.requireNonNull(each.handOverTo())));
        rig.down.add(node);
        rig.run(2);
        rig.down.clear();
        rig.processes.merge(node, 1L, Long::sum);
        rig.warmingUp.add(node);
    }

    private Rig settled(int nodes, int logs) {
        Rig rig = new Rig(charterFormat, Rig.members(nodes, 3), logs, logs, founded -> {
            if (charterFormat != Charter.FORMAT) {
                founded.releases.put("n0", new Release("0.6.0", ClusterVersion.FIRST, ClusterVersion.SECOND));
            }
        });
        rig.run(240);
        rig.gauge = node -> {
            Map<GroupId, Long> intake = new HashMap<>();
            rig.ledBy(node).stream().filter(GroupId::isPartition).forEach(log -> intake.put(log, bytesPerLog));
            double cpu = 0.38 + 0.15 * intake.size() * nodes / logs;
            return new Strain(cpu, cpu, false, false, intake);
        };
        rig.run(30);
        return rig;
    }

    private static int mostLogs(Rig rig) {
        return rig.nodes.keySet().stream()
                .mapToInt(node -> logsLedBy(rig, node))
                .max()
                .orElseThrow();
    }

    private static int logsLedBy(Rig rig, String node) {
        return (int) rig.ledBy(node).stream().filter(GroupId::isPartition).count();
    }
}

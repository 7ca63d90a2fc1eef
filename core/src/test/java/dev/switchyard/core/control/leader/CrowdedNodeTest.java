package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections have left n1 with all three logs, as after a loss of all power, and its workers cannot keep up. */
class CrowdedNodeTest {
    private static final Strain SATURATED = new Strain(1, false, true);
    private static final Strain SLOW = new Strain(1, true, true);
    private static final Strain IDLE = new Strain(0.3, false, false);

    private final Rig rig = new Rig(Rig.members(3, 0), 3);

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.48, 0.9})
    void itSharesWithNodesThatWereLatelySlowWhileItsSendersWait(double cpu) {
        crowd(SLOW, latelySlow(cpu));
        rig.run(60);
        assertThat(logsOfTheCrowded()).isEqualTo(cpu < 0.9 ? 1 : 2);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.48, 0.9})
    void itSharesWithNodesThatWereLatelySlowWhileOnlyItsWindowsWait(double cpu) {
        crowd(SATURATED, latelySlow(cpu));
        rig.run(60);
        assertThat(logsOfTheCrowded()).isEqualTo(cpu < 0.9 ? 1 : 2);
    }

    @Test
    void itSharesWithTheOnlyOtherNodeThatLives() {
        crowd(SLOW, latelySlow(0.48));
        rig.down.add("n2");
        rig.run(60);
        assertThat(logsOfTheCrowded()).isEqualTo(2);
    }

    @Test
    void nodesThatWereLatelySlowAreSparedWhileNothingWaits() {
        crowd(SATURATED, latelySlow(0.3));
        rig.worker = (node, healthy) -> healthy;
        rig.run(300);
        assertThat(rig.handovers).isEmpty();
    }

    @Test
    void nodesThatAreStillSlowGetNothing() {
        crowd(SLOW, new Strain(0.48, true, true));
        rig.run(300);
        assertThat(rig.handovers).isEmpty();
    }

    @Test
    void aNodeThatGivesEachLogBackIsTriedEverMoreRarely() {
        crowd(SATURATED, latelySlow(0.3));
        rig.down.add("n2");
        for (int second = 0; second < 600; second += 3) {
            rig.run(3);
            rig.leaders.replaceAll((group, node) -> "n1");
        }
        assertThat(rig.handovers).hasSizeBetween(2, 4);
    }

    @Test
    void itSharesWithIdleNodesWithin20SecondsWhileItsSendersWait() {
        crowd(SLOW, IDLE);
        rig.run(20);
        assertShared();
    }

    @Test
    void itSharesWithIdleNodesWithin20SecondsWhileNoSenderWaits() {
        crowd(SATURATED, IDLE);
        rig.run(20);
        assertShared();
    }

    @Test
    void itSharesWithNodesThatCatchUpInAnotherGroup() {
        crowd(SLOW, IDLE);
        rig.behindInLedger.addAll(List.of("n0", "n2"));
        rig.run(180);
        assertShared();
    }

    private void crowd(Strain crowded, Strain others) {
        rig.run(10);
        rig.gauge = node -> node.equals("n1") ? crowded : others;
        rig.leaders.replaceAll((group, node) -> "n1");
        rig.worker = (node, ok) ->
                node.equals("n1") ? new WorkerReport(ok.lane(), ok.build(), true, null, 0, List.of(), 1) : ok;
        rig.handovers.clear();
    }

    private void assertShared() {
        assertThat(logsOfTheCrowded()).isLessThan(3);
    }

    private long logsOfTheCrowded() {
        return rig.ledBy("n1").stream().filter(GroupId::isPartition).count();
    }

    private static Strain latelySlow(double cpu) {
        return new Strain(cpu, false, true);
    }
}

package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecallTest {
    private final Rig rig = new Rig();

    @Test
    void aNodeThatHasForgottenFarMoreLeadsNoLogUntilItRemembersAsLong() {
        rig.run(600);
        assertThat(logsOf("n0")).isNotEmpty();

        rig.forgottenThroughS.put("n0", rig.realS() - 30);
        rig.run(120);
        assertThat(logsOf("n0")).isEmpty();
        rig.handovers.clear();
        rig.run(300);
        assertThat(rig.handovers).isEmpty();

        rig.runUntil(() -> !logsOf("n0").isEmpty());
    }

    @Test
    void nodesThatForgetAtMuchTheSamePaceKeepTheirLogs() {
        rig.run(600);
        rig.handovers.clear();
        rig.forgottenThroughS.put("n0", rig.realS() - 400);
        rig.run(120);
        assertThat(rig.handovers).isEmpty();
    }

    @Test
    void itKeepsItsLogsIfTheOthersHaveNoTimeForThem() {
        rig.run(600);
        rig.gauge = node -> new Heartbeat.Strain(0.55, false, false);
        rig.run(60);
        rig.forgottenThroughS.put("n0", rig.realS() - 30);
        rig.run(120);
        assertThat(logsOf("n0")).isNotEmpty();
    }

    private List<GroupId> logsOf(String node) {
        return rig.ledBy(node).stream().filter(GroupId::isPartition).toList();
    }
}

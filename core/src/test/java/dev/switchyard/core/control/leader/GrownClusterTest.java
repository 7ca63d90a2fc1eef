package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.GroupId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrownClusterTest {
    @ParameterizedTest
    @CsvSource({"3, 12", "12, 12", "3, 48", "48, 48"})
    void replicasAndLeadersAreSpreadAlikeHoweverManyNodesFoundedIt(int founders, int nodes) {
        Rig rig = new Rig(Rig.members(founders, 0), founders, 64 * founders);
        Rig.members(nodes, 0).forEach(member -> rig.nodes.put(member.name(), member));
        rig.run(240);

        assertThat(rig.replicas).hasSize(nodes + 2);
        List<String> ledger = rig.replicas.get(GroupId.LEDGER);
        for (String node : rig.nodes.keySet()) {
            assertThat(rig.heldBy(node).size() + (ledger.contains(node) ? 1 : 0))
                    .isBetween(3, 4);
            assertThat(logsLedBy(rig, node)).isLessThanOrEqualTo(ledger.contains(node) ? 1 : 2);
        }
        assertThat(rig.nodes.keySet())
                .filteredOn(node -> logsLedBy(rig, node) == 0 && !ledger.contains(node))
                .isEmpty();
        assertThat(rig.leaders.get(GroupId.CONTROL)).isNotEqualTo(rig.leaders.get(GroupId.LEDGER));
        assertThat(rig.replicas.get(GroupId.CONTROL)).doesNotContainAnyElementsOf(ledger);
    }

    @Test
    void noFounderHoldsMoreThanFourLogs() {
        for (int nodes = 3; nodes <= 24; nodes++) {
            Rig rig = new Rig(Rig.members(nodes, 0), nodes);
            assertThat(rig.nodes.keySet())
                    .allMatch(node -> rig.heldBy(node).stream()
                                    .filter(GroupId::isPartition)
                                    .count()
                            <= 4);
        }
    }

    private static long logsLedBy(Rig rig, String node) {
        return rig.ledBy(node).stream().filter(GroupId::isPartition).count();
    }
}

package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopysetsTest {
    private static final int NODES = 120;

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 4})
    void aNodeOfALargeClusterSharesItsThreeLogsWithFewOthers(int zones) {
        Rig rig = new Rig(Rig.members(NODES, zones), NODES);

        assertThat(rig.nodes.keySet().stream()
                        .mapToLong(node -> partnersOf(rig, node))
                        .sum())
                .isLessThan(3 * NODES);
    }

    @Test
    void theLogsOfADeadNodeAreRebuiltOnManyAndGatherAgainOnItsReplacement() {
        Rig rig = new Rig(Rig.members(NODES, 3), NODES);
        String dead = rig.nodes.keySet().stream()
                .filter(node -> partnersOf(rig, node) == 2 && rig.heldBy(node).size() == 3)
                .findFirst()
                .orElseThrow();
        List<GroupId> logs = rig.heldBy(dead);

        rig.down.add(dead);
        rig.runUntil(() -> rig.state.roster().groupsOn(dead).isEmpty());
        assertThat(logs.stream().flatMap(log -> rig.replicas.get(log).stream()).distinct())
                .hasSize(2 + logs.size());

        rig.nodes.put(
                "new", new Member("new", "new-host", 7400, rig.nodes.get(dead).zone()));
        rig.run(30);
        assertThat(rig.heldBy("new")).isEqualTo(logs);
    }

    private static long partnersOf(Rig rig, String node) {
        return rig.heldBy(node).stream()
                        .flatMap(group -> rig.replicas.get(group).stream())
                        .distinct()
                        .count()
                - 1;
    }
}

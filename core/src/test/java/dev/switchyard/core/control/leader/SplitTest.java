package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SplitTest {
    private final Rig rig = new Rig(Rig.members(3, 0), 3, 192);

    private void grow() {
        Rig.members(6, 0).forEach(member -> rig.nodes.put(member.name(), member));
    }

    @Test
    void logsSplitAsFarAsMostNodesAskWhileThoseHaveIdleCores() {
        rig.strains.put("n0", new Heartbeat.Strain(0.4, 0.4, false, false, Map.of(), 4));
        rig.strains.put("n1", new Heartbeat.Strain(0.9, 0.9, false, false, Map.of(), 4));
        rig.run(120);
        assertThat(rig.state.roster().hasFounded(6)).isFalse();

        rig.strains.put("n1", new Heartbeat.Strain(0.4, 0.4, false, false, Map.of(), 2));
        rig.runUntil(() -> rig.state.roster().hasFounded(6));
        rig.run(120);
        assertThat(rig.state.roster().hasFounded(12)).isFalse();
    }

    @Test
    void logsWaitUntilEveryNodeCouldHoldItsIdentitiesTwice() {
        rig.memories.put("n0", Heartbeat.Memory.ENOUGH);
        grow();
        rig.run(120);
        assertThat(rig.state.roster().groupsOn("n0")).isNotEmpty();
        assertThat(rig.replicas).hasSize(3 + 2);
        assertThat(rig.state.roster().hasFounded(6)).isFalse();

        rig.memories.clear();
        rig.runUntil(() -> rig.state.roster().hasFounded(6));
    }

    @Test
    void otherLogsAreRepairedWhileANewLogCannotBeFounded() {
        GroupId stuck = GroupId.partition(3);
        rig.replicas.put(stuck, new ArrayList<>());
        grow();
        rig.runUntil(() -> rig.state.roster().births() != null);
        String dead = rig.replicas.get(GroupId.partition(1)).get(0);
        rig.down.add(dead);

        rig.runUntil(() -> List.of(stuck, GroupId.partition(0))
                .containsAll(rig.state.roster().groupsOn(dead)));
        assertThat(rig.state.roster().hasFounded(6)).isFalse();
    }

    @Test
    void theLedgerIsRepairedWhileANewLogCannotBeFounded() {
        GroupId stuck = GroupId.partition(3);
        rig.replicas.put(stuck, new ArrayList<>());
        grow();
        rig.runUntil(() -> rig.state.roster().births() != null);
        List<String> ledger = rig.replicas.get(GroupId.LEDGER);
        List<String> founders = rig.state.roster().nodesOf(stuck);
        String dead = ledger.get(0);
        rig.down.add(dead);

        rig.runUntil(() -> !rig.state.roster().nodesOf(GroupId.LEDGER).contains(dead));
        assertThat(rig.state.roster().hasFounded(6)).isFalse();
        assertThat(rig.state.roster().nodesOf(GroupId.partition(0))).isEqualTo(founders);
    }
}

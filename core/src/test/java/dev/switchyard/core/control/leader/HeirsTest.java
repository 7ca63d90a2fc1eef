package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which follower control wants to win each group's next election. */
class HeirsTest {
    private static final Strain IDLE = new Strain(0.3, false, false);

    @Test
    void everyGroupHasOneHeirAmongItsFollowers() {
        Rig rig = settled(9, 18);
        rig.replicas.forEach((group, holders) -> assertThat(rig.nodes.keySet())
                .filteredOn(node -> rig.leader.heirships(node).contains(group))
                .singleElement()
                .isIn(holders)
                .isNotEqualTo(rig.leaders.get(group)));
    }

    @Test
    void aLostNodesGroupsWouldBeSharedEvenly() {
        Rig rig = settled(3, 48);
        assertThat(inherited(rig, "n0", "n1").size())
                .isBetween(7, 10)
                .isBetween(
                        inherited(rig, "n0", "n2").size() - 2,
                        inherited(rig, "n0", "n2").size() + 2);
    }

    @Test
    void aBusierNodeInheritsLess() {
        Rig rig = settled(3, 48);
        rig.strains.put("n1", new Strain(0.45, false, false));
        rig.run(2);
        assertThat(inherited(rig, "n0", "n1")).hasSizeBetween(3, 6);
        rig.strains.put("n1", new Strain(0.9, false, false));
        rig.run(2);
        assertThat(rig.leader.heirships("n1")).isEmpty();
    }

    @Test
    void aNodeThatIsCatchingUpWarmingUpOrRestingInheritsNothing() {
        Rig behind = settled(3, 48);
        behind.behindInLedger.add("n1");
        Rig cold = settled(3, 48);
        cold.warmingUp.add("n1");
        Rig resting = settled(3, 48);
        resting.strains.put("n1", new Strain(0.1, false, true));
        for (Rig rig : List.of(behind, cold, resting)) {
            rig.run(2);
            assertThat(rig.leader.heirships("n1")).isEmpty();
            assertThat(inherited(rig, "n0", "n2")).hasSizeGreaterThan(15);
        }
    }

    @Test
    void aRestingNodeTakesItsShareWhenTheOtherIsSaturated() {
        Rig rig = settled(3, 48);
        rig.strains.put("n1", new Strain(0.5, false, true));
        rig.strains.put("n2", new Strain(1, false, false));
        rig.run(2);
        assertThat(inherited(rig, "n0", "n1")).hasSizeBetween(7, 10);
    }

    @Test
    void aSlowNodeThatHasShedItsLeadersDoesNotInheritThemBack() {
        Rig rig = settled(3, 48);
        rig.nodes.keySet().forEach(node -> rig.strains.put(node, new Strain(0.45, false, false)));
        rig.strains.put("n1", new Strain(0.1, true, true));
        rig.run(180);
        assertThat(rig.leader.heirships("n1")).isEmpty();
    }

    @Test
    void aNewLeaderOfControlLeavesTheHeirsAloneUntilNodesHaveSpoken() {
        Rig rig = settled(3, 48);
        rig.down.add("n0");
        rig.failOver();
        rig.run(2);
        assertThat(rig.leader.heirships("n1")).isNull();
        rig.run(3);
        assertThat(rig.leader.heirships("n1")).isNotEmpty();
    }

    private static Rig settled(int nodes, int partitions) {
        Rig rig = new Rig(Rig.members(nodes, 0), partitions);
        rig.nodes.keySet().forEach(node -> rig.strains.put(node, IDLE));
        rig.run(180);
        return rig;
    }

    private static List<GroupId> inherited(Rig rig, String from, String heir) {
        return rig.leader.heirships(heir).stream()
                .filter(group -> from.equals(rig.leaders.get(group)))
                .toList();
    }
}

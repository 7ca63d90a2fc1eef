package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private static int spread(Rig rig, ToIntFunction<Status.Node> count) {
        IntSummaryStatistics counts = rig.status().nodes().stream()
                .filter(Status.Node::up)
                .mapToInt(count)
                .summaryStatistics();
        return counts.getMax() - counts.getMin();
    }

    private static void assertZonesDiffer(Rig rig) {
        assertThat(rig.replicas.values())
                .allSatisfy(nodes -> assertThat(nodes)
                        .map(node -> rig.nodes.get(node).zone())
                        .hasSize(3)
                        .doesNotHaveDuplicates());
    }

    @Test
    void aThousandFoundersGetEvenSharesInDifferentZones() {
        Rig rig = new Rig(Rig.members(1000, 4), 2000);
        assertZonesDiffer(rig);
        Map<String, Integer> ledgers = new HashMap<>();
        rig.replicas.forEach((group, nodes) -> nodes.forEach(node ->
                ledgers.merge(node, group.isPartition() || group.equals(GroupId.CONTROL) ? 0 : 1, Integer::sum)));
        assertThat(spread(rig, node -> node.replicas() + ledgers.get(node.name())))
                .isLessThanOrEqualTo(1);
        assertThat(rig.status().caughtUp()).isTrue();
    }

    @Test
    void newNodesGetTheirShareAndThenNothingMoves() {
        Rig rig = new Rig(Rig.members(3, 3), 22);
        Rig.members(6, 3).forEach(member -> rig.nodes.put(member.name(), member));
        rig.run(120);
        assertZonesDiffer(rig);
        assertThat(rig.status().nodes())
                .extracting(Status.Node::replicas)
                .containsOnly(12)
                .hasSize(6);
        assertThat(spread(rig, Status.Node::leaders)).isLessThanOrEqualTo(2);
        assertThat(rig.leaders.get(GroupId.CONTROL)).isNotEqualTo(rig.leaders.get(GroupId.LEDGER));
        Status settled = rig.status();
        rig.run(60);
        assertThat(rig.status().groups()).isEqualTo(settled.groups());
    }

    @Test
    void aDeadNodeIsReplacedOnlyIfItStaysDeadAndCanThenBeRemoved() {
        Rig rig = new Rig(Rig.members(6, 3), 22);
        rig.down.add("n1");
        rig.run(50);
        assertThat(rig.status().caughtUp()).isFalse();
        assertThat(rig.state.roster().groupsOn("n1")).hasSize(12);
        assertThat(rig.refused(new Command.RemoveNode("n1"))).contains("holds replicas");
        rig.runUntil(() -> rig.status().caughtUp());
        assertZonesDiffer(rig);
        rig.done(new Command.RemoveNode("n1"));
        rig.done(new Command.RemoveNode("n1"));
        assertThat(rig.status().nodes()).hasSize(5);
    }

    @Test
    void aNodeThatIsUpButStaysVotedOutIsReplacedToo() {
        Rig rig = new Rig(Rig.members(6, 3), 22);
        List<GroupId> held = rig.state.roster().groupsOn("n1");
        rig.votedOut = "n1";
        rig.copying = false;
        rig.run(50);
        assertThat(rig.state.roster().moves()).isEmpty();

        rig.run(20);

        assertThat(rig.state.roster().moves().keySet()).isNotEmpty().isSubsetOf(held);
        assertThat(rig.state.roster().moves().values()).noneMatch(goal -> goal.contains("n1"));
    }

    @Test
    void aSilentZoneIsRebuiltOnlyAfterAQuarterOfAnHourAndOneCopyAtATime() {
        Rig rig = new Rig(Rig.members(6, 3), 22);
        rig.down.addAll(List.of("n0", "n3"));
        rig.copying = false;
        rig.run(890);
        assertThat(rig.state.roster().moves()).isEmpty();
        assertThat(rig.status().warnings()).singleElement().asString().contains("zone z0", "15m");

        rig.run(30);
        assertThat(rig.state.roster().moves().keySet())
                .map(rig.state.roster()::newcomer)
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    @Test
    void drainingASilentZoneRebuildsItAtOnce() {
        Rig rig = new Rig(Rig.members(6, 3), 22);
        rig.down.addAll(List.of("n0", "n3"));
        rig.run(10);
        rig.down.forEach(node -> rig.done(new Command.Drain(node)));
        rig.run(120);
        assertThat(rig.status().caughtUp()).isTrue();
    }

    @Test
    void aClusterWhoseZoneHasReturnedCatchesUpOnlyOnceItsReplicasAreApartAgain() {
        Rig rig = new Rig(Rig.members(6, 3), 22);
        rig.down.addAll(List.of("n0", "n3"));
        rig.run(900);
        rig.runUntil(() -> rig.status().caughtUp());

        rig.down.clear();
        rig.run(2);
        rig.runUntil(() -> rig.status().caughtUp());
        assertZonesDiffer(rig);
    }

    @Test
    void aNewNodeThatNobodyCanCallHoldsUpNoRepair() {
        Rig rig = new Rig(Rig.members(4, 0), 4);
        rig.deaf.add("n4");
        rig.nodes.put("n4", Rig.members(5, 0).get(4));
        rig.runUntil(() -> !rig.state.roster().moves().isEmpty());
        rig.down.add("n0");

        rig.run(90);

        assertThat(rig.heldBy("n0")).isEmpty();
        assertThat(rig.status().warnings()).singleElement().asString().startsWith("n4 did not take a replica");
    }

    @Test
    void aMoveToANodeThatDiesIsGivenUp() {
        Rig rig = new Rig();
        rig.nodes.put("n3", Rig.members(4, 0).get(3));
        rig.runUntil(() -> !rig.state.roster().moves().isEmpty());
        rig.down.add("n3");
        rig.failOver();
        rig.runUntil(() -> rig.status().caughtUp());
        assertThat(rig.state.roster().placement()).isEqualTo(rig.replicas);
        assertThat(rig.state.roster().groupsOn("n3")).isEmpty();
    }

    @Test
    void aDrainedNodeGivesUpItsLeadersAndItsReplicasWhereThereIsRoom() {
        Rig rig = new Rig();
        assertThat(rig.done(new Command.Drain("n0")).message()).contains("keeps its replicas");
        rig.runUntil(() -> !rig.leaders.containsValue("n0"));
        rig.nodes.put("n3", Rig.members(4, 0).get(3));
        rig.runUntil(() -> rig.state.roster().groupsOn("n0").isEmpty());
        assertThat(rig.refused(new Command.RemoveNode("n0"))).contains("stop it first");
        rig.done(new Command.Undrain("n0"));
        rig.runUntil(() -> spread(rig, Status.Node::replicas) == 0);
    }

    @Test
    void aNodeThatCannotStartAWorkerLeadsNothingUntilItCan() {
        Rig rig = new Rig();
        rig.runUntil(() -> rig.leaders.containsValue("n0"));
        var lack = WorkerReport.Stuck.withoutEvent(0, Instant.EPOCH, "too few descriptors")
                .forLackOf(WorkerReport.Stuck.Lack.PROCESS);
        rig.worker = (node, healthy) -> node.equals("n0")
                ? new WorkerReport(healthy.lane(), healthy.build(), false, null, 0, List.of(lack), 0)
                : healthy;
        rig.runUntil(() -> !rig.leaders.containsValue("n0"));
        rig.run(120);
        assertThat(rig.leaders).doesNotContainValue("n0");
        rig.worker = (node, healthy) -> healthy;
        rig.runUntil(() -> rig.leaders.containsValue("n0"));
    }

    @Test
    void aNodeWhoseDiskIsFillingUpLeadsNothingUntilItHasRoom() {
        Rig rig = new Rig();
        rig.runUntil(() -> rig.leaders.containsValue("n0"));
        rig.lowDisks.add("n0");
        rig.runUntil(() -> !rig.leaders.containsValue("n0"));
        assertThat(rig.status().nodes())
                .allMatch(node -> node.diskLow() == node.name().equals("n0") && !node.memoryLow());
        rig.lowDisks.clear();
        rig.runUntil(() -> rig.leaders.containsValue("n0"));
    }

    @Test
    void aDeadNodesPartitionsWaitForANodeWithMemoryForThem() {
        Rig rig = new Rig(Rig.members(4, 0), 8);
        rig.nodes.keySet().forEach(node -> rig.memories.put(node, Heartbeat.Memory.FULL));
        rig.run(5);
        String dead = rig.leaders.get(GroupId.LEDGER);
        List<GroupId> partitions = rig.state.roster().groupsOn(dead).stream()
                .filter(GroupId::isPartition)
                .toList();
        rig.down.add(dead);
        rig.run(120);
        assertThat(rig.leader.fullNodes(rig.nowMs)).hasSize(3).doesNotContain(dead);
        assertThat(rig.state.roster().groupsOn(dead)).isNotEmpty().containsExactlyElementsOf(partitions);

        rig.memories.replaceAll((node, memory) -> Heartbeat.Memory.TIGHT);
        rig.run(60);
        assertThat(rig.leader.fullNodes(rig.nowMs)).isEmpty();
        assertThat(rig.status().nodes()).allMatch(node -> node.memoryLow() == node.up() && !node.diskLow());
        assertThat(rig.state.roster().groupsOn(dead)).containsExactlyElementsOf(partitions);

        rig.memories.clear();
        rig.runUntil(() -> rig.state.roster().groupsOn(dead).isEmpty());
    }

    @Test
    void aReplicaThatAMoveLeftBehindDoesNotKeepLeadersFromItsNode() {
        Rig rig = new Rig(Rig.members(4, 0), 12);
        rig.run(30);
        rig.down.add("n3");
        rig.run(5);
        assertThat(rig.ledBy("n3")).isEmpty();
        GroupId elsewhere = rig.replicas.keySet().stream()
                .filter(group -> !rig.heldBy("n3").contains(group))
                .findFirst()
                .orElseThrow();
        rig.strays.put("n3", elsewhere);
        rig.down.clear();
        rig.runUntil(() -> !rig.ledBy("n3").isEmpty());
    }

    @Test
    void aNodeIsHandedNoLeaderUntilAllItsReplicasHaveCaughtUp() {
        Rig rig = new Rig();
        rig.done(new Command.Drain("n0"));
        rig.runUntil(() -> !rig.leaders.containsValue("n0"));
        rig.behindInLedger.add("n0");
        rig.done(new Command.Undrain("n0"));
        long untilMs = rig.nowMs + 30_000;
        rig.runUntil(() -> rig.nowMs > untilMs);
        assertThat(rig.leaders).doesNotContainValue("n0");
        rig.behindInLedger.clear();
        rig.runUntil(() -> rig.leaders.containsValue("n0"));
    }

    @Test
    void leadersReturnOnlyOnceWorkersAreLoadedThenFewAtATimeAndNeverJustBeforeAWindowCloses() {
        Rig rig = new Rig(Rig.members(3, 0), 48);
        rig.done(new Command.Drain("n0"));
        rig.runUntil(() -> !rig.leaders.containsValue("n0"));
        rig.worker = (node, healthy) ->
                new WorkerReport(healthy.lane(), healthy.build(), !node.equals("n0"), null, 0, List.of(), 0);
        rig.done(new Command.Undrain("n0"));
        rig.run(30);
        assertThat(rig.leaders).doesNotContainValue("n0");

        rig.worker = (node, healthy) -> healthy;
        int led = 0;
        for (int second = 0; second < 60; second++) {
            rig.run(1);
            int now = Collections.frequency(rig.leaders.values(), "n0");
            assertThat(now).isLessThanOrEqualTo(Math.max(1, 2 * led));
            if (now > led) {
                // Windows close 2 s after each multiple of 10 s, and an errand takes up to a second to arrive.
                assertThat(rig.state.timeS() % 10).isBetween(2L, 8L);
            }
            led = now;
        }
        assertThat(led).isGreaterThanOrEqualTo(16);
    }

    @Test
    void noLeaderIsMovedForEvennessWhileOthersTakeOverFromALostNode() {
        for (int phaseS = 0; phaseS < 10; phaseS++) {
            Rig rig = new Rig(Rig.members(3, 0), 48);
            rig.run(60 + phaseS);
            rig.down.add("n0");
            rig.run(1);
            Map<GroupId, String> elected = Map.copyOf(rig.leaders);
            assertThat(Collections.frequency(elected.values(), "n2") + 4)
                    .isLessThan(Collections.frequency(elected.values(), "n1"));
            rig.run(57);
            assertThat(rig.leaders).isEqualTo(elected);
            rig.run(30);
            assertThat(spread(rig, Status.Node::leaders)).isLessThanOrEqualTo(1);
        }
    }

    @Test
    void aDeployDoesNotWaitForTheWorkersOfANodeThatOnlyCatchesUp() {
        Rig rig = new Rig();
        rig.done(new Command.Drain("n0"));
        rig.runUntil(() -> !rig.leaders.containsValue("n0"));
        rig.worker = (node, healthy) ->
                new WorkerReport(healthy.lane(), healthy.build(), !node.equals("n0"), null, 0, List.of(), 0);
        List<Outcome> replies = rig.send(new Command.Deploy("v2", null, Map.of()));
        rig.run(10);
        assertThat(replies).isEmpty();
        rig.behindInLedger.add("n0");
        rig.run(3);
        assertThat(replies).extracting(Outcome::kind).containsExactly(Outcome.Kind.DONE);
    }

    @Test
    void aDeployWaitsForANodeThatIsBehindInOneGroupButLeadsAnother() {
        Rig rig = new Rig();
        rig.runUntil(() -> rig.leaders.containsValue("n1"));
        rig.behindInLedger.add("n1");
        rig.worker = (node, healthy) ->
                new WorkerReport(healthy.lane(), healthy.build(), !node.equals("n1"), null, 0, List.of(), 0);
        List<Outcome> replies = rig.send(new Command.Deploy("v2", null, Map.of()));
        rig.run(10);
        assertThat(replies).isEmpty();
    }

    @Test
    void aNameCanMoveToAnotherAddressOnlyWhileItsNodeIsDown() {
        Rig rig = new Rig();
        Member moved = new Member("n1", "elsewhere", 7400, null);
        assertThat(rig.leader.hear(new Heartbeat(moved, 0, null, 0, List.of(), List.of()), rig.nowMs))
                .contains("pick another name");
        rig.nodes.put("n1", moved);
        rig.runUntil(() -> rig.state.roster().members().contains(moved));
    }

    @Test
    void aReplicaThatIsVotedOutIsNotCurrentWhateverItSays() {
        Rig rig = new Rig();
        ReplicaStatus ofTwo = new ReplicaStatus(
                GroupId.LEDGER,
                false,
                "n0",
                1,
                1,
                List.of("n0", "n1", "n2"),
                List.of(),
                true,
                false,
                false,
                List.of(),
                "n2");
        rig.leader.hear(new Heartbeat(rig.nodes.get("n1"), 0, null, 0, List.of(ofTwo), List.of()), rig.nowMs);

        assertThat(rig.status().groups())
                .flatMap(Status.Group::replicas)
                .filteredOn(Status.ReplicaHealth::votedOut)
                .singleElement()
                .returns("n2", Status.ReplicaHealth::node)
                .returns(Status.Health.BEHIND, Status.ReplicaHealth::health);
        assertThat(rig.status().warnings()).anyMatch(line -> line.startsWith("n2 is voted out of 1 of its groups"));
    }

    @Test
    void statusSaysWhomTheGateWaitsFor() {
        Rig rig = new Rig();
        ReplicaStatus gated = new ReplicaStatus(
                GroupId.LEDGER, false, null, 1, 1, List.of("n0", "n1", "n2"), List.of("n2"), false, false);
        rig.leader.hear(new Heartbeat(rig.nodes.get("n1"), 0, null, 0, List.of(gated), List.of()), rig.nowMs);
        assertThat(rig.status().caughtUp()).isFalse();
        assertThat(rig.status().waiting().get(0).advice()).contains("n2").doesNotContain("declare-current");

        rig.down.add("n2");
        rig.run(10);
        rig.leader.hear(new Heartbeat(rig.nodes.get("n1"), 0, null, 0, List.of(gated), List.of()), rig.nowMs);
        assertThat(rig.status().waiting())
                .singleElement()
                .extracting(Status.Waiting::advice)
                .asString()
                .contains("Start or reconnect n2", "declare-current n1");
    }
}

package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.GroupId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where leaders go when nodes differ in how busy they are. */
class StrainTest {
    private static final Strain IDLE = new Strain(0.3, false, false);
    private static final Strain BUSY = new Strain(0.9, false, false);
    private static final Strain SLOW = new Strain(0.9, true, true);
    private static final Strain RESTING = new Strain(0.3, false, true);

    @Test
    void withALogForEachNodeEachLeadsOneWhoeverLeadsControlAndTheLedger() {
        Rig few = new Rig(Rig.members(3, 0), 3);
        few.leaders.replaceAll((group, node) -> group.isPartition() ? "n1" : "n0");
        few.run(300);
        assertThat(logLeaders(few)).containsExactlyInAnyOrder("n0", "n1", "n2");
    }

    @Test
    void aSlowNodeGivesLeadersAwayAFewAtATimeAndGetsThemBackOnlyOnceItHasRested() {
        Rig rig = settled(Rig.members(3, 0), IDLE);
        int share = led(rig, "n0");
        rig.strains.put("n0", SLOW);
        rig.runUntil(() -> led(rig, "n0") < share);
        rig.strains.put("n0", RESTING);
        rig.run(60);
        assertThat(led(rig, "n0")).isBetween(share - share / 4, share - 1);
        assertThat(rig.status().nodes())
                .allMatch(node -> node.slow() == node.name().equals("n0"));
        rig.strains.put("n0", IDLE);
        rig.run(60);
        assertThat(led(rig, "n0")).isBetween(share - 1, share + 1);
    }

    @Test
    void nothingMovesWhenNoOtherNodeCouldDoBetter() {
        for (Strain others : List.of(BUSY, SLOW, RESTING)) {
            Rig rig = settled(Rig.members(3, 0), others);
            Map<GroupId, String> before = Map.copyOf(rig.leaders);
            rig.strains.put("n0", SLOW);
            rig.run(60);
            assertThat(rig.leaders).isEqualTo(before);
        }
    }

    @Test
    void aNodeThatAFailoverHasSwampedIsRelievedWithoutWaitingForTheLostOne() {
        assertRelievedDuringAFailover(settled(Rig.members(3, 0), IDLE));
    }

    @Test
    void aSwampedNodeIsAlsoRelievedByABusyOneThatLeadsLess() {
        Rig rig = settled(Rig.members(3, 0), BUSY);
        rig.run(120);
        assertRelievedDuringAFailover(rig);
    }

    @Test
    void aRestartedNodeGetsNoLeaderWhileItIsAsBusyAsThoseThatLead() {
        Rig rig = restarted(Rig.members(3, 0), BUSY);
        assertThat(led(rig, "n0")).isZero();
        rig.strains.put("n0", new Strain(0.68, false, false));
        rig.run(50);
        assertThat(led(rig, "n0")).isGreaterThan(12);
    }

    @Test
    void aClusterThatStaysBusyIsEvenedOutInTheEnd() {
        Rig rig = restarted(Rig.members(3, 0), BUSY);
        rig.run(120);
        assertThat(led(rig, "n0")).isGreaterThan(12);
    }

    @Test
    void aSaturatedNodeGetsNoLeaderWhileItsJvmIsFarColderThanTheGiversThoughSendersWait() {
        Rig rig = restarted(Rig.members(3, 0), BUSY);
        rig.strains.put("n1", SLOW);
        rig.run(60);
        assertThat(led(rig, "n0")).as("until it has been up for two minutes").isZero();
        rig.run(60);
        assertThat(led(rig, "n0")).isGreaterThan(12);
    }

    @Test
    void aBusyNodeThatLeadsNothingTakesItsShareOnlyOnceSendersWaitForTheOthers() {
        Rig rig = restarted(Rig.members(3, 0), new Strain(0.8, false, false));
        rig.run(130);
        assertThat(led(rig, "n0")).isZero();
        rig.strains.put("n1", SLOW);
        rig.strains.put("n2", SLOW);
        rig.run(60);
        assertThat(led(rig, "n0")).isGreaterThan(12);
    }

    @Test
    void afterAllHaveRestartedTheNodeThatWonThreeLogsSharesThemThoughEveryCoreIsSaturated() {
        Rig rig = new Rig(Rig.members(3, 0), 3);
        rig.gauge = node -> BUSY;
        rig.strains.put("n1", SLOW);
        rig.leaders.replaceAll((group, node) -> "n1");
        rig.run(60);
        assertThat(logLeaders(rig)).containsExactlyInAnyOrder("n0", "n1", "n2");
    }

    @Test
    void amongSaturatedNodesASecondLogMovesOnlyIfItsLeadersWorkersCannotKeepUp() {
        Rig rig = new Rig(Rig.members(3, 0), 3);
        rig.gauge = node -> BUSY;
        rig.leaders.replaceAll((group, node) -> group.equals(GroupId.partition(2)) ? "n2" : "n1");
        rig.run(300);
        assertThat(logLeaders(rig)).containsExactly("n1", "n1", "n2");

        rig.worker = (node, ok) ->
                node.equals("n1") ? new WorkerReport(ok.lane(), ok.build(), true, null, 0, List.of(), 1) : ok;
        rig.run(15);
        assertThat(logLeaders(rig)).containsExactly("n1", "n1", "n2");
        rig.run(30);
        assertThat(logLeaders(rig)).containsExactlyInAnyOrder("n0", "n1", "n2");
    }

    @Test
    void aNodeThatIsSlowWithItsFirstLogHasTimeToWarmUp() {
        Rig rig = new Rig(Rig.members(3, 0), 3);
        rig.run(60);
        rig.strains.put("n0", SLOW);
        rig.runUntil(() -> rig.ledBy("n0").isEmpty());
        rig.strains.clear();
        rig.runUntil(() -> !rig.ledBy("n0").isEmpty());
        rig.strains.put("n0", SLOW);
        rig.run(28);
        assertThat(rig.ledBy("n0")).isNotEmpty();
        rig.run(4);
        assertThat(rig.ledBy("n0")).isEmpty();
    }

    @Test
    void aNodeThatIsSlowWithALogThatItWonInAFailoverHasTimeToWarmUp() {
        Rig rig = new Rig(Rig.members(3, 0), 3);
        rig.run(60);
        rig.down.add("n0");
        rig.run(1);
        Map<GroupId, String> elected = Map.copyOf(rig.leaders);
        rig.strains.put("n1", SLOW);
        rig.run(28);
        assertThat(rig.leaders).isEqualTo(elected);
        rig.run(4);
        assertThat(rig.leaders).isNotEqualTo(elected);
    }

    @Test
    void aNodeGetsNoLeaderWhileItWarmsUpNotEvenFromASlowOne() {
        Rig rig = restarted(Rig.members(3, 0), BUSY);
        rig.warmingUp.add("n0");
        rig.strains.put("n0", IDLE);
        rig.strains.put("n1", SLOW);
        rig.run(60);
        assertThat(led(rig, "n0")).isZero();
        rig.warmingUp.clear();
        rig.runUntil(() -> led(rig, "n0") > 0);
    }

    @Test
    void nodesOnOneMachineAreEvenedOutHoweverBusyItIs() {
        List<Member> local = IntStream.range(0, 3)
                .mapToObj(i -> new Member("n" + i, "localhost", 7400 + 10 * i, null))
                .toList();
        assertThat(led(restarted(local, BUSY), "n0")).isGreaterThan(12);
    }

    @Test
    void nodesThatAreAllSlowFromDistanceAreEvenedOut() {
        Strain distant = new Strain(0.3, true, true);
        assertThat(led(restarted(Rig.members(3, 0), distant), "n0")).isGreaterThan(12);
    }

    @Test
    void theLedgersFollowersLeadFewerPartitionsInALargeCluster() {
        Rig rig = new Rig(Rig.members(24, 0), 192);
        rig.run(300);
        List<String> holders = rig.replicas.getOrDefault(GroupId.LEDGER, List.of());
        int most = holders.stream().mapToInt(node -> led(rig, node)).max().orElseThrow();
        assertThat(most).isLessThan(192 / 24);
    }

    private static void assertRelievedDuringAFailover(Rig rig) {
        rig.down.add("n0");
        rig.run(5);
        int swamped = led(rig, "n1");
        rig.strains.put("n1", SLOW);
        rig.run(15);
        assertThat(led(rig, "n1")).isLessThan(swamped);
    }

    private static Rig settled(List<Member> members, Strain all) {
        Rig rig = new Rig(members, 48);
        rig.run(120);
        members.forEach(member -> rig.strains.put(member.name(), all));
        return rig;
    }

    @Test
    void noLeaderIsMovedWhileAPatchReplaysSinceOnlyThePresentOneStillRunsTheOldBuild() {
        Rig rig = restarted(Rig.members(3, 0), BUSY);
        String old = rig.state.config().version("v1").build().id();
        rig.worker = (node, ok) -> node.equals("n1")
                        && ok.lane().version().equals("v1")
                        && !ok.build().equals(old)
                ? new WorkerReport(ok.lane(), ok.build(), false, null, 0, List.of(), 0)
                : ok;
        List<Outcome> replies = rig.send(new Command.Patch("v1", null, Map.of("scale", "2"), null));
        rig.strains.put("n0", IDLE);
        rig.strains.put("n1", SLOW);
        rig.run(25);
        assertThat(replies).isEmpty();
        assertThat(led(rig, "n0")).isZero();

        rig.runUntil(() -> led(rig, "n0") > 0);
    }

    private static Rig restarted(List<Member> members, Strain all) {
        Rig rig = settled(members, all);
        rig.down.add("n0");
        rig.run(5);
        rig.down.clear();
        rig.run(60);
        return rig;
    }

    private static List<String> logLeaders(Rig rig) {
        return IntStream.range(0, 3)
                .mapToObj(log -> rig.leaders.get(GroupId.partition(log)))
                .toList();
    }

    private static int led(Rig rig, String node) {
        return Collections.frequency(rig.leaders.values(), node);
    }
}

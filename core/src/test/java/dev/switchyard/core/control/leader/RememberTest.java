package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command.SetRetention;
import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.balance.FollowersOnly;
import dev.switchyard.core.control.cluster.Heartbeat.Memory;
import dev.switchyard.core.control.cluster.Heartbeat.Remembered;
import dev.switchyard.core.control.cluster.Heartbeat.Shortage;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RememberTest {
    private static final long DAY_S = 86_400;

    private final Rig rig = new Rig();

    @Test
    void statusSaysWhenTheFirstNodesRoomRunsOutAndNamesBothRemedies() {
        assertThat(rig.status().roomRunsOutAt()).isNull();
        rig.remembered.put("n0", new Remembered(0, 0, new Shortage(7200, true), 600));
        rig.remembered.put("n1", new Remembered(0, 0, new Shortage(3600, false), 600));
        rig.run(10);

        Status status = rig.status();
        assertThat(status.roomRunsOutAt()).isEqualTo(status.logTime().plusSeconds(3600));
        assertThat(status.warnings())
                .singleElement()
                .asString()
                .contains("n1 runs out of memory", "Add nodes (to five or more)", "retention --remember");
        assertThat(status.retention().rememberS())
                .as("only an operator shortens it")
                .isEqualTo(DAY_S);
    }

    @Test
    void oneFullDiskIsNotSaidToStopEventsAndTheFirstRemedyIsToFreeIt() {
        rig.remembered.put("n0", new Remembered(0, 0, new Shortage(0, true), 600));
        rig.run(10);

        assertThat(rig.status().warnings())
                .singleElement()
                .asString()
                .contains("n0 has no disk", "unless two of a log's three disks have room", "Free some disk");
    }

    /** Control and the ledger take no room for identities, so equal numbers of replicas can leave a node with every log. */
    @ParameterizedTest
    @CsvSource({"5, 2", "6, 2", "7, 2", "9, 1", "10, 1"})
    void addedNodesTakeLogsOffNodesThatAreFullAndTheLogsStayThere(int nodes, int logsThatFit) {
        for (int delayS = 0; delayS < 10; delayS++) {
            Rig grown = new Rig(Rig.members(3, 0), 3);
            grown.run(delayS);
            Rig.members(nodes, 0).forEach(member -> grown.nodes.put(member.name(), member));
            runWithRoomFor(grown, logsThatFit, 60);
            assertThat(grown.leader.fullNodes(grown.nowMs)).isEmpty();

            long revision = grown.state.roster().revision();
            runWithRoomFor(grown, logsThatFit, 700);
            assertThat(grown.state.roster().revision()).isEqualTo(revision);
        }
    }

    /** {@code IdentityRoomTest} shows that such a node has as much room as one that holds two logs and leads one. */
    @Test
    void withAFourthNodeBesideThreeThatAreFullTheOneThatKeepsEveryLogLeadsNone() {
        for (int delayS = 0; delayS < 10; delayS++) {
            Rig grown = new Rig(Rig.members(3, 0), 3);
            grown.run(delayS);
            assertThat(FollowersOnly.nodes(grown.state.roster().placement())).isEmpty();
            Rig.members(4, 0).forEach(member -> grown.nodes.put(member.name(), member));
            runWithRoomFor(grown, 2, 300);

            assertThat(FollowersOnly.nodes(grown.state.roster().placement()))
                    .singleElement()
                    .satisfies(node -> assertThat(grown.ledBy(node)).noneMatch(GroupId::isPartition));
            grown.handovers.clear();
            runWithRoomFor(grown, 2, 300);
            assertThat(grown.handovers).isEmpty();
        }
    }

    @ExpectedToFail(
            value = "control cannot split the logs of nodes that are short of memory",
            withExceptions = AssertionError.class)
    @Test
    void sixNodesHaveRoomForLogsThatHaveOutgrownFour() {
        Rig grown = outgrown(6);
        assertThat(grown.leader.fullNodes(grown.nowMs)).isEmpty();
    }

    @ExpectedToFail(
            value = "control cannot split the logs of nodes that are short of memory",
            withExceptions = AssertionError.class)
    @Test
    void addedNodesMakeRoomForLogsThatHaveOutgrownFour() {
        Rig grown = outgrown(8);
        assertThat(grown.leader.fullNodes(grown.nowMs)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 8})
    void logsSplitOnlyOnceTheirNodesHaveTheMemory(int nodes) {
        Rig grown = outgrown(nodes);
        assertThat(grown.state.roster().hasFounded(6)).isFalse();

        grown.memories.clear();
        grown.runUntil(() -> grown.state.roster().hasFounded(6));
    }

    private static Rig outgrown(int nodes) {
        Rig grown = new Rig(Rig.members(3, 0), 3, 192);
        Rig.members(nodes, 0).forEach(member -> grown.nodes.put(member.name(), member));
        runWithRoomFor(grown, 1, 700);
        return grown;
    }

    private static void runWithRoomFor(Rig rig, int logsThatFit, int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (String node : rig.nodes.keySet()) {
                long logs =
                        rig.heldBy(node).stream().filter(GroupId::isPartition).count();
                Memory withRoom = logs == 0 ? Memory.SPARE : Memory.ENOUGH;
                rig.memories.put(
                        node, logs > logsThatFit ? Memory.FULL : logs == logsThatFit ? Memory.TIGHT : withRoom);
            }
            rig.run(1);
        }
    }

    @Test
    void aNodeWithLittleMemoryToSpareIsSentOneLogAtATime() {
        Rig grown = new Rig(Rig.members(3, 0), 48);
        grown.copying = false;
        grown.memories.put("n3", Memory.ENOUGH);
        Rig.members(4, 0).forEach(member -> grown.nodes.put(member.name(), member));
        grown.run(30);

        assertThat(grown.state.roster().moves().keySet())
                .isNotEmpty()
                .filteredOn(GroupId::isPartition)
                .hasSizeLessThan(2);
    }

    @Test
    void anUpgradeShortensTheSpanOnceToWhatEveryNodeCanKeepAndSaysSoUntilAnOperatorSetsIt() throws IOException {
        rig.remembered.put("n1", new Remembered(0, 0, null, 7230));
        upgrade();
        assertThat(rig.execute(new SetRetention(null, Map.of(), 3 * DAY_S)).succeeded())
                .isFalse();
        rig.run(10);
        rig.remembered.put("n1", new Remembered(0, 0, null, 600));
        rig.run(10);
        assertThat(rig.status().retention().rememberS()).isEqualTo(7200);
        assertThat(rig.status().warnings()).singleElement().asString().contains("shortened --remember to 2h");

        assertThat(rig.execute(new SetRetention(null, Map.of(), 7200L)).succeeded())
                .isTrue();
        assertThat(rig.status().warnings()).isEmpty();
    }

    @Test
    void anUpgradeWithRoomKeepsTheSpan() throws IOException {
        upgrade();
        rig.run(10);
        assertThat(rig.status().retention()).isEqualTo(new Retention(600, Map.of(), DAY_S));
        assertThat(rig.status().warnings()).isEmpty();
    }

    private void upgrade() throws IOException {
        Retention stored =
                Json.MAPPER.readValue("{\"log_s\": 600, \"windows_s\": {}, \"remember_s\": 86400}", Retention.class);
        Config old = rig.state.config;
        rig.state.config = new Config(
                old.revision(),
                old.versions(),
                old.ramp(),
                stored,
                old.tokens(),
                old.lateUses(),
                Map.of(),
                null,
                List.of());
    }
}

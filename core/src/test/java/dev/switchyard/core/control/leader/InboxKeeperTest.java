package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Release;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The {@link InboxKeeper}, and the {@code InboxRules} that it asks for. */
class InboxKeeperTest {
    private Rig rig = new Rig();

    @Test
    void aClusterWhereNobodyAsksHoldsNothingAndStoresNothingNew() {
        rig.run(5);

        assertThat(rig.state.hold()).isEqualTo(Hold.NONE);
        assertThat(new String(rig.state.snapshot().copy(), StandardCharsets.UTF_8))
                .doesNotContain("inboxes", "raised\"");
    }

    @Test
    void thereIsNoInboxBeforeTheUpgradeIsFinalized() {
        Release older = new Release("0.6.0", ClusterVersion.FIRST, ClusterVersion.SECOND);
        rig = new Rig(
                Charter.formatOf(ClusterVersion.SECOND),
                Rig.members(3, 0),
                6,
                6,
                starting -> starting.releases.put("n1", older));

        want("n0");

        assertThat(rig.state.inboxes()).isEqualTo(Inboxes.NONE);
    }

    @Test
    void anInboxHoldsTimeFromItsRegistrationUntilItSignsOff() {
        want("n0");
        rig.run(4);
        assertThat(floors().leastS()).isBetween(rig.state.timeS(), rig.state.timeS() + Floors.SLACK_S);

        release(0, Floors.all(0), false);
        long registeredS = rig.state.inboxes().seats().get(0).registeredS();
        rig.run(10);
        assertThat(floors()).isEqualTo(Floors.all(registeredS + Floors.SLACK_S));

        release(0, Floors.all(Long.MAX_VALUE), true);
        assertThat(rig.state.hold().floors()).isNull();
        assertThat(rig.state.inboxes().hasSignedOff(0)).isTrue();
    }

    @Test
    void aNewLeaderKeepsTheFloorsAndWaitsToHearFromEveryInbox() {
        open("n0");
        open("n1");
        rig.run(10);
        long nowS = rig.state.timeS();
        Floors lagging = new Floors(nowS, Map.of(4, nowS - 3));
        release(0, lagging, false);
        release(1, Floors.all(nowS), false);
        assertThat(floors()).isEqualTo(lagging);

        rig.failOver();
        release(1, Floors.all(nowS + 100), false);
        rig.run(5);

        assertThat(floors()).isEqualTo(lagging);
    }

    @Test
    void anInboxThatLosesAReplicaIsReplacedButHoldsTimeUntilItHasDelivered() {
        rig = new Rig(Rig.members(6, 0), 12);
        open("n0");
        Inboxes.Seat first = rig.state.inboxes().seats().get(0);
        assertThat(rig.state.roster().placement().values()).anyMatch(first.nodes()::containsAll);
        String lost = first.nodes().get(2);
        rig.down.add(lost);
        rig.run(12);

        want("n0");

        assertThat(rig.state.inboxes().seats().get(0).retired()).isTrue();
        assertThat(rig.state.inboxes().seats().get(1).nodes()).contains("n0").doesNotContain(lost);
        assertThat(floors().leastS()).isEqualTo(first.registeredS() + Floors.SLACK_S);
    }

    @Test
    void statusNamesOnlyTheInboxThatHoldsEveryLog() {
        open("n0");
        open("n1");
        assertThat(rig.status().warnings()).noneMatch(warning -> warning.startsWith("inbox-"));
        rig.run(20);

        release(0, Floors.all(rig.state.timeS()), false);

        assertThat(rig.status().warnings())
                .filteredOn(warning -> warning.startsWith("inbox-"))
                .singleElement()
                .asString()
                .startsWith("inbox-1 ")
                .contains("It needs two of n0, n1, n2.", "declare-current", "give-up-inbox");
    }

    @Test
    void anInboxThatNeverRegistersIsGivenUpForGood() {
        want("n0");
        rig.run(12);

        release(0, Floors.all(0), false);

        assertThat(rig.state.inboxes().seats()).isEmpty();
    }

    @Test
    void theLogsCloseAsTheLastInboxSignsOffAndNoOtherComes() {
        open("n0");

        rig.done(new Command.Close());
        want("n1");
        assertThat(rig.state.timeline().routing().closed()).isFalse();
        assertThat(rig.state.inboxes().seats().values()).hasSize(1).allMatch(Inboxes.Seat::retired);

        release(0, Floors.all(Long.MAX_VALUE), true);
        want("n1");
        assertThat(rig.state.timeline().routing().closed()).isTrue();
        assertThat(rig.state.inboxes().seats()).isEmpty();
    }

    @Test
    void reopeningCallsOffAClosingThatStillWaits() {
        open("n0");
        rig.done(new Command.Close());
        rig.done(new Command.Reopen());

        release(0, Floors.all(Long.MAX_VALUE), true);

        assertThat(rig.state.timeline().routing().closed()).isFalse();
    }

    @Test
    void aRestoredClusterForgetsEveryInbox() {
        open("n0");
        rig.done(new Command.Close());

        rig.state.apply(new Change.Restored(rig.charter, Map.of(), rig.state.timeS()));

        assertThat(rig.state.hold().floors()).isNull();
        assertThat(rig.state.mayPlaceInbox("n0")).isTrue();
    }

    @Test
    void eachOfManyNodesHearsOfOnlyAFewInboxes() {
        rig = new Rig(Rig.members(300, 0), 300);
        rig.nodes.keySet().forEach(node -> rig.leader.hearOfInboxes(node, new InboxNews(true, List.of())));
        long decisions = rig.state.decisions();
        rig.run(1);

        assertThat(rig.state.inboxes().seats()).hasSize(300);
        assertThat(rig.state.decisions() - decisions).isLessThan(5);
        assertThat(rig.nodes.keySet())
                .allMatch(node -> rig.state.inboxes().on(node).seats().size() <= 6);
    }

    @Test
    void noNodeFollowsFarMoreThanTheOthers() {
        rig = new Rig(Rig.members(60, 3), 60);
        rig.nodes.keySet().forEach(node -> rig.leader.hearOfInboxes(node, new InboxNews(true, List.of())));
        rig.run(1);

        assertThat(rig.state.inboxes().seats()).hasSize(60);
        assertThat(rig.nodes.keySet())
                .allSatisfy(
                        node -> assertThat(rig.state.inboxes().on(node).seats().size()
                                        + rig.state.roster().groupsOn(node).size())
                                .isLessThanOrEqualTo(7));
    }

    private void want(String node) {
        rig.leader.hearOfInboxes(node, new InboxNews(true, List.of()));
        rig.run(1);
    }

    private void open(String node) {
        want(node);
        release(rig.state.inboxes().placed() - 1, Floors.all(0), false);
    }

    private void release(int inbox, Floors floors, boolean drained) {
        rig.leader.hearOfInboxes("n0", new InboxNews(false, List.of(new InboxNews.Release(inbox, floors, drained))));
        rig.run(1);
    }

    private Floors floors() {
        return rig.state.hold().knownFloors();
    }
}

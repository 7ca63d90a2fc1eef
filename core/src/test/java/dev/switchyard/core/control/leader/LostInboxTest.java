package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What control does about inboxes that have lost replicas, and about its own loss of entries. */
class LostInboxTest {
    private static final GroupId INBOX = GroupId.inbox(0);

    private final Rig rig = new Rig();

    LostInboxTest() {
        tell(new InboxNews(true, List.of()));
        tell(new InboxNews(false, List.of(new InboxNews.Release(0, Floors.all(0), false))));
    }

    @Test
    void anInboxThatHoldsNothingBackCannotBeGivenUp() {
        assertThat(rig.refused(new Command.GiveUpInbox(INBOX, false))).contains("nothing to gain");
        assertThat(rig.refused(new Command.GiveUpInbox(GroupId.inbox(1), false)))
                .contains("holds no events");
        assertThat(rig.refused(new Command.GiveUpInbox(GroupId.CONTROL, false))).contains("such as inbox-7");
    }

    @Test
    void timeGoesOnOnlyAtTheSecondStepAndEveryNodeHearsOfTheFirst() {
        rig.run(20);

        rig.done(new Command.GiveUpInbox(INBOX, true));
        assertThat(rig.state.hold().givenUp()).containsExactly(0);
        assertThat(rig.state.hold().floors()).isNotNull();
        assertThat(rig.status().warnings())
                .anyMatch(warning -> warning.endsWith("give-up-inbox inbox-0 --yes` again."));

        rig.done(new Command.GiveUpInbox(INBOX, true));
        assertThat(rig.state.hold().floors()).isNull();
        assertThat(rig.state.hold().givenUp()).containsExactly(0);
    }

    @Test
    void aNodeWithAReplicaCannotBeRemoved() {
        assertThat(rig.refused(new Command.RemoveNode("n1"))).contains("a replica of inbox-0");
    }

    @Test
    void onThreeNodesAnInboxOutlastsOneOfThemButNotItsOwner() {
        rig.down.add("n2");
        rig.run(15);
        assertThat(rig.state.inboxes().seats().get(0).retired()).isFalse();

        rig.down.clear();
        rig.done(new Command.Drain("n0"));
        rig.run(1);
        assertThat(rig.state.inboxes().seats().get(0).retired()).isTrue();
    }

    @Test
    void afterLosingEntriesControlOutdoesWhatNodesKnowOnce() {
        Change forget = new Change.ForgetInboxes(5000, 40);

        rig.state.apply(forget);
        tell(new InboxNews(true, List.of()));
        rig.state.apply(forget);

        assertThat(rig.state.hold().revision()).isGreaterThan(5000);
        assertThat(rig.state.inboxes().hasSignedOff(0)).isTrue();
        assertThat(rig.state.inboxes().seats().keySet()).singleElement().matches(inbox -> inbox > 40);
    }

    private void tell(InboxNews news) {
        rig.leader.hearOfInboxes("n0", news);
        rig.run(1);
    }
}

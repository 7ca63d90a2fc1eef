package dev.switchyard.core.control.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Invitations.Invitation;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import org.junit.jupiter.api.Test;

class InvitationsTest {
    private final Invitations invitations = new Invitations();

    @Test
    void aNodeThatOneLeaderCannotReachStillGetsTheReplicasOfOthers() {
        fail(0, new Invitation(GroupId.LEDGER, "a", "new"), new Invitation(GroupId.CONTROL, "a", "new"));
        assertThat(invitations.isPassedOver("new", "a")).isTrue();
        assertThat(invitations.isPassedOver("new", "b")).isFalse();

        fail(30_000, new Invitation(GroupId.partition(0), "b", "new"));
        assertThat(invitations.isPassedOver("new", "c")).isTrue();
    }

    private void fail(long fromMs, Invitation... unanswered) {
        invitations.look(List.of(unanswered), fromMs);
        invitations.look(List.of(unanswered), fromMs + 21_000);
    }
}

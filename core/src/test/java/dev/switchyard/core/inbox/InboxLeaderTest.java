package dev.switchyard.core.inbox;

import static dev.switchyard.core.RandomEvents.NOW_S;
import static dev.switchyard.core.inbox.InboxRig.SEAT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an {@link InboxLeader} stores and releases, and what its {@link InboxState} makes of the log. */
class InboxLeaderTest {
    private static final long NOW = EventFormat.nanos(NOW_S, 0);

    private InboxRig rig = new InboxRig();

    @Test
    void itStoresNoMoreWhileMostHomesFallBehind() {
        for (int second = 0; second < 4; second++) {
            assertThat(rig.store(InboxRig.tenantOf(0)) && rig.store(InboxRig.tenantOf(1)))
                    .isTrue();
            rig.round(InboxRig::down);
            rig.floors = rig.released();
            rig.tick(1);
        }
        assertThat(rig.store("any")).isFalse();

        rig.round(InboxRig::accepting);
        rig.tick(1);
        assertThat(rig.store("any")).isTrue();
    }

    @Test
    void oneThatIsGivenUpStopsBeforeItStoresWithALaterTime() {
        rig.leader.poll(
                rig.timeline.withTick(rig.timeline.timeS() + 1),
                new Hold(2, null, List.of(0)),
                Inboxes.NONE.with(rig.seat),
                0);

        assertThat(rig.store("any")).isFalse();
    }

    @Test
    void itStoresOnlyWhatIsInTimeFromItsOwnTimeUntilLoggedBy() {
        long earliest = EventFormat.nanos(NOW_S + 2 - 900, 0);
        long latest = EventFormat.nanos(NOW_S + 300, 0);

        rig.offer("acme", earliest - 1, earliest, latest, latest + 1);
        rig.commit();

        assertThat(rig.receipts).hasSize(1);
        assertThat(rig.receipts.get(0).stored().stream()).containsExactly(1, 2);
        assertThat(rig.receipts.get(0).loggedByS()).isEqualTo(NOW_S + 2);
        assertThat(rig.store("")).as("an invalid event is stored").isFalse();
    }

    @Test
    void aStreamOfRequestsSharesFewEntriesAndOneThatComesAloneDoesNotWait() {
        rig.lingerMs = 25;
        int entries = 0;
        for (int request = 0; request < 100; request++, rig.nowMs += 2) {
            rig.offer("acme", NOW);
            entries += rig.uncommitted.size();
            rig.commit();
        }
        assertThat(entries).isBetween(7, 10);

        rig.nowMs += 25;
        rig.commit();
        assertThat(rig.receipts)
                .hasSize(100)
                .allMatch(receipt -> receipt.stored().get(0));

        rig.nowMs += 25;
        assertThat(rig.store("acme")).isTrue();
        assertThat(rig.receipts).hasSize(101);
    }

    @Test
    void aSenderThatAwaitsEachAckIsNotHeldToThatPace() {
        rig.lingerMs = 25;
        for (int request = 1; request <= 100; request++) {
            rig.offer("acme", NOW);
            while (rig.receipts.size() < request) {
                rig.nowMs++;
                rig.commit();
            }
        }
        assertThat(rig.nowMs).isLessThan(100 * 6);
    }

    @Test
    void nothingIsPromisedBeforeTheCommitOrAfterThreeSecondsWithoutIt() {
        rig.offer("acme", NOW);
        assertThat(rig.receipts).isEmpty();

        rig.nowMs += 3000;
        rig.poll();

        assertThat(rig.receipts).containsExactly(Receipt.doubt());
    }

    @Test
    void itStoresFromTheFirstTickAfterItsRegistration() {
        rig = new InboxRig(SEAT.registeredAt(0));
        assertThat(rig.store("acme")).isFalse();

        rig.seat = SEAT.registeredAt(NOW_S);
        rig.commit();
        assertThat(rig.store("acme")).isFalse();

        rig.tick(1);
        assertThat(rig.store("acme")).isTrue();
    }

    @Test
    void itsTimeIsControlsHoweverTheLogsAreHeldAndIsReleasedOnceCommitted() {
        rig.timeline = rig.timeline.withTick(NOW_S + 3600);
        rig.poll();
        assertThat(rig.released()).isEqualTo(Floors.all(NOW_S + 2));

        rig.commit();
        assertThat(rig.released()).isEqualTo(Floors.all(NOW_S + 3602));
    }

    @Test
    void aLeaderThatHasHeardLessOfControlGoesOnFromTheLoggedTime() {
        Timeline earlier = rig.timeline;
        rig.tick(5);
        rig.failOver();
        rig.timeline = earlier;
        rig.poll();

        assertThat(rig.store("acme")).isTrue();
        assertThat(rig.receipts.get(0).loggedByS()).isEqualTo(NOW_S + 7);
    }

    @Test
    void anEntryThatALaterTimeHasOvertakenPromisesNothing() {
        rig.offer("acme", NOW);
        Bytes straggler = rig.uncommitted.remove();

        rig.commit(new InboxEntry(NOW_S + 1, false, -1, List.of()).encode());
        rig.commit(straggler);

        assertThat(rig.receipts).containsExactly(Receipt.doubt());
    }

    @Test
    void anEntryThatTheStopHasOvertakenPromisesNothing() {
        rig.offer("acme", NOW);
        Bytes straggler = rig.uncommitted.remove();

        rig.commit(new InboxEntry(NOW_S, true, -1, List.of()).encode());
        rig.commit(straggler);

        assertThat(rig.receipts).containsExactly(Receipt.doubt());
    }

    @Test
    void itSignsOffOnlyOnceItsStopIsCommitted() {
        rig.nowMs += rig.limits.idleMs() + 1;
        rig.poll();
        assertThat(rig.leader.isOpen()).isFalse();
        assertThat(rig.leader.release().drained()).isFalse();

        rig.commit();
        assertThat(rig.leader.release().drained()).isTrue();
    }

    @Test
    void itSignsOffOnlyOnceAllIsDelivered() {
        rig.store("acme");
        rig.seat = SEAT.asRetired();
        rig.commit();
        assertThat(rig.store("acme")).isFalse();
        rig.round(InboxRig::down);
        assertThat(rig.leader.release().drained()).isFalse();

        rig.round(InboxRig::accepting);
        assertThat(rig.leader.release().drained()).isTrue();
    }

    @Test
    void aFullInboxStoresNothingUntilTheFloorsHavePassed() {
        rig.limits = new InboxHost.Limits(1, Long.MAX_VALUE, 60_000);
        assertThat(rig.store("acme")).isTrue();
        rig.state.takeTrimPoint(Floors.all(NOW_S + 2));
        assertThat(rig.store("acme")).isFalse();

        rig.state.takeTrimPoint(Floors.all(NOW_S + 3));
        assertThat(rig.store("acme")).isTrue();
    }
}

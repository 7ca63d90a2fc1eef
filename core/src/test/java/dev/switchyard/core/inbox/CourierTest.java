package dev.switchyard.core.inbox;

import static dev.switchyard.core.RandomEvents.NOW_S;
import static dev.switchyard.core.inbox.InboxRig.SETTINGS;
import static dev.switchyard.core.inbox.InboxRig.tenantOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How a {@link Courier} works off its {@link Backlog}, and whose time that holds meanwhile. */
class CourierTest {
    private static final long LOGGED_BY_S = NOW_S + 2;

    private final InboxRig rig = new InboxRig();

    @Test
    void aLargeEntryIsDeliveredAsItWasStored() {
        Bytes entry = storeMany();

        List<Delivery> sent = rig.round(InboxRig::accepting);

        assertThat(sent).map(Delivery::home).containsExactly(0, 1);
        assertThat(sent.stream().map(delivery -> delivery.events().copy()))
                .containsExactlyElementsOf(InboxEntry.decode(entry).runs().stream()
                        .map(Bytes::copy)
                        .toList());
    }

    @Test
    void aLargeEntryIsSortedAgainIfItsLogsSplitBeforeItsFirstRound() {
        storeMany();
        rig.timeline = rig.timeline.withSplit(SETTINGS);
        rig.tick(2);

        assertThat(rig.round(InboxRig::accepting)).map(Delivery::home).containsExactly(0, 3);
    }

    @Test
    void anEntryOfEventsWithVeryLongKeysStaysShortAndIsStillDelivered() {
        String rest = IntStream.range(0, 200)
                .mapToObj(i -> '"' + "k".repeat(200) + i + "\":1")
                .collect(Collectors.joining(",", "{", "}"));
        List<RandomEvents.Sample> some = IntStream.range(0, 20)
                .mapToObj(i -> new RandomEvents.Sample("t" + i, "m", "s", "e", EventFormat.nanos(NOW_S, 0), null, rest))
                .toList();
        for (int request = 0; request < 200; request++) {
            rig.leader.store(RandomEvents.encode(some), rig.nowMs, rig.receipts::add);
        }
        rig.poll();

        assertThat(rig.uncommitted).isNotEmpty().allMatch(entry -> entry.length() < 2_000_000);
        rig.commit();
        assertThat(rig.round(InboxRig::accepting).stream()
                        .mapToInt(delivery -> PackedRun.count(delivery.events()))
                        .sum())
                .isEqualTo(4000);
    }

    /** One entry, which has just enough events to be sorted first. */
    private Bytes storeMany() {
        long[] times = new long[rig.leastEventsForAHome()];
        Arrays.fill(times, EventFormat.nanos(NOW_S, 0));
        rig.draft(tenantOf(0), times);
        rig.draft(tenantOf(3), times);
        rig.poll();
        Bytes entry = rig.uncommitted.element();
        rig.commit();
        return entry;
    }

    @Test
    void aRoundHasOneRunForEachHome() {
        List.of(0, 1, 2, 3, 0).forEach(log -> rig.store(tenantOf(log)));

        assertThat(rig.round(InboxRig::accepting)).map(Delivery::home).containsExactly(0, 1);
        assertThat(rig.round(InboxRig::accepting)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"UNKNOWN", "TOO_EARLY", "TOO_LATE", "INVALID"})
    void anEventThatDoesNotCountIsNeverDropped(Verdict verdict) {
        rig.store(tenantOf(1));
        rig.tick(5);

        rig.round(delivery -> InboxRig.all(verdict, delivery, Map.of()));

        assertThat(rig.released()).isEqualTo(new Floors(NOW_S + 7, Map.of(1, LOGGED_BY_S)));
        assertThat(rig.round(InboxRig::accepting)).hasSize(1);
        assertThat(rig.released()).isEqualTo(Floors.all(NOW_S + 7));
    }

    @Test
    void anEventHoldsEveryLogWhileASplitMayYetMoveItAndThenItsNewHome() {
        rig.store(tenantOf(3));
        rig.tick(1);
        assertThat(rig.round(InboxRig::down)).map(Delivery::home).containsExactly(1);
        assertThat(rig.released()).isEqualTo(Floors.all(LOGGED_BY_S));

        rig.timeline = rig.timeline.withSplit(SETTINGS);
        rig.tick(1);

        assertThat(rig.round(InboxRig::down)).map(Delivery::home).containsExactly(3);
        assertThat(rig.released().lagging()).isEqualTo(Map.of(3, LOGGED_BY_S));
    }

    @Test
    void aSplitAtLoggedByLeavesTheEventWithTheParent() {
        rig.store(tenantOf(3));
        rig.tick(2);
        rig.timeline = rig.timeline.withSplit(SETTINGS);
        rig.tick(1);

        assertThat(rig.round(InboxRig::down)).map(Delivery::home).containsExactly(1);
    }

    @Test
    void aFormerHomeThatIsPastLoggedByEndsNoDelivery() {
        rig.store(tenantOf(3));
        rig.round(delivery -> new Verdicts(Verdicts.Outcome.JUDGED, LOGGED_BY_S + 1, new byte[0]));

        rig.tick(1);
        rig.timeline = rig.timeline.withSplit(SETTINGS);
        rig.tick(1);

        assertThat(rig.round(InboxRig::accepting)).map(Delivery::home).containsExactly(3);
    }

    @Test
    void aNewLeaderDeliversFromEachHomesOwnFloorAndHoldsNoOther() {
        rig.store(tenantOf(0));
        rig.store(tenantOf(1));
        rig.tick(10);
        rig.floors = new Floors(NOW_S + 10, Map.of(1, LOGGED_BY_S));

        rig.failOver();

        assertThat(rig.round(InboxRig::down)).map(Delivery::home).containsExactly(1);
        assertThat(rig.released()).isEqualTo(new Floors(NOW_S + 12, Map.of(1, LOGGED_BY_S)));
    }

    @Test
    void aHomeThatIsDownGetsOneCallARoundAndTheRestFromTheDiskOnceItIsBack() {
        rig.limits = new InboxHost.Limits(Long.MAX_VALUE, 0, 60_000);
        for (int second = 0; second < 8; second++) {
            rig.store(tenantOf(1));
            rig.tick(1);
            assertThat(rig.round(InboxRig::down)).map(Delivery::loggedByS).containsExactly(LOGGED_BY_S);
        }
        int reads = rig.reads;

        assertThat(rig.round(InboxRig::accepting))
                .map(delivery -> delivery.loggedByS() - LOGGED_BY_S)
                .containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L);
        assertThat(rig.reads - reads).isGreaterThanOrEqualTo(7);
    }

    @Test
    void anEventThatALimitHoldsBackIsDueOnceItsHomeWaitsForIt() {
        rig.store("flooder");
        assertThat(rig.round(CourierTest::flooded)).map(Delivery::due).containsExactly(false);
        assertThat(rig.round(CourierTest::flooded)).map(Delivery::due).containsExactly(false);

        rig.floors = Floors.all(LOGGED_BY_S);

        assertThat(rig.round(InboxRig::accepting)).map(Delivery::due).containsExactly(true);
    }

    @Test
    void aTenantThatFloodsItsHomeIsNotStoredForLongerEachTime() {
        for (long pauseMs : List.of(5_000L, 10_000L, 20_000L)) {
            assertThat(rig.store("flooder")).isTrue();
            rig.round(CourierTest::flooded);
            rig.round(InboxRig::accepting);
            rig.nowMs += pauseMs - 201;
            assertThat(rig.store("flooder")).isFalse();
            rig.nowMs++;
        }
        rig.store("flooder");
        rig.round(CourierTest::flooded);
        assertThat(rig.store("other")).isTrue();
    }

    private static Verdicts flooded(Delivery delivery) {
        return InboxRig.all(Verdict.UNKNOWN, delivery, Map.of(0, "past a limit"));
    }
}

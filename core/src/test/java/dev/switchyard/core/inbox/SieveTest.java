package dev.switchyard.core.inbox;

import static dev.switchyard.core.inbox.InboxRig.SETTINGS;
import static dev.switchyard.core.inbox.InboxRig.tenantOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SieveTest {
    private final InboxRig rig = new InboxRig();
    private final long loggedByS = rig.timeline.timeS() + Floors.SLACK_S;

    SieveTest() {
        List.of(0, 1, 1, 2, 3).forEach(log -> rig.store(tenantOf(log)));
    }

    @Test
    void onlyTheEventsOfAHomeThatStandsAtTheirTimeAreLeftAndTheLogCanGo() {
        rig.tick(30);
        long wholeBytes = rig.state.keptBytes();
        Floors floors = new Floors(loggedByS + 25, Map.of(0, loggedByS + 1, 1, loggedByS));

        Map<Long, Bytes> left = sift(floors, 20);

        assertThat(events(left)).isEqualTo(3);
        assertThat(rig.state.keptBytes()).isPositive().isLessThan(wholeBytes);
        InboxState.TrimPoint point = Objects.requireNonNull(rig.state.takeTrimPoint(floors));
        assertThat(left.keySet()).allMatch(index -> rig.state.firstKeptIndex() <= index && index <= point.index());

        InboxState restored = new InboxState(point);
        left.forEach(restored::recall);
        InboxLeader leader = restored.lead(0, rig, 1_000_000, 0);
        assertThat(leader.release().floors().leastS()).isEqualTo(loggedByS);
    }

    @Test
    void anEventIsKeptForItsHomeAtLoggedByThoughThatHasSplitSince() {
        rig.tick(5);
        rig.timeline = rig.timeline.withSplit(SETTINGS);
        rig.tick(25);

        assertThat(events(sift(new Floors(loggedByS + 25, Map.of(1, loggedByS)), 20)))
                .isEqualTo(3);
    }

    @Test
    void nothingIsSiftedThatATrimWillDropOrThatEveryHomeLacksOrThatMayYetMove() {
        Floors lagging = new Floors(loggedByS + 25, Map.of(1, loggedByS));
        assertThat(sift(lagging, 0)).isEmpty();

        rig.tick(30);

        assertThat(sift(Floors.all(loggedByS + 25), 0)).isEmpty();
        assertThat(sift(Floors.all(loggedByS), 0)).isEmpty();
        assertThat(sift(lagging, 25)).isEmpty();
    }

    private Map<Long, Bytes> sift(Floors floors, long afterS) {
        Sieve sieve = new Sieve(rig.timeline, floors, SETTINGS);
        List<Long> indexes = rig.state.toSift(sieve, afterS, Long.MAX_VALUE);
        List<Bytes> entries = new ArrayList<>();
        rig.read(indexes, entries::addAll);
        rig.round(InboxRig::down);
        Map<Long, Bytes> left = new TreeMap<>();
        for (int i = 0; i < indexes.size(); i++) {
            left.put(indexes.get(i), sieve.leftoverOf(entries.get(i)));
        }
        rig.state.sifted(left);
        return left;
    }

    private static int events(Map<Long, Bytes> left) {
        return left.values().stream()
                .flatMap(entry -> InboxEntry.decode(entry).runs().stream())
                .mapToInt(PackedRun::count)
                .sum();
    }
}

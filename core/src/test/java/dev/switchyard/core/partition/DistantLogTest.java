package dev.switchyard.core.partition;

import static dev.switchyard.core.RandomEvents.KEY;
import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A leader that gets an event each simulated millisecond, and whose log takes a set time to commit. */
class DistantLogTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 1);
    private static final Timeline TIMELINE = Timeline.EMPTY
            .withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS)
            .withTick(NOW_S);

    private record Appended(long atMs, Bytes entry) {}

    private final Deque<Appended> uncommitted = new ArrayDeque<>();
    private final List<Long> waitsMs = new ArrayList<>();
    private final PartitionState state =
            new PartitionState(SETTINGS, KEY, new NoIdentities(), Checkpoint.START, List.of(), ParkingRoom.UNLIMITED);
    private long nowMs;
    private final PartitionLeader leader =
            state.lead(0, (entry, onDoubt) -> uncommitted.add(new Appended(nowMs, entry)), 0);

    @Test
    void eventsWaitForOneRoundTripAndNotForTwo() {
        run(10_000, 60);
        waitsMs.clear();
        run(1_000, 60);

        assertThat(waitsMs).hasSizeGreaterThan(900).allMatch(ms -> ms <= 60 + 15);
    }

    @Test
    void aLogThatWasOnceQuickGetsOneBatchAtATimeHoweverSlowItTurns() {
        run(1_000, 2);

        assertThat(run(10_000, 60)).isEqualTo(1);
    }

    @Test
    void aDistantLogThatStallsIsGivenNoMoreBatches() {
        run(10_000, 60);

        assertThat(run(2_000, 2_000)).isBetween(2, 13);
    }

    /** Returns the most entries that were uncommitted at once. */
    private int run(int forMs, int commitMs) {
        int most = 0;
        for (long endMs = nowMs + forMs; nowMs < endMs; nowMs++) {
            while (!uncommitted.isEmpty() && uncommitted.element().atMs + commitMs <= nowMs) {
                state.apply(state.index() + 1, uncommitted.remove().entry);
            }
            send(nowMs);
            leader.poll(TIMELINE, Cadence.of(Cadence.ROUND_MS), nowMs);
            most = Math.max(most, uncommitted.size());
        }
        return most;
    }

    private void send(long atMs) {
        var event =
                new RandomEvents.Sample("t", "m", "s", "id-" + atMs, EventFormat.nanos(NOW_S, 0), BigDecimal.ONE, "{}");
        leader.submit(RandomEvents.encode(List.of(event)), NOW_S * 1000, atMs, verdicts -> {
            if (verdicts.get(0) == Verdict.ACCEPTED) {
                waitsMs.add(nowMs - atMs);
            }
        });
    }
}

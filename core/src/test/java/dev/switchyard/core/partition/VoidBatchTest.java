package dev.switchyard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdicts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoidBatchTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 1);
    private static final Timeline TIMELINE = Timeline.founding("v1", false).withTick(RandomEvents.NOW_S);

    @Test
    void aDeposedLeadersFirstBatchDoesNotPassForTheNewLeaders() {
        PartitionState state = new PartitionState(SETTINGS, RandomEvents.KEY, new NoIdentities(), Checkpoint.START);
        state.apply(0, new PartitionEntry.Barrier(10).encode());
        state.apply(1, new PartitionEntry.Barrier(20).encode());

        state.apply(2, firstBatchAfter(0));
        assertThat(state.timeS()).isZero();
        state.apply(3, firstBatchAfter(1));
        assertThat(state.timeS()).isEqualTo(RandomEvents.NOW_S);
    }

    private static Bytes firstBatchAfter(long barrier) {
        return new PartitionEntry.Batch(
                        barrier, 0, 0, 0, TIMELINE.after(0, 0), List.of(), EventBlock.EMPTY, Backfill.NONE)
                .encode();
    }

    @Test
    void aBatchThatFollowsALostOneConfirmsNeither() {
        Deque<Bytes> proposed = new ArrayDeque<>();
        PartitionState state = new PartitionState(SETTINGS, RandomEvents.KEY, new NoIdentities(), Checkpoint.START);
        PartitionLeader leader = state.lead(0, (entry, onDoubt) -> proposed.add(entry), 0);
        for (long nowMs = 0; nowMs < 1000; nowMs += 100) {
            leader.poll(TIMELINE, Cadence.of(Cadence.ROUND_MS), nowMs);
            while (!proposed.isEmpty()) {
                state.apply(state.index() + 1, proposed.remove());
            }
        }
        RandomEvents events = new RandomEvents(1);
        List<Verdicts> replies = new ArrayList<>();
        while (proposed.size() < 2) {
            leader.submit(RandomEvents.encode(events.next(1000, 50, 5)), RandomEvents.NOW_S * 1000, 1000, replies::add);
            assertThat(replies).isEmpty();
        }

        state.apply(state.index() + 1, proposed.getLast());

        assertThat(replies).extracting(Verdicts::outcome).containsOnly(Verdicts.Outcome.IN_DOUBT);
    }
}

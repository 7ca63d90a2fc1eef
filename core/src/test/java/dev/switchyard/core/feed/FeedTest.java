package dev.switchyard.core.feed;

import static dev.switchyard.core.RandomEvents.KEY;
import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.NoIdentities;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
    private final PartitionState state = new PartitionState(
            new Settings(List.of(60L), 900, 0, 2, 1, 1, 20), KEY, new NoIdentities(), Checkpoint.START);
    private final Surroundings around = new Surroundings();
    private final Feed feed = new Feed(around, around, new Task(Lane.owner("v1"), 0, 0, 1, null), around);
    private final List<LogEntry> log = new ArrayList<>();
    private final List<List<Long>> handedOver = new ArrayList<>();
    private final Map<Lane, RunListener> opened = new HashMap<>();
    private final Map<Lane, String> unfed = new HashMap<>();
    private long nowMs;
    private boolean busy;
    private boolean room = true;

    @BeforeEach
    void start() {
        feed.start(Checkpoint.START);
        apply(new PartitionEntry.Barrier(0));
    }

    @Test
    void entriesWaitForTheNextTick() {
        applyBatch(null);
        assertThat(handedOver).isEmpty();
        applyTick();
        assertThat(handedOver).containsExactly(List.of(0L, 1L, 2L));
    }

    @Test
    void aWorkerThatHasHadItsFillGetsTheRestOnceItGivesCredit() {
        busy = true;
        while (handedOver.size() == log.size() - 1) {
            applyBatch(null);
        }

        feed.credited(around.maxUncreditedBytes());

        assertThat(handedOver.get(handedOver.size() - 1)).containsExactly(log.size() - 1L);
    }

    @Test
    void aBusyWorkerGetsEachEntryAtOnce() {
        busy = true;
        applyBatch(null);
        applyBatch(null);
        assertThat(handedOver).containsExactly(List.of(0L, 1L), List.of(2L));
    }

    @Test
    void aBusyWorkerOfALogWithManyEntriesGetsSeveralAtOnce() {
        busy = true;
        IntStream.range(0, 98).forEach(entry -> applyBatch(null));
        applyTick();
        handedOver.clear();
        IntStream.range(0, 100).forEach(entry -> applyBatch(null));
        assertThat(handedOver).hasSize(20).allMatch(entries -> entries.size() == 5);
    }

    @Test
    void whatWasGatheredBeforeAWaitComesBeforeWhatIsReadAfterIt() {
        room = false;
        applyTick();
        applyBatch(null);
        assertThat(handedOver).isEmpty();
        room = true;
        applyBatch(null);
        assertThat(handedOver).containsExactly(List.of(0L, 1L, 2L, 3L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewLeaderStartsAGuardOnceItsOwnersHaveReplayedOrTakenTooLong(boolean ownerReplays) {
        applyTick();
        Lane guard = new Lane("v1", Lane.Role.GUARD, 1);
        List<Lane> lanes = List.of(Lane.owner("v1"), Lane.shadowOf("v1"), guard);
        Cursors cursors = new Cursors(
                0,
                NOW_S,
                lanes.stream().map(lane -> new Cursors.Cursor(lane, NOW_S)).toList(),
                List.of());
        LaneFeeders feeders = new LaneFeeders(0, around, around);
        feeders.answered(cursors, List.of());
        assertThat(opened).containsOnlyKeys(lanes.subList(0, 2));

        if (ownerReplays) {
            Objects.requireNonNull(opened.get(Lane.owner("v1"))).reachedMark();
        } else {
            nowMs += 5_000;
        }
        feeders.answered(cursors, List.of());
        assertThat(opened).containsOnlyKeys(lanes);
    }

    @Test
    void aLaneWhoseCursorIsBeforeTheLogIsReported() {
        Lane lane = Lane.owner("v1");
        opened.clear();
        LaneFeeder feeder = new LaneFeeder(lane, 0, around, around);
        feeder.answered(state.oldestS() - 1, List.of());
        assertThat(opened).isEmpty();
        assertThat(unfed.get(lane)).startsWith("the log no longer reaches back to");

        feeder.answered(state.oldestS(), List.of());
        assertThat(opened).containsOnlyKeys(lane);
        assertThat(unfed).isEmpty();
    }

    private void applyTick() {
        applyBatch(new Advance(0, 0, List.of(Epoch.first("v1")), new long[] {NOW_S}));
    }

    private void applyBatch(@Nullable Advance advance) {
        apply(new PartitionEntry.Batch(0, log.size() - 1, 0, 0, advance, List.of(), EventBlock.EMPTY, Backfill.NONE));
    }

    private void apply(PartitionEntry entry) {
        LogEntry next = new LogEntry(log.size(), entry.encode());
        long previousIndex = state.index();
        log.add(next);
        state.apply(next.index(), next.bytes());
        feed.applied(previousIndex, next.index(), next.bytes());
    }

    private final class Surroundings implements Feed.Source, Worker, Feed.Sink, FeedHost {
        @Override
        public Worker want(Lane lane) {
            return this;
        }

        @Override
        public void setStuck(Lane lane, WorkerReport.@Nullable Stuck stuck) {}

        @Override
        public void setUnfed(Lane lane, @Nullable String cause) {
            unfed.compute(lane, (same, before) -> cause);
        }

        @Override
        public void offer(Commit chunk) {}

        @Override
        public long nowMs() {
            return nowMs;
        }

        @Override
        public long newAttempt() {
            return opened.size();
        }

        @Override
        public boolean replaysAll(Lane lane) {
            return false;
        }

        @Override
        public PartitionState state() {
            return state;
        }

        @Override
        public void onLoop(Runnable task) {
            task.run();
        }

        @Override
        public void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> found, Runnable failed) {
            found.accept(List.copyOf(log.subList((int) fromIndex, log.size())));
        }

        @Override
        public void open(Task task, Checkpoint from, RunListener listener) {
            opened.put(task.lane(), listener);
        }

        @Override
        public void feed(long attempt, List<LogEntry> entries) {
            handedOver.add(entries.stream().map(LogEntry::index).toList());
        }

        @Override
        public void mark(long attempt) {}

        @Override
        public void close(long attempt) {}

        @Override
        public boolean isBusy() {
            return busy;
        }

        @Override
        public int maxUncreditedBytes() {
            return 1 << 20;
        }

        @Override
        public boolean hasRoom() {
            return room;
        }

        @Override
        public void committed(Commit chunk) {}

        @Override
        public void failed(WorkerReport.@Nullable Stuck stuck) {}
    }
}

package dev.switchyard.storage.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.Cadence;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.Deferred;
import dev.switchyard.core.partition.Inheritance;
import dev.switchyard.core.partition.Intake;
import dev.switchyard.core.partition.PartitionLeader;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.partition.PreparedRun;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log splits when most of its identities are behind indexes. Leaders and stores are real, and runs come prepared. */
class IndexedSplitTest {
    private static final Settings SETTINGS =
            Settings.of(List.of(60L), 5, 300, 2, 1).withPartitions(4);
    private static final IdentityKey KEY = new IdentityKey(1, 2);
    private static final int EVENTS_PER_ROUND = 400;

    @TempDir
    Path root;

    private Timeline timeline = Timeline.founding("v1", false).withTick(1_800_000_000);
    private Allowance allowance = Model.ALL_ON_DISK;
    private long nowMs;

    /** The split falls on a checkpoint or between two, and the new log is founded at once or some rounds later. */
    @ParameterizedTest
    @CsvSource({"10, 0, 0", "11, 0, 14", "10, 6, 4"})
    void resendsWithNewTimesAreDuplicatesInBothHalvesAlsoAfterARestart(int rounds, int lateBy, int filterBits)
            throws IOException {
        allowance = Model.forEver(new MemoryShare(1, filterBits, filterBits));
        Path estate = Files.createDirectory(root.resolve("estate"));
        int allRounds = rounds + 8;
        Inheritance left;
        try (Replica parent = new Replica(0, null, Checkpoint.START)) {
            parent.send(0, rounds, Verdict.ACCEPTED);
            assertThat(parent.store.memoryUse().indexed()).isGreaterThan(rounds * EVENTS_PER_ROUND / 2);
            timeline = timeline.withSplit(SETTINGS);
            parent.tick();
            parent.send(rounds, rounds + lateBy, Verdict.ACCEPTED);
            left = parent.state.inheritance(timeline.routing().newest().logs(), timeline.routing());
            try (IdentitySnapshot files = parent.store.snapshot(left.identitiesThrough())) {
                files.writeTo(estate);
            }
            parent.send(rounds + lateBy, allRounds, Verdict.ACCEPTED);
            parent.send(0, allRounds, Verdict.DUPLICATE);
        }
        List<Bytes> entries;
        try (Replica heir = new Replica(1, estate, left.start())) {
            assertThat(heir.indexedAtStart).isGreaterThan(rounds * EVENTS_PER_ROUND / 2);
            heir.send(0, rounds, Verdict.DUPLICATE);
            assertThat(heir.searches).isPositive();
            heir.send(rounds, allRounds, Verdict.ACCEPTED);
            heir.send(0, allRounds, Verdict.DUPLICATE);
            entries = heir.applied;
        }
        try (Replica restarted = new Replica(1, estate, left.start())) {
            entries.forEach(restarted::apply);
            restarted.send(0, allRounds, Verdict.DUPLICATE);
            restarted.send(allRounds, allRounds + 1, Verdict.ACCEPTED);
        }
    }

    private static Bytes utf8(String text) {
        return Bytes.of(text.getBytes(UTF_8));
    }

    private final class Replica implements AutoCloseable {
        final DiskIdentityStore store;
        final PartitionState state;
        final long indexedAtStart;
        final List<Bytes> applied = new ArrayList<>();
        int searches;
        private final int log;
        private final Queue<Bytes> unapplied = new ArrayDeque<>();
        private final PartitionLeader leader;

        Replica(int log, @Nullable Path snapshot, Checkpoint from) throws IOException {
            this.log = log;
            store = DiskIdentityStore.open(
                    root.resolve("log" + log), snapshot, from.index(), Model.host(() -> allowance, Runnable::run));
            indexedAtStart = store.memoryUse().indexed();
            state = new PartitionState(SETTINGS, KEY, store, from);
            store.load(Runnable::run);
            store.fitMemory(true);
            leader = state.lead(log, (entry, onDoubt) -> unapplied.add(entry), nowMs);
        }

        /** Each round takes half the time between checkpoints, and always has the same identities. */
        void send(int firstRound, int endRound, Verdict expected) {
            PreparedRun prepared = new PreparedRun(KEY);
            for (int round = firstRound; round < endRound; round++) {
                tick();
                Bytes run = ownEvents(round);
                prepared.read(run);
                List<Verdicts> replies = new ArrayList<>();
                long realTimeMs = timeline.timeS() * 1000;
                Deferred waiting = leader.submit(run, prepared, Intake.LIVE, realTimeMs, nowMs, replies::add);
                for (; waiting != null; waiting = leader.resume(waiting, realTimeMs, nowMs)) {
                    waiting.search().run();
                    searches++;
                }
                settle();
                assertThat(replies).extracting(Verdicts::outcome).containsExactly(Verdicts.Outcome.JUDGED);
                assertThat(replies.get(0).codes())
                        .as("round %d in log %d", round, log)
                        .containsOnly(expected.code());
            }
        }

        private Bytes ownEvents(int round) {
            Encoder all = new Encoder();
            long timeNanos = EventFormat.nanos(timeline.timeS(), 0);
            for (int i = 0; i < EVENTS_PER_ROUND; i++) {
                Bytes id = utf8(round + "-" + i);
                EventFormat.write(
                        all, timeNanos, utf8("t" + i % 50), utf8("m"), utf8("s"), id, new Amount(), Bytes.EMPTY);
            }
            Partitioner partitioner =
                    SETTINGS.partitioner().withLogs(state.routing().logs(SETTINGS));
            Encoder own = new Encoder();
            for (EventReader event = new EventReader(all.bytes()); event.next(); ) {
                if (partitioner.log(event) == log) {
                    own.putRaw(event.array(), event.offset(), event.length());
                }
            }
            return own.bytes();
        }

        void tick() {
            for (int i = 0; i < SETTINGS.flushS() / 2; i++) {
                timeline = timeline.withTick(timeline.timeS() + 1);
            }
            settle();
        }

        private void settle() {
            for (int turn = 0; turn < 4; turn++, nowMs += 100) {
                leader.poll(timeline, Cadence.of(Cadence.ROUND_MS), nowMs);
                while (!unapplied.isEmpty()) {
                    apply(unapplied.remove());
                }
            }
        }

        void apply(Bytes entry) {
            applied.add(entry);
            state.apply(state.index() + 1, entry);
        }

        @Override
        public void close() {
            store.close();
        }
    }
}

package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.Cadence;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.Deferred;
import dev.switchyard.core.partition.Inquiry;
import dev.switchyard.core.partition.PartitionLeader;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.partition.Recall;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Widths;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An event counts in one log, and a widening gives its resends to another. */
class WidenedOutageTest implements Inquiry.Peers {
    private static final Settings SETTINGS = Settings.of(List.of(2L), 6, 10, 1, 2);
    private static final long START_S = 1_800_000_000;
    private static final Allowance ALLOWANCE = new Allowance(20, Allowance.FOR_EVER_S, Model.AMPLE);
    private static final int BUCKET = Partitioner.bucket("large");
    private static final Widths WIDE = Widths.NONE.with(Map.of(BUCKET, 2), 1, START_S);

    private final Replica former = new Replica(BUCKET % 2);
    private final Replica successor = new Replica((BUCKET + 1) % 2);
    private Timeline timeline =
            Timeline.founding("v1", false, ClusterVersion.SECOND).withTick(START_S);

    @TempDir
    Path root;

    @BeforeEach
    void countAndWiden() throws IOException {
        former.start();
        successor.start();
        assertThat(former.judge(START_S)).isEqualTo(Verdict.ACCEPTED);
        timeline = timeline.withWidths(WIDE, SETTINGS);
        tick(3);
    }

    @AfterEach
    void close() {
        former.store.close();
        successor.store.close();
    }

    @Test
    void theSuccessorsOutageDoesNotCount() {
        successor.down = true;
        tick(100);
        successor.down = false;
        tick(10);
        assertThat(successor.judge(timeline.timeS())).isEqualTo(Verdict.DUPLICATE);
    }

    @Test
    void aSuccessorWhoseTimeLagsDoesNotAcceptTheUnchangedEventAgain() {
        for (int i = 0; i < 100; i++) {
            timeline = timeline.withTick(timeline.timeS() + 1);
            former.hear(timeline);
        }
        assertThat(successor.judge(START_S)).isEqualTo(Verdict.DUPLICATE);
    }

    @Test
    void theIdentityIsForgottenOnceBothHaveServedForLongEnough() {
        successor.down = true;
        tick(100);
        successor.down = false;
        tick(60);
        assertThat(former.store.size()).isZero();
    }

    private void tick(int seconds) {
        for (int i = 0; i < seconds; i++) {
            timeline = timeline.withTick(timeline.timeS() + 1);
            former.hear(timeline);
            successor.hear(timeline);
        }
    }

    @Override
    public void call(int log, Bytes recall, Consumer<Bytes> reply) {
        Replica asked = log == former.number ? former : successor;
        if (asked.down) {
            reply.accept(Bytes.EMPTY);
        } else {
            assertThat(asked.state.recall(Recall.decode(recall), null, reply)).isNull();
        }
    }

    @Override
    public void afterGathering(Runnable task) {
        task.run();
    }

    private Bytes movedEvent(long timeS) {
        for (int id = 0; ; id++) {
            Encoder run = new Encoder();
            Bytes name = Bytes.utf8("large");
            EventFormat.write(
                    run,
                    EventFormat.nanos(timeS, 0),
                    name,
                    name,
                    name,
                    Bytes.utf8("id-" + id),
                    new Amount(),
                    Bytes.EMPTY);
            EventReader event = new EventReader(run.bytes());
            if (event.next() && SETTINGS.partitioner().with(WIDE).log(event) == successor.number) {
                return run.bytes();
            }
        }
    }

    @SuppressWarnings("NullAway.Init")
    private final class Replica {
        final int number;
        final List<Bytes> entries = new ArrayList<>();
        DiskIdentityStore store;
        PartitionState state;
        PartitionLeader leader;
        Timeline heard;
        boolean down;

        Replica(int number) {
            this.number = number;
        }

        void start() throws IOException {
            store = DiskIdentityStore.open(
                    root.resolve("log-" + number), null, -1, Model.host(() -> ALLOWANCE, Runnable::run));
            store.load(Runnable::run);
            state = new PartitionState(SETTINGS, new IdentityKey(1, 2), store, Checkpoint.START);
            leader = state.lead(number, (entry, onDoubt) -> entries.add(entry), 0);
            hear(timeline);
        }

        void hear(Timeline newest) {
            heard = newest;
            while (!down) {
                leader.poll(heard, Cadence.of(0), 0);
                int next = (int) state.index() + 1;
                if (next == entries.size()) {
                    return;
                }
                state.apply(next, entries.get(next));
                state.askSuccessorsIfDue(number, WidenedOutageTest.this);
            }
        }

        Verdict judge(long timeS) {
            List<Verdicts> replies = new ArrayList<>();
            Deferred waiting = leader.submit(movedEvent(timeS), timeline.timeS() * 1000, 0, replies::add);
            while (waiting != null) {
                ((Inquiry) waiting.search()).ask(WidenedOutageTest.this, () -> {});
                waiting = leader.resume(waiting, timeline.timeS() * 1000, 0);
            }
            hear(heard);
            return replies.get(0).get(0);
        }
    }
}

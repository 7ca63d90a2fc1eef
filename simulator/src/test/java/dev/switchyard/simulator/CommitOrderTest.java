package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerLeader;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.ledger.ReadBarrier;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One ledger with two logs. Times are seconds after the start of its first window, which closes at 62. */
class CommitOrderTest {
    private static final Window MINUTE = new Window(60, 1_800_000_000);
    private static final long START_S = MINUTE.startS();
    private static final long FIRST = -START_S;

    private final LedgerState ledger = LedgerReplica.emptyState(
            Settings.of(List.of(60L), 900, 300, 2, 2), GroupId.LEDGER, new MemorySealedStore());
    private Timeline timeline = Timeline.founding("v1", false).withTick(START_S);

    CommitOrderTest() {
        tickThrough(70);
    }

    @Test
    void aCommitThatComesTwiceCountsOnce() {
        apply(whole(0, FIRST, 62, 5), whole(0, FIRST, 62, 5), whole(1, FIRST, 62, 10));

        assertThat(total()).isEqualTo("15");
    }

    @Test
    void chunksOfTwoAttemptsMakeNoCommit() {
        apply(whole(1, FIRST, 62, 10), chunk(1, 0, 2), chunk(2, 1, 4));
        assertThat(total()).isEqualTo("pending");

        apply(chunk(2, 0, 1), chunk(2, 1, 4));
        assertThat(total()).isEqualTo("15");
    }

    @Test
    void aCommitThatOvertakesItsTickIsTakenOnlyWhenItComesAgain() {
        apply(whole(0, FIRST, 62, 5), whole(1, FIRST, 71, 10));
        assertThat(total()).isEqualTo("pending");

        tickThrough(71);
        apply(whole(1, FIRST, 71, 10));
        assertThat(total()).isEqualTo("15");
    }

    @Test
    void aWindowWaitsForALogWhoseFirstCommitWasLost() {
        apply(whole(0, FIRST, 62, 5), whole(1, 30, 62, 10));
        assertThat(total()).isEqualTo("pending");

        apply(whole(1, FIRST, 30, 100), whole(1, 30, 62, 10));
        assertThat(total()).isEqualTo("115");
    }

    @Test
    void aLateEventShowsOnlyOnceEveryLogHasCommittedItsTick() {
        apply(whole(0, FIRST, 62, 5), whole(1, FIRST, 62, 10), whole(0, 62, 63, 100));
        assertThat(total()).isEqualTo("15");

        apply(whole(1, 62, 63, 1000));
        assertThat(total()).isEqualTo("1115");
    }

    @Test
    void aReadWaitsForAnEntryThatWasProposedAfterIt() {
        Deque<Bytes> proposed = new ArrayDeque<>();
        LedgerLeader leader = ledger.lead((entry, onDoubt) -> proposed.add(entry), 1);
        List<String> answered = new ArrayList<>();
        for (String read : List.of("first", "second")) {
            leader.offer(Offer.NOTHING, 0, noting(read, answered));
            leader.poll(timeline, 0);
        }

        ledger.apply(proposed.remove());
        assertThat(answered).containsExactly("first");
        ledger.apply(proposed.remove());
        assertThat(answered).containsExactly("first", "second");
    }

    @Test
    void aReadWaitsForACheckOfLeadershipThatBeganAfterIt() {
        Deque<Runnable> checks = new ArrayDeque<>();
        ReadBarrier barrier = new ReadBarrier(ledger::reads, (confirmed, inDoubt) -> checks.add(confirmed));
        List<String> answered = new ArrayList<>();
        barrier.read(noting("first", answered));
        barrier.read(noting("second", answered));

        checks.remove().run();
        assertThat(answered).containsExactly("first");
        checks.remove().run();
        assertThat(answered).containsExactly("first", "second");
    }

    private static LedgerLeader.Reply noting(String read, List<String> answered) {
        return new LedgerLeader.Reply() {
            @Override
            public void confirmed(LedgerReads reads) {
                answered.add(read);
            }

            @Override
            public void inDoubt() {
                answered.add(read + " in doubt");
            }
        };
    }

    private String total() {
        WindowRows read = ledger.reads().window(MINUTE, null);
        return read.header() == null
                ? "pending"
                : Row.merged(read.blocks()).get(0).sum().toPlainString();
    }

    private void tickThrough(long second) {
        while (timeline.timeS() < START_S + second) {
            timeline = timeline.withTick(timeline.timeS() + 1);
        }
        apply();
    }

    private void apply(Commit... commits) {
        ledger.apply(new LedgerEntry(0, timeline.after(0, 0), List.of(commits), List.of(), List.of(), List.of(), null)
                .encode());
    }

    private static Commit whole(int log, long from, long to, long sum) {
        return new Commit(Lane.owner("v1"), log, START_S + from, START_S + to, "v1-b0", 1, 0, true, rows(sum))
                .asChecked();
    }

    private static Commit chunk(long attempt, int number, long sum) {
        return new Commit(Lane.owner("v1"), 0, 0, START_S + 62, "v1-b0", attempt, number, number == 1, rows(sum))
                .asChecked();
    }

    private static List<Commit.Block> rows(long sum) {
        return List.of(new Commit.Block(
                START_S, TestBook.row("acme", Aggregate.SUM, sum).encode()));
    }
}

package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.ShardReport;
import dev.switchyard.core.ledger.ShardReporter;
import dev.switchyard.core.ledger.reply.AsOf;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The root and one of two shards. Times are seconds after the start of a window that closes at 62, and is due to seal at 80. */
class ShardAndRootTest {
    private static final Settings SETTINGS =
            Settings.of(List.of(60L), 20, 5, 2, 2).withLedgerShards(2);
    private static final GroupId SHARD = SETTINGS.ledgerOf(Partitioner.bucket("acme"));
    private static final Window MINUTE = new Window(60, 1_800_000_000);
    private static final long START_S = MINUTE.startS();
    private static final Lane OWNER = Lane.owner("v1");

    private final LedgerState root = LedgerReplica.emptyState(SETTINGS, GroupId.LEDGER, new MemorySealedStore());
    private final LedgerState shard = LedgerReplica.emptyState(SETTINGS, SHARD, new MemorySealedStore());
    private Timeline timeline = Timeline.founding("v1", false).withTick(START_S);
    private long committedS;

    ShardAndRootTest() {
        commit(62, 5);
    }

    @Test
    void aShardAnswersOnlyForAStateThatItHasReachedAndNotPassed() {
        assertThat(rowsAsOf(63, false)).isEmpty();

        commit(63, 10);
        followRoot(62);
        assertThat(rowsAsOf(62, false)).containsExactly(5);
        assertThat(rowsAsOf(63, false)).containsExactly(15);

        followRoot(63);
        assertThat(rowsAsOf(62, false)).isEmpty();
    }

    @Test
    void aWindowSealsWithTheAmendmentThatAnOutagePutOff() {
        commit(200, 10);
        followRoot(199);

        assertThat(shard.reads().isSealed(MINUTE)).isTrue();
        assertThat(rowsAsOf(200, true)).containsExactly(15);
    }

    @Test
    void eachAmendmentRaisesTheVersionOnceHoweverOftenItIsReported() {
        commit(63, 10);
        commit(64, 100);
        List<ShardReport> reports = new ArrayList<>();
        ShardReporter reporter =
                new ShardReporter(shard, shard.lead((entry, onDoubt) -> {}, 1), (report, answered, failed) -> {
                    reports.add(report);
                    apply(root, List.of(), List.of(report), List.of());
                    answered.accept(root.reads().standing(SHARD.shard()));
                });
        LongStream.range(0, 3).forEach(second -> reporter.poll(1000 * second));
        List<ShardReport.LaneReport> noRows =
                List.of(new ShardReport.LaneReport(OWNER, new long[] {committedS}, List.of()));
        ShardReport other = new ShardReport(
                1 - SHARD.shard(), committedS, noRows, List.of(), reports.get(0).vitals(), null);
        apply(root, List.of(), List.of(other), List.of());
        assertThat(root.reads().window(MINUTE, null).header().version()).isEqualTo(3);

        apply(root, List.of(), reports, List.of());
        assertThat(root.reads().window(MINUTE, null).header().version()).isEqualTo(3);
    }

    private void commit(long second, long sum) {
        timeline = timeline.withTick(START_S + second);
        Commit.Block rows = new Commit.Block(
                START_S, TestBook.row("acme", Aggregate.SUM, sum).encode());
        Commit commit =
                new Commit(OWNER, SHARD.shard(), committedS, timeline.timeS(), "v1-b0", 1, 0, true, List.of(rows));
        apply(shard, List.of(commit.asChecked()), List.of(), List.of());
        committedS = timeline.timeS();
    }

    private void followRoot(long second) {
        apply(shard, List.of(), List.of(), List.of(new Cursors.Cursor(OWNER, START_S + second)));
    }

    private List<Integer> rowsAsOf(long second, boolean sealed) {
        return shard.reads().shardRowsLater(List.of(new AsOf(MINUTE, START_S + second, sealed)), Selection.ALL).stream()
                .map(later ->
                        Row.merged(later.get().whole().blocks()).get(0).sum().intValueExact())
                .toList();
    }

    private void apply(
            LedgerState ledger, List<Commit> commits, List<ShardReport> reports, List<Cursors.Cursor> cursors) {
        ledger.apply(new LedgerEntry(0, timeline.after(0, 0), commits, reports, cursors, List.of(), null).encode());
    }
}

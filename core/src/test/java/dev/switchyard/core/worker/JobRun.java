package dev.switchyard.core.worker;

import static dev.switchyard.core.RandomEvents.NOW_S;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.List;

/** One job over one partition's log, a second at a time. Every 20th second flushes. */
final class JobRun {
    static final Task TASK = new Task(Lane.owner("v1"), 0, 0, 0, null);
    static final String BUILD = "b";

    final Settings settings;
    final List<Commit> commits = new ArrayList<>();
    private final Computation computation;
    private final BlockWriter writer = new BlockWriter(RandomEvents.KEY);
    private final boolean numbersOnly;
    private int second;

    JobRun(Job job) {
        this(job, 60, 2);
    }

    JobRun(Job job, long sizeS, long graceS) {
        this(job, sizeS, graceS, TASK);
    }

    JobRun(Job job, long sizeS, long graceS, Task task) {
        numbersOnly = job instanceof StockJob stock && stock.addsAsSent();
        settings = new Settings(List.of(sizeS), 900, 0, graceS, 1, 1, 20);
        computation = new Computation(settings, task, Checkpoint.START, job, BUILD, 300, commits::add);
        computation.apply(0, new PartitionEntry.Barrier(0).encode());
        second(List.of());
    }

    JobRun spillTo(Spill spill) {
        computation.spillTo(spill);
        return this;
    }

    JobRun second(List<Sample> events) {
        EventBlock block = RandomEvents.block(writer, events, second % 8 == 7, new Fingerprints());
        Advance tick = second == 0
                ? new Advance(0, 0, List.of(Epoch.first("v1")), new long[] {NOW_S})
                : new Advance(NOW_S + second - 1, 1, List.of(), new long[] {NOW_S + second});
        Bytes entry = new PartitionEntry.Batch(0, second, 0, 0, tick, List.of(), block, Backfill.NONE).encode();
        computation.apply(1 + second, numbersOnly ? PartitionEntry.numbersOnly(entry) : entry);
        second++;
        return this;
    }

    JobRun flush() {
        while (second % 20 != 1 || second == 1) {
            second(List.of());
        }
        return this;
    }

    /** Of all windows together. */
    List<Row> rows() {
        return Row.merged(flush().commits.stream()
                .flatMap(commit -> commit.blocks().stream())
                .map(Commit.Block::rows)
                .toList());
    }
}

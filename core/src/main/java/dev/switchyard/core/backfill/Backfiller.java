package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Takes one partition's backfilled events from its log to the ledger, oldest first and a step at a time, while its
 * replica leads. Any step may be lost or repeated: the ledger takes each entry's adjustments once.
 */
public final class Backfiller {
    private static final int STEP_BYTES = 256 * 1024;
    private static final long RETRY_MS = 1_000;

    /** Each call ends in exactly one of its two callbacks, later and on the thread that polls. */
    public interface Host {
        Timeline timeline();

        /** The versions that are not retired, as of no earlier than the timeline. */
        Set<String> deployed();

        /** Differs from every other, on any node. */
        long newAttempt();

        void read(long index, Consumer<Bytes> entry, Runnable failed);

        void compute(BackfillRun run, Consumer<List<Commit.Block>> rows, Runnable failed);

        /** The answer is the partition's cursor afterwards. */
        void offer(AdjustmentSlice slice, LongConsumer cursor, Runnable failed);

        /** The ledger has the adjustments of every entry up to this serial. */
        void recorded(long serial);
    }

    private record Waiting(long serial, long index) {}

    private final Settings settings;
    private final int partition;
    private final int sliceBytes;
    private final Host host;

    private long cursor;
    private boolean busy;
    private boolean hasFailed;
    private boolean resting;
    private long restUntilMs;

    public Backfiller(Settings settings, int partition, int sliceBytes, Host host) {
        this.settings = settings;
        this.partition = partition;
        this.sliceBytes = sliceBytes;
        this.host = host;
    }

    /** Starts a step if one is due. Call it after each entry, and after {@link Host#recorded}. */
    public void poll(PartitionState state, long nowMs) {
        if (busy || state.unrecordedBackfills().isEmpty()) {
            return;
        }
        if (resting) {
            resting = false;
            restUntilMs = nowMs + RETRY_MS;
        }
        List<Waiting> waiting = state.unrecordedBackfills().tailMap(cursor, false).entrySet().stream()
                .map(each -> new Waiting(each.getKey(), each.getValue()))
                .toList();
        // A node's copy of the timeline can be behind the log of a partition that it has just taken over.
        boolean knowsOwners = host.timeline().timeS() >= state.timeS();
        if (!waiting.isEmpty() && knowsOwners && (!hasFailed || nowMs >= restUntilMs)) {
            busy = true;
            // One entry alone, so that an event on which the job fails holds up only those after it.
            read(hasFailed ? waiting.subList(0, 1) : waiting, new ArrayList<>());
        }
    }

    private void read(List<Waiting> entries, List<EventBlock> blocks) {
        if (blocks.size() < entries.size()
                && blocks.stream().mapToInt(EventBlock::bytes).sum() < STEP_BYTES) {
            host.read(
                    entries.get(blocks.size()).index,
                    entry -> {
                        blocks.add(((PartitionEntry.Batch) PartitionEntry.decode(entry))
                                .backfill()
                                .events()
                                .copy());
                        read(entries, blocks);
                    },
                    this::fail);
        } else {
            BackfillStep step = new BackfillStep(settings, host.timeline().routing(), host.deployed(), blocks);
            AdjustmentSlice.Basis basis =
                    new AdjustmentSlice.Basis(partition, entries.get(0).serial, entries.get(blocks.size() - 1).serial);
            compute(step, step.parts().iterator(), basis);
        }
    }

    private void compute(BackfillStep step, Iterator<BackfillStep.Part> parts, AdjustmentSlice.Basis basis) {
        if (parts.hasNext()) {
            BackfillStep.Part part = parts.next();
            host.compute(
                    step.run(part, partition, host.newAttempt()),
                    rows -> {
                        rows.forEach(block -> step.add(part, block));
                        compute(step, parts, basis);
                    },
                    this::fail);
        } else {
            List<AdjustmentBlock> adjustments = step.finish();
            offer(AdjustmentSlice.cut(basis, host.newAttempt(), adjustments, step.finding(), sliceBytes)
                    .iterator());
        }
    }

    private void offer(Iterator<AdjustmentSlice> slices) {
        AdjustmentSlice slice = slices.next();
        host.offer(
                slice,
                recorded -> {
                    if (recorded >= slice.basis().from()) {
                        busy = false;
                        hasFailed = false;
                        cursor = recorded;
                        host.recorded(recorded);
                    } else if (slices.hasNext()) {
                        offer(slices);
                    } else {
                        fail();
                    }
                },
                this::fail);
    }

    private void fail() {
        busy = false;
        hasFailed = true;
        resting = true;
    }
}

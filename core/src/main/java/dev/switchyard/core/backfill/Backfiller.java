package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.BackfillStanding;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Dictionary;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Takes one partition's backfilled events from its log to the ledger, oldest first and a step at a time, while its
 * replica leads. Any step may be lost or repeated: the ledger takes each event's adjustments once. A step has some
 * whole entries, or a part of one whose rows are too many.
 */
public final class Backfiller {
    private static final int STEP_BYTES = 256 * 1024;
    private static final int MOST_EVENTS = 1 << 20;
    private static final long RETRY_MS = 1_000;

    /** Each call ends in exactly one of its two callbacks, later and on the thread that polls. */
    public interface Host {
        Timeline timeline();

        /** The versions that are not retired, as of no earlier than the timeline. */
        Set<String> deployed();

        /** Differs from every other, on any node. */
        long newAttempt();

        void read(long index, Consumer<Bytes> entry, Runnable failed);

        /** It may stop, and give the chunks so far, once their {@link Commit#bytes} are over the run's limit. */
        void compute(BackfillRun run, Consumer<List<Commit>> chunks, Runnable failed);

        /**
         * The window's adjusted totals so far, for the tenants and meters of those rows. Any that it leaves out count
         * as 0, which makes a guard stricter.
         */
        void totals(Window window, Bytes rows, Consumer<Bytes> totals, Runnable failed);

        /** The answer is how the partition stands afterwards. */
        void offer(AdjustmentSlice slice, Consumer<BackfillStanding> answer, Runnable failed);

        /** A step is over, and the ledger has the adjustments of every entry up to this serial. */
        void recorded(long serial);
    }

    /** In bytes: what one offer holds, and the rows of a step with several events. */
    public record Limits(int slice, int rows) {
        public static final Limits USUAL = new Limits(AdjustmentSlice.MAX_BYTES, BackfillRun.MAX_ROW_BYTES);
    }

    private record Waiting(long serial, long index) {}

    /** The entries of a step, and how many events it takes from them. */
    private record Share(long from, long through, EventRange range, int events) {}

    private final Settings settings;
    private final int partition;
    private final Limits limits;
    private final Host host;

    private BackfillStanding standing = BackfillStanding.START;
    private int mostEvents = MOST_EVENTS;
    private boolean busy;
    private boolean hasFailed;
    private boolean resting;
    private long restUntilMs;

    public Backfiller(Settings settings, int partition, Limits limits, Host host) {
        this.settings = settings;
        this.partition = partition;
        this.limits = limits;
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
        List<Waiting> waiting =
                state.unrecordedBackfills().tailMap(standing.cursor().serial(), false).entrySet().stream()
                        .map(each -> new Waiting(each.getKey(), each.getValue()))
                        .toList();
        // A node's copy of the timeline can be behind the log of a partition that it has just taken over.
        boolean knowsOwners = host.timeline().timeS() >= state.timeS();
        if (!waiting.isEmpty() && knowsOwners && (!hasFailed || nowMs >= restUntilMs)) {
            busy = true;
            // One entry alone, so that an event on which the job fails holds up only those after it.
            read(
                    hasFailed || standing.cursor().firstEventOf(waiting.get(0).serial) > 0
                            ? waiting.subList(0, 1)
                            : waiting,
                    new ArrayList<>());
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
            begin(entries, blocks);
        }
    }

    private void begin(List<Waiting> entries, List<EventBlock> blocks) {
        long from = entries.get(0).serial;
        int firstEvent = standing.cursor().firstEventOf(from);
        int events = countOf(blocks.get(0)) - firstEvent;
        int taken = 1;
        while (taken < blocks.size() && events + countOf(blocks.get(taken)) <= mostEvents) {
            events += countOf(blocks.get(taken++));
        }
        EventRange range =
                new EventRange(firstEvent, events > mostEvents ? firstEvent + mostEvents : EventRange.ALL.until());
        BackfillStep step = new BackfillStep(
                settings, host.timeline().routing(), host.deployed(), standing, blocks.subList(0, taken), range);
        Share share = new Share(from, entries.get(taken - 1).serial, range, Math.min(events, mostEvents));
        compute(step, step.parts().iterator(), share, 0);
    }

    private static int countOf(EventBlock block) {
        return new BlockReader(block, Dictionary.empty()).count();
    }

    /** @param mostBytes the rows of the largest part so far */
    private void compute(BackfillStep step, Iterator<BackfillStep.Part> parts, Share share, long mostBytes) {
        if (!parts.hasNext()) {
            if (mostBytes < limits.rows / 2 && 2 * share.events > mostEvents) {
                mostEvents = Math.min(MOST_EVENTS, 2 * mostEvents);
            }
            offer(step, share);
            return;
        }
        BackfillStep.Part part = parts.next();
        long limitBytes = share.events > 1 ? limits.rows : Long.MAX_VALUE;
        host.compute(
                step.run(part, partition, host.newAttempt(), limitBytes),
                chunks -> {
                    long bytes = BackfillRun.rowBytes(chunks);
                    if (bytes > limitBytes) {
                        halve(share);
                        goOn();
                    } else {
                        chunks.forEach(chunk -> step.add(part, chunk));
                        compute(step, parts, share, Math.max(mostBytes, bytes));
                    }
                },
                () -> {
                    halve(share); // The job may be too slow for so many.
                    askStanding();
                });
    }

    /** A new leader may be failing on events that are recorded, or that another version is now to compute. */
    private void askStanding() {
        host.offer(
                AdjustmentSlice.empty(new AdjustmentSlice.Basis(partition, 0, 0)),
                answer -> {
                    if (answer.equals(standing)) {
                        fail();
                    } else {
                        standing = answer;
                        goOn();
                    }
                },
                this::fail);
    }

    private void halve(Share tooLarge) {
        mostEvents = Math.max(1, tooLarge.events / 2);
    }

    private void offer(BackfillStep step, Share share) {
        AdjustmentSlice.Basis basis = new AdjustmentSlice.Basis(
                partition, share.from, share.through, share.range, standing.restatements(), step.builds());
        List<AdjustmentBlock> adjustments = step.finish();
        judge(
                step,
                step.mismatches().iterator(),
                finding -> offer(AdjustmentSlice.cut(basis, host.newAttempt(), adjustments, finding, limits.slice)
                        .iterator()));
    }

    /** Finds the first mismatch that counts against the candidate, if any does. The base bills them all. */
    private void judge(BackfillStep step, Iterator<Mismatch> left, Consumer<Bytes> finding) {
        if (!left.hasNext()) {
            finding.accept(Bytes.EMPTY);
            return;
        }
        Mismatch mismatch = left.next();
        if (mismatch.guard().tolerancePercent() == 0) {
            finding.accept(step.finding(mismatch, mismatch.alone()));
            return;
        }
        host.totals(
                mismatch.window(),
                mismatch.rows(),
                totals -> {
                    Comparison found = mismatch.onTopOf(totals);
                    if (found.forbidden() > 0) {
                        finding.accept(step.finding(mismatch, found));
                    } else {
                        judge(step, left, finding);
                    }
                },
                this::fail);
    }

    private void offer(Iterator<AdjustmentSlice> slices) {
        AdjustmentSlice slice = slices.next();
        host.offer(
                slice,
                answer -> {
                    standing = answer;
                    if (!slice.basis().follows(answer)) {
                        goOn();
                    } else if (slices.hasNext()) {
                        offer(slices);
                    } else {
                        fail();
                    }
                },
                this::fail);
    }

    private void goOn() {
        busy = false;
        hasFailed = false;
        host.recorded(standing.cursor().serial());
    }

    private void fail() {
        busy = false;
        hasFailed = true;
        resting = true;
    }
}

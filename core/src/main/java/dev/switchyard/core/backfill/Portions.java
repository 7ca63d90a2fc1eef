package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Dictionary;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.revision.BackfillStanding;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Reads one turn's entries, cuts them into {@link Portion}s and has those computed. It works a few ahead, so that reading,
 * computing and recording overlap, and gives them out in the log's order.
 */
final class Portions {
    private static final int AHEAD = 3;
    private static final int MOST_ENTRIES = 1024;

    private final Settings settings;
    private final int partition;
    private final Backfiller.Host host;
    private final Gathering gathering;
    private final Backfiller.Turn turn;
    private final BackfillStanding standing;
    private final NavigableMap<Long, Long> indexesBySerial;
    private final Runnable changed;
    private final ArrayDeque<Portion> queue = new ArrayDeque<>();

    /** Where the last portion ends. */
    private BackfillCursor taken;

    private boolean reading;
    /** Whether the last portion has left entries that it had no room for. */
    private boolean behind;

    private int computing;
    private boolean stopped;
    private boolean failed;
    private @Nullable Runnable whenIdle;

    /** @param standing as the turn begins */
    Portions(
            Settings settings,
            int partition,
            Backfiller.Host host,
            Gathering gathering,
            Backfiller.Turn turn,
            BackfillStanding standing,
            NavigableMap<Long, Long> indexesBySerial,
            Runnable changed) {
        this.settings = settings;
        this.partition = partition;
        this.host = host;
        this.gathering = gathering;
        this.turn = turn;
        this.standing = standing;
        this.indexesBySerial = indexesBySerial;
        this.changed = changed;
        taken = turn.place();
    }

    Backfiller.Turn turn() {
        return turn;
    }

    /** The next one, once it has ended. */
    @Nullable
    Portion ready() {
        Portion next = queue.peek();
        return next != null && next.hasEnded() ? next : null;
    }

    void remove() {
        queue.remove();
    }

    /** Whether all are given out, and the one after them could not be read. */
    boolean hasFailed() {
        return failed && queue.isEmpty();
    }

    /** Whether all are given out, and no more are to come for now. */
    boolean isExhausted() {
        return !reading && queue.isEmpty() && (stopped || !hasMore());
    }

    /** It begins no further portion. */
    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    void abandon(Runnable then) {
        stop();
        whenIdle = then;
        settle();
    }

    private void settle() {
        if (whenIdle == null) {
            changed.run();
        } else if (!reading && computing == 0) {
            whenIdle.run();
        }
    }

    private boolean hasMore() {
        Long next = indexesBySerial.higherKey(taken.serial());
        return next != null && taken.firstEventOf(next) < reach(next).until();
    }

    /** A held bucket goes no further than the others have. */
    private EventRange reach(long entry) {
        return turn.isHeld() ? standing.cursor().passedOf(entry) : EventRange.ALL;
    }

    /** Only while the host's timeline has all the log's epochs. */
    void takeMore(BackfillLimits limits) {
        if (stopped || reading || queue.size() >= AHEAD || !hasMore()) {
            return;
        }
        if (!behind && !turn.isHeld() && !gathering.isPortionDue(taken.serial())) {
            return;
        }
        NavigableMap<Long, Long> waiting = indexesBySerial.tailMap(taken.serial(), false);
        // After a failure it narrows down to the event on which the job fails, one portion at a time.
        stopped = turn.pace().hasFailed();
        boolean alone = stopped || taken.firstEventOf(waiting.firstKey()) > 0;
        List<Map.Entry<Long, Long>> entries = waiting.entrySet().stream()
                .takeWhile(each -> each.getKey().equals(waiting.firstKey())
                        || reach(each.getKey()).isOpen())
                .limit(alone ? 1 : MOST_ENTRIES)
                .map(Map.Entry::copyOf)
                .toList();
        reading = true;
        new Reading(entries, waiting.lastKey(), Premises.of(host, standing.heads()), limits).next();
    }

    /** The next portion, until it has a plan. */
    private final class Reading {
        private final List<Map.Entry<Long, Long>> entries;
        private final long lastSerial;
        private final Premises premises;
        private final BackfillLimits limits;
        private final int mostEvents = turn.pace().mostEvents();
        private final List<EventBlock> blocks = new ArrayList<>();
        private long bytes;
        private int events;

        Reading(List<Map.Entry<Long, Long>> entries, long lastSerial, Premises premises, BackfillLimits limits) {
            this.entries = entries;
            this.lastSerial = lastSerial;
            this.premises = premises;
            this.limits = limits;
        }

        void next() {
            if (blocks.size() == entries.size() || bytes >= limits.entries() || events >= mostEvents) {
                plan();
            } else {
                host.read(entries.get(blocks.size()).getValue(), this::add, this::fail);
            }
        }

        private void add(Bytes entry) {
            EventBlock block = ((PartitionEntry.Batch) PartitionEntry.decode(entry))
                    .backfill()
                    .events();
            long serial = entries.get(blocks.size()).getKey();
            int count = Math.min(reach(serial).until(), new BlockReader(block, Dictionary.empty()).count())
                    - (blocks.isEmpty() ? taken.firstEventOf(serial) : 0);
            if (!blocks.isEmpty() && events + count > mostEvents) {
                plan();
                return;
            }
            blocks.add(block.copy());
            bytes += block.bytes();
            events += count;
            next();
        }

        private void plan() {
            long from = entries.get(0).getKey();
            long through = entries.get(blocks.size() - 1).getKey();
            int first = taken.firstEventOf(from);
            EventRange range = new EventRange(
                    first,
                    events > mostEvents ? first + mostEvents : reach(from).until());
            Share share = new Share(from, through, range, Math.min(events, mostEvents));
            taken = range.isOpen()
                    ? new BackfillCursor(through, 0, 0)
                    : new BackfillCursor(taken.serial(), from, range.until());
            behind = taken.serial() < lastSerial;
            if (!turn.isHeld()) {
                gathering.tookPortion(share.events(), limits);
            }
            host.work(
                    () -> new BackfillPlan(
                            settings, premises, blocks, range, turn.track().computed()),
                    plan -> begin(new Portion(share, blocks.size(), plan), limits.forPlan(plan)),
                    this::fail);
        }

        private void fail() {
            reading = false;
            failed = true;
            stop();
            settle();
        }
    }

    private void begin(Portion portion, BackfillLimits limits) {
        reading = false;
        computing++;
        queue.add(portion);
        if (portion.entries() > 1 && portion.plan().blocks() > BackfillLimits.MOST_BLOCKS) {
            end(portion, Portion.Outcome.TOO_LARGE, OptionalInt.empty());
        } else if (portion.plan().awaitsRecompute()) {
            end(portion, Portion.Outcome.AWAITS_RECOMPUTE, OptionalInt.empty());
        } else {
            compute(portion, portion.plan().parts().iterator(), limits);
            host.wake();
        }
    }

    private void compute(Portion portion, Iterator<BackfillPlan.Part> parts, BackfillLimits limits) {
        if (whenIdle != null || !portion.plan().knowsLevelsOf(host.timeline().routing())) {
            end(portion, Portion.Outcome.OUTDATED, OptionalInt.empty());
            return;
        }
        if (!parts.hasNext()) {
            if (portion.isEasy(limits)) {
                turn.pace().grow(portion.share().events());
            }
            end(portion, Portion.Outcome.COMPUTED, OptionalInt.empty());
            return;
        }
        BackfillPlan.Part part = parts.next();
        long limitBytes = portion.share().events() > 1 ? limits.rows() : Long.MAX_VALUE;
        host.compute(
                portion.plan().run(part, partition, host.newAttempt(), limitBytes),
                chunks -> {
                    if (BackfillRun.rowBytes(chunks) > limitBytes) {
                        end(portion, Portion.Outcome.TOO_LARGE, OptionalInt.empty());
                    } else if (portion.add(part, chunks)) {
                        compute(portion, parts, limits);
                    } else {
                        end(portion, Portion.Outcome.OUTDATED, OptionalInt.empty());
                    }
                },
                bucket -> end(portion, Portion.Outcome.JOB_FAILED, bucket));
    }

    private void end(Portion portion, Portion.Outcome outcome, OptionalInt bucket) {
        portion.end(outcome, bucket);
        computing--;
        stopped |= outcome != Portion.Outcome.COMPUTED;
        settle();
    }
}

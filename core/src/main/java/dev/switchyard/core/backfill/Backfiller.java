package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.AdjustmentList;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.adjustment.BackfillTrack;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.revision.BackfillStanding;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one partition's backfilled events from its log to the ledger, oldest first and a step at a time, while its
 * replica leads. Any step may be lost or repeated: the ledger takes each event's adjustments once. Workers compute the events in
 * {@link Portion}s, a few at once, and a {@link BackfillStep} adds those up until {@link Gathering} says that it is due.
 *
 * <p>If a single event cannot be computed, its bucket is held back there, and the others go on. The held bucket is tried again
 * in steps of its own, until it has caught up.
 */
public final class Backfiller {
    /** Every step and every read of the cursors carries them. A job that fails for more holds up the whole log. */
    private static final int MOST_HELD = 64;

    /** Each call ends in exactly one of its two callbacks, later and on the thread that polls. */
    public interface Host {
        Timeline timeline();

        /** The versions that are not retired, as of no earlier than the timeline. */
        Set<String> deployed();

        /** The ids of the builds that control keeps, as of no earlier than {@link #deployed}. */
        Set<String> keptBuilds();

        /** Differs from every other, on any node. */
        long newAttempt();

        void read(long index, Consumer<Bytes> entry, Runnable failed);

        /**
         * It may stop, and give the chunks so far, once their {@link Commit#bytes} are over the run's limit.
         *
         * @param failed gets the bucket of the event on which the job failed, if that is known
         */
        void compute(BackfillRun run, Consumer<List<Commit>> chunks, Consumer<OptionalInt> failed);

        /** Runs a task that may take long, on any thread. */
        <T> void work(Supplier<T> task, Consumer<T> result, Runnable failed);

        /** Asks for a call of {@link Backfiller#poll}. */
        void wake();

        /** The window's adjusted totals so far, for the tenants and meters of those rows. */
        void totals(Window window, Bytes rows, Consumer<WindowSoFar> totals, Runnable failed);

        /** The answer is how the partition stands afterwards. */
        void offer(AdjustmentSlice slice, Consumer<BackfillStanding> answer, Runnable failed);

        /** A step is over, and the ledger has the adjustments up to this cursor. */
        void recorded(BackfillCursor cursor);
    }

    /** The buckets that a step is for, and where they stand. */
    record Turn(BackfillTrack track, BackfillCursor place, Pace pace) {
        boolean isHeld() {
            return track.kind() == BackfillTrack.Kind.ONLY;
        }
    }

    private final Settings settings;
    private final int partition;
    private final Supplier<BackfillLimits> limits;
    private final Gathering gathering = new Gathering();
    private final Host host;

    private final Pace usualPace = new Pace();
    private final Pace heldPace = new Pace();

    private BackfillStanding standing = BackfillStanding.START;
    /** Whether the ledger has said how it stands. It cannot tell from a step that an older release's restatement was missed. */
    private boolean informed;

    /** Its cursor was past the log's end, as during a restore. The heads that a restore then brings make it refuse no step. */
    private boolean informedEarly;

    private boolean busy;
    /** Those of the turn that is under way; null while it ends. */
    private @Nullable Portions portions;
    /** What it has gathered and not yet offered. */
    private @Nullable BackfillStep step;

    private long stepBegunMs;
    /** Whether a portion is being added to the step, or the step recorded. */
    private boolean stepping;
    /** Held buckets take turns, from this one on. */
    private int nextHeld;

    /** The held buckets in which this leader has seen the job fail. The others may only await a version that is behind. */
    private final Set<Integer> failedIn = new HashSet<>();

    public Backfiller(Settings settings, int partition, Supplier<BackfillLimits> limits, Host host) {
        this.settings = settings;
        this.partition = partition;
        this.limits = limits;
        this.host = host;
    }

    /** Whether backfills come so quickly that they gather. Their senders should then not wait for them to show. */
    public boolean isBulk() {
        return gathering.isBulk();
    }

    /**
     * Somebody waits for the entries through this one, so they gather no longer. Call {@link #poll} afterwards.
     *
     * @param urgent whether that is an invoice, which is refused if it waits long
     */
    public void await(long serial, boolean urgent) {
        if (serial > standing.cursor().serial()) {
            gathering.await(serial, urgent ? Gathering.URGENT_MS : Gathering.PATIENT_MS);
        }
    }

    /** Starts what is due. Call it after each entry, after {@link Host#recorded}, and a few times a second while it {@link #isBulk}. */
    public void poll(PartitionState state, long nowMs) {
        NavigableMap<Long, Long> unrecorded = state.unrecordedBackfills();
        gathering.advance(nowMs, unrecorded.isEmpty() ? 0 : unrecorded.lastKey());
        // A node's copy of the timeline can be behind the log of a partition that it has just taken over.
        if (!unrecorded.isEmpty() && host.timeline().timeS() >= state.timeS()) {
            if (!busy) {
                beginTurn(state, nowMs);
            }
            if (portions != null) {
                portions.takeMore(limits.get());
            }
        }
        advance();
    }

    private void beginTurn(PartitionState state, long nowMs) {
        BackfillCursor cursor = standing.cursor();
        NavigableMap<Long, Long> waiting = state.unrecordedBackfills().tailMap(cursor.serial(), false);
        if (!informed || (informedEarly && !waiting.isEmpty())) {
            inform(state.unrecordedBackfills().lastKey(), nowMs);
            return;
        }
        if (heldPace.isDue(nowMs, !waiting.isEmpty())) {
            catchUp(state.unrecordedBackfills(), nowMs);
        }
        if (!busy && !waiting.isEmpty() && usualPace.isDue(nowMs, false)) {
            start(new Turn(cursor.others(), cursor, usualPace), state.unrecordedBackfills(), nowMs);
        }
    }

    private void inform(long lastSerial, long nowMs) {
        if (usualPace.isDue(nowMs, false)) {
            Turn turn = new Turn(BackfillTrack.ALL, BackfillCursor.START, usualPace);
            busy = true;
            usualPace.begin(nowMs);
            host.offer(
                    AdjustmentSlice.askingHowItStands(partition),
                    answer -> {
                        standing = answer;
                        informed = true;
                        informedEarly = answer.cursor().serial() > lastSerial;
                        goOn(turn);
                    },
                    () -> fail(turn));
        }
    }

    /** Begins a turn for the next held bucket that the others have passed, if there is one. */
    private void catchUp(NavigableMap<Long, Long> unrecorded, long nowMs) {
        BackfillCursor cursor = standing.cursor();
        NavigableMap<Long, Long> passed = unrecorded.headMap(cursor.newest(), true);
        List<Integer> inTurn = cursor.held().keySet().stream()
                .sorted(Comparator.comparing(bucket -> bucket - nextHeld, Integer::compareUnsigned))
                .toList();
        for (int bucket : inTurn) {
            BackfillCursor place = cursor.of(bucket);
            Long next = passed.higherKey(place.serial());
            if (next != null && place.firstEventOf(next) < cursor.passedOf(next).until()) {
                nextHeld = bucket;
                start(new Turn(BackfillTrack.only(bucket), place, heldPace), passed, nowMs);
                return;
            }
        }
    }

    /** @param entries a view, which gains those that the log takes later */
    private void start(Turn turn, NavigableMap<Long, Long> entries, long nowMs) {
        busy = true;
        turn.pace.begin(nowMs);
        portions = new Portions(settings, partition, host, gathering, turn, standing, entries, this::changed);
    }

    private void changed() {
        advance();
        host.wake();
    }

    /** Adds the next portion to the step, records the step, or ends the turn, if any of that is due. */
    private void advance() {
        Portions source = portions;
        if (source == null || stepping) {
            return;
        }
        Portion next = source.ready();
        BackfillStep open = step;
        if (next != null
                && next.outcome() == Portion.Outcome.COMPUTED
                && (open == null || open.takes(next, limits.get()))) {
            gather(source, open, next);
        } else if (open != null) {
            if (next != null || isDue(open, source)) {
                record(source, open);
            }
        } else if (next != null) {
            endTurn(source, () -> uncomputed(source.turn(), next));
        } else if (source.hasFailed()) {
            failTurn(source);
        } else if (source.isExhausted()) {
            endTurn(source, () -> goOn(source.turn()));
        }
    }

    /** An epoch may begin a recompute, which mends only the backfills that are recorded by its end. */
    private boolean isDue(BackfillStep open, Portions source) {
        return source.turn().isHeld()
                || source.isStopped()
                || host.timeline().routing().newestNumber()
                        != open.premises().routing().newestNumber()
                || gathering.isStepDue(open.share(), stepBegunMs, source.isExhausted());
    }

    private void gather(Portions source, @Nullable BackfillStep open, Portion next) {
        source.remove();
        stepping = true;
        stepBegunMs = open == null ? gathering.nowMs() : stepBegunMs;
        host.work(
                () -> open == null ? new BackfillStep(settings, next) : open.with(next),
                more -> {
                    step = more;
                    stepping = false;
                    changed();
                },
                () -> failTurn(source));
    }

    private void record(Portions source, BackfillStep closed) {
        stepping = true;
        host.work(
                closed::undecided,
                undecided -> judge(source, closed, undecided.entrySet().iterator(), new HashMap<>()),
                () -> failTurn(source));
    }

    /** What it has gathered or computed is dropped. The next turn begins once no worker is busy with that. */
    private void endTurn(Portions source, Runnable then) {
        portions = null;
        step = null;
        stepping = false;
        source.abandon(then);
    }

    private void failTurn(Portions source) {
        endTurn(source, () -> fail(source.turn()));
    }

    private void uncomputed(Turn turn, Portion portion) {
        switch (portion.outcome()) {
            case TOO_LARGE -> {
                turn.pace.halve(portion.share().events());
                goOn(turn);
            }
            case AWAITS_RECOMPUTE -> hold(turn, portion.share(), bucketToHold(turn, portion.suspect()));
            case JOB_FAILED -> jobFailed(turn, portion);
            case COMPUTED, OUTDATED -> goOn(turn);
        }
    }

    private void jobFailed(Turn turn, Portion portion) {
        failedIn.retainAll(standing.cursor().held().keySet());
        if (turn.isHeld()) {
            failedIn.addAll(turn.track.buckets());
        }
        OptionalInt bucket = failedIn.size() < MOST_HELD ? bucketToHold(turn, portion.suspect()) : OptionalInt.empty();
        bucket.ifPresent(failedIn::add);
        hold(turn, portion.share(), bucket);
    }

    /** Empty if it is not known yet, or held already. */
    private OptionalInt bucketToHold(Turn turn, OptionalInt suspect) {
        return suspect.stream()
                .filter(bucket -> !turn.isHeld() && !standing.cursor().held().containsKey(bucket))
                .findAny();
    }

    /** It holds the bucket as soon as that is known, since each try takes long if the job hangs. */
    private void hold(Turn turn, Share share, OptionalInt bucket) {
        turn.pace.halve(share.events()); // The job may be too slow for so many.
        if (bucket.isEmpty()) {
            askStanding(turn);
            return;
        }
        AdjustmentSlice.Basis basis =
                basis(share, standing.heads(), BackfillTrack.hold(bucket.getAsInt()), Map.of(), 0);
        offer(
                AdjustmentSlice.cut(
                                basis,
                                host.newAttempt(),
                                List.of(),
                                Bytes.EMPTY,
                                limits.get().slice())
                        .iterator(),
                () -> goOn(turn),
                () -> fail(turn));
    }

    /** A new leader may be failing on events that are recorded, or that another version is now to compute. */
    private void askStanding(Turn turn) {
        host.offer(
                AdjustmentSlice.askingHowItStands(partition),
                answer -> {
                    if (answer.equals(standing)) {
                        fail(turn);
                    } else {
                        standing = answer;
                        goOn(turn);
                    }
                },
                () -> fail(turn));
    }

    private AdjustmentSlice.Basis basis(
            Share share, List<Head> heads, BackfillTrack track, Map<String, String> builds, long epoch) {
        return new AdjustmentSlice.Basis(
                partition,
                share.from(),
                share.through(),
                share.range(),
                Head.newestNumber(heads),
                builds,
                track,
                epoch);
    }

    /** Reads the totals that the step's guards need, and then offers it. */
    private void judge(
            Portions source,
            BackfillStep closed,
            Iterator<Map.Entry<Window, Bytes>> undecided,
            Map<Window, WindowSoFar> soFar) {
        if (undecided.hasNext()) {
            Map.Entry<Window, Bytes> next = undecided.next();
            host.totals(
                    next.getKey(),
                    next.getValue(),
                    totals -> {
                        soFar.put(next.getKey(), totals);
                        judge(source, closed, undecided, soFar);
                    },
                    () -> failTurn(source));
            return;
        }
        Turn turn = source.turn();
        OptionalInt waiting = closed.waitingBucket(soFar);
        if (waiting.isPresent()) {
            endTurn(source, () -> hold(turn, closed.share(), bucketToHold(turn, waiting)));
            return;
        }
        AdjustmentSlice.Basis basis = basis(
                closed.share(),
                closed.premises().heads(),
                turn.track,
                closed.builds(),
                closed.premises().epochOfLevels());
        BackfillStanding expected = new BackfillStanding(
                standing.cursor().after(basis), closed.premises().heads());
        long attempt = host.newAttempt();
        int sliceBytes = limits.get().slice();
        step = null;
        host.work(
                () -> {
                    AdjustmentList adjustments = closed.finish(soFar);
                    return AdjustmentSlice.cut(basis, attempt, adjustments, closed.finding(), sliceBytes);
                },
                slices -> offer(slices.iterator(), () -> stepped(source, expected), () -> failTurn(source)),
                () -> failTurn(source));
    }

    /** @param passed runs once the ledger wants another step than this one, whoever has moved it on */
    private void offer(Iterator<AdjustmentSlice> slices, Runnable passed, Runnable failed) {
        AdjustmentSlice slice = slices.next();
        host.offer(
                slice,
                answer -> {
                    standing = answer;
                    if (!answer.takes(slice.basis())) {
                        passed.run();
                    } else if (slices.hasNext()) {
                        offer(slices, passed, failed);
                    } else {
                        failed.run();
                    }
                },
                failed);
    }

    /** The ledger cannot see a gap. So the portions ahead are good only if it stands just where this step has ended. */
    private void stepped(Portions source, BackfillStanding expected) {
        if (!standing.equals(expected)) {
            endTurn(source, () -> goOn(source.turn()));
            return;
        }
        if (source.turn().isHeld() || !standing.cursor().held().isEmpty()) {
            source.stop(); // Held buckets and the others take turns.
        }
        stepping = false;
        source.turn().pace.end(false);
        announce();
        advance();
    }

    private void announce() {
        gathering.recorded(standing.cursor().serial());
        host.recorded(standing.cursor());
    }

    private void goOn(Turn turn) {
        busy = false;
        turn.pace.end(false);
        announce();
    }

    private void fail(Turn turn) {
        busy = false;
        turn.pace.end(true);
        nextHeld += turn.isHeld() ? 1 : 0;
    }
}

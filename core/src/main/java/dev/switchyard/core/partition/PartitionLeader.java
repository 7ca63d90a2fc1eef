package dev.switchyard.core.partition;

import dev.switchyard.core.Log;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.partition.PartitionEntry.Barrier;
import dev.switchyard.core.partition.PartitionEntry.Batch;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.ByteRate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a partition's log: judged events in large batches, with control's ticks and epochs between them. It judges
 * only after a barrier of its own is applied, and answers only once the batch is applied and valid.
 */
public final class PartitionLeader {
    private static final int FULL_BATCH_BYTES = 2 * 1024 * 1024;
    /** The log's limit for an entry. A run is taken to fit in three times its length. */
    private static final int MAX_BATCH_BYTES = 4 * 1024 * 1024;

    /** See {@link #hintsWhile}. */
    private static final int MAX_HINT_BYTES = 1024 * 1024;

    private static final int MAX_UNAPPLIED_BYTES = 6 * 1024 * 1024;

    /** A fast log may have more in flight: what it applies in this time. That is twice what gateways send ahead. */
    private static final long UNAPPLIED_MS = 200;

    private static final int MAX_UNAPPLIED_BATCHES = 64;
    private static final int SPARE_LISTS = 4;
    /** Entries. A large backfill gathers up to half as many. */
    private static final int MAX_UNRECORDED_BACKFILLS = 8 * 1024;

    /** With those that only a held bucket has yet to pass. Every bookmark lists them. */
    private static final int MAX_KEPT_BACKFILLS = 16 * 1024;

    /** No sender waits for what inboxes deliver, so few entries take it. */
    private static final long DELIVERIES_GATHER_MS = 100;

    private static final long ANSWER_WITHIN_MS = 3_000;
    private static final long START_OVER_AFTER_MS = 30_000;
    private static final long BARRIER_RETRY_MS = 100;

    private final LogReader applied;
    private final Supplier<Admission> admissions;
    private final NavigableSet<Long> unrecorded;
    private final Log log;
    private final Distance distance = new Distance();
    private final ArrayDeque<Draft> inFlight = new ArrayDeque<>();
    private long nonce;
    private long barrierDueMs = Long.MIN_VALUE;
    private boolean resigned;

    /** Null until the barrier is applied. */
    private @Nullable Admission admission;

    private long barrier = -1;
    private Draft draft = new Draft(0, new Fingerprints());
    private final ArrayDeque<Fingerprints> spareLists = new ArrayDeque<>();
    private long inFlightBytes;
    private long roomBytes = Long.MAX_VALUE;
    private long fullBatchBytes = FULL_BATCH_BYTES;
    private BooleanSupplier disksFull = () -> false;
    private BooleanSupplier hints = () -> true;
    private final ByteRate rate = new ByteRate();
    private final BatchTimer timer = new BatchTimer();
    private final BufferUse buffers = new BufferUse();

    /**
     * Whether the last ticks were only the first of those that the log lacks. If it has gone on from an old copy, the ledger
     * is past that time, and would pass over whatever was accepted at it.
     */
    private boolean catchingUp;

    private long timeS;
    private long epoch;
    private long trimS;
    private long recordedThrough;
    private long passedThrough;

    PartitionLeader(
            LogReader applied, Supplier<Admission> admissions, NavigableSet<Long> unrecorded, Log log, long nonce) {
        this.applied = applied;
        this.admissions = admissions;
        this.unrecorded = unrecorded;
        this.log = log;
        this.nonce = nonce;
    }

    /**
     * Judges a run of events. Call {@link #poll} afterwards. The reply comes exactly once.
     *
     * @return null, unless the run must wait for the disk
     */
    public @Nullable Deferred submit(Bytes run, long realTimeMs, long nowMs, Consumer<Verdicts> reply) {
        return judge(run, null, Intake.LIVE, null, realTimeMs, nowMs, reply);
    }

    /** While adjustments lag far, only the events that would be backfilled wait. */
    public @Nullable Deferred submit(Bytes run, Intake intake, long realTimeMs, long nowMs, Consumer<Verdicts> reply) {
        return submit(run, null, intake, realTimeMs, nowMs, reply);
    }

    /** @param prepared has read this run, or is null */
    public @Nullable Deferred submit(
            Bytes run,
            @Nullable PreparedRun prepared,
            Intake intake,
            long realTimeMs,
            long nowMs,
            Consumer<Verdicts> reply) {
        return judge(run, prepared, intake, null, realTimeMs, nowMs, reply);
    }

    /** As {@link #submit}, for a run whose search has ended. */
    public @Nullable Deferred resume(Deferred waited, long realTimeMs, long nowMs) {
        return judge(
                waited.run(), waited.prepared(), waited.intake(), waited.search(), realTimeMs, nowMs, waited.reply());
    }

    private @Nullable Deferred judge(
            Bytes run,
            @Nullable PreparedRun prepared,
            Intake intake,
            IdentityLookup.@Nullable Search finished,
            long realTimeMs,
            long nowMs,
            Consumer<Verdicts> reply) {
        Bytes events = run;
        long namedS = timeS;
        if (intake == Intake.ARCHIVED || intake.isFromInbox()) {
            Decoder in = new Decoder(run);
            namedS = in.getVarint();
            events = in.getRest();
        }
        if (admission == null || timeS == 0) {
            reply.accept(Verdicts.of(Outcome.NOT_LEADER));
        } else if (Math.max(run.length(), PackedRun.weight(events)) > EventFormat.MAX_RUN_BYTES) {
            reply.accept(Verdicts.of(Outcome.MALFORMED));
        } else if (intake.isFromInbox() && timeS > namedS) {
            reply.accept(new Verdicts(Outcome.JUDGED, timeS, new byte[0]));
        } else if (catchingUp || (intake == Intake.ARCHIVED && namedS != timeS) || isBackedUp(nowMs)) {
            reply.accept(Verdicts.of(Outcome.OVERLOADED));
        } else {
            if (admission.mostBytes() + 3L * PackedRun.weight(events) > MAX_BATCH_BYTES) {
                append(admission, null, nowMs);
            }
            buffers.note(run.array().length);
            try {
                Verdicts verdicts =
                        admission.judge(events, prepared, timeS, realTimeMs, intake, ifLate(intake), finished, draft);
                if (verdicts == null) {
                    PreparedRun scan =
                            prepared != null ? prepared : admission.scans().lend();
                    return new Deferred(admission.search(), run, scan, intake, reply);
                }
                if (prepared != null) {
                    admission.scans().takeBack(prepared);
                }
                // That the log has split is, like a verdict, true only once the batches before it are valid.
                if (intake == Intake.RESENDS_AT_TICK) {
                    draft.awaitAnyEntry(verdicts, nowMs, reply);
                } else if (intake == Intake.STORED) {
                    draft.awaitUntil(nowMs + DELIVERIES_GATHER_MS, verdicts, nowMs, reply);
                } else {
                    draft.await(verdicts, nowMs, reply);
                    timer.arrived(nowMs, !inFlight.isEmpty());
                }
            } catch (MalformedException e) {
                reply.accept(Verdicts.of(Outcome.MALFORMED));
            }
            if (admission.bytes() >= fullBatchBytes) {
                append(admission, null, nowMs);
            }
        }
        return null;
    }

    /** Appends refusals that it did not judge itself. Call {@link #poll} afterwards. The reply has no verdicts. */
    public void keep(RefusalRun run, long nowMs, Consumer<Verdicts> reply) {
        if (admission == null) {
            reply.accept(Verdicts.of(Outcome.NOT_LEADER));
        } else if (run.records().length() > EventFormat.MAX_RUN_BYTES) {
            reply.accept(Verdicts.of(Outcome.MALFORMED));
        } else if (isBackedUp(nowMs)) {
            reply.accept(Verdicts.of(Outcome.OVERLOADED));
        } else {
            if (admission.mostBytes() >= fullBatchBytes) {
                append(admission, null, nowMs);
            }
            admission.refusals.add(run);
            draft.await(Verdicts.of(Outcome.JUDGED), nowMs, reply);
            timer.arrived(nowMs, !inFlight.isEmpty());
        }
    }

    /** Whether its barrier is applied, so that its state has all that earlier leaders answered for. */
    public boolean isCurrent() {
        return admission != null;
    }

    /** Bounds the entries that wait to be applied, however fast the log is. They may pass it by a batch. */
    public void limitUnapplied(long bytes) {
        roomBytes = Math.max(FULL_BATCH_BYTES, bytes);
    }

    /**
     * Time in which this holds does not count toward {@code --remember}. A lack of memory must not be given: identities alone
     * cause it, so only their expiry ends it.
     */
    public PartitionLeader disksFullWhile(BooleanSupplier full) {
        disksFull = full;
        return this;
    }

    /**
     * While this holds, a batch's fingerprints travel beside it. That spares each follower 60 ns of hashing for an event, and costs
     * half as many bytes again. See journal/blocks-from-the-gateway.md.
     */
    public PartitionLeader hintsWhile(BooleanSupplier bytesAreCheap) {
        hints = bytesAreCheap;
        return this;
    }

    /** For a small heap. A batch may pass it by a run. */
    public PartitionLeader withBatchesUpTo(long bytes) {
        fullBatchBytes = Math.min(FULL_BATCH_BYTES, bytes);
        return this;
    }

    private boolean isBackedUp(long nowMs) {
        return inFlightBytes > Math.min(roomBytes, Math.max(MAX_UNAPPLIED_BYTES, rate.bytesIn(UNAPPLIED_MS, nowMs)))
                || inFlight.size() >= MAX_UNAPPLIED_BATCHES;
    }

    private Verdict ifLate(Intake intake) {
        if (intake == Intake.LIVE || intake == Intake.LATE_CHECK || intake.isFromInbox()) {
            return Verdict.TOO_LATE;
        }
        boolean hasRoom = unrecorded.size() < MAX_KEPT_BACKFILLS
                && unrecorded.tailSet(passedThrough, false).size() < MAX_UNRECORDED_BACKFILLS;
        return hasRoom && intake != Intake.BACKFILL_LATER ? Verdict.ADJUSTED : Verdict.UNKNOWN;
    }

    /**
     * Appends what is due. Call it after anything that changes the timeline or the log, and when the returned time comes.
     *
     * @return the monotonic time by which to call again
     */
    public long poll(Timeline timeline, Cadence cadence, long nowMs) {
        expire(nowMs);
        if (admission == null) {
            if (!resigned && nowMs >= barrierDueMs) {
                appendBarrier(nowMs);
            }
            return nowMs + BARRIER_RETRY_MS;
        }
        // Only full batches queue up. Ticks and small batches wait for the last of their kind and grow meanwhile,
        // so a log that is slow is given fewer entries, not more.
        boolean ticks = timeline.timeS() > timeS && applied.timeS() == timeS;
        long freeMs = distance.nextBatchMs(inFlight, nowMs);
        boolean events = draft.isAwaited() && nowMs >= freeMs;
        long dueMs = ticks || events ? timer.dueMs(cadence) : Long.MAX_VALUE;
        if (draft.isAwaited() && !events) {
            dueMs = Math.min(dueMs, freeMs);
        }
        dueMs = Math.min(dueMs, Math.max(draft.wantedByMs(), freeMs));
        if (nowMs >= dueMs) {
            if (events) {
                timer.waited(cadence, nowMs);
            }
            append(admission, ticks ? timeline.after(timeS, epoch) : null, nowMs);
            catchingUp = ticks ? timeline.timeS() > timeS : catchingUp;
            dueMs = Long.MAX_VALUE;
        }
        return Math.min(dueMs, nowMs + ANSWER_WITHIN_MS / 4);
    }

    long parkingTableBytes() {
        return admission == null ? 0 : admission.parkingTableBytes();
    }

    /** The tenant has made too many rows, so its events get unknown until the ledger has those. */
    public void holdBack(String tenant) {
        if (admission != null) {
            admission.held.hold(tenant, timeS);
        }
    }

    /** The ledger has every owner's commits through this tick. */
    public void ownersCommitted(long tickS) {
        if (admission != null) {
            admission.held.release(tickS, timeS);
        }
    }

    /** Lets every replica drop the log before this time. The next batch carries it. */
    public void allowTrimBefore(long logTimeS) {
        trimS = Math.max(trimS, logTimeS);
    }

    /** Tells every replica that the ledger has the backfills up to this cursor. The next batch carries it. */
    public void recordedBackfills(BackfillCursor cursor) {
        recordedThrough = Math.max(recordedThrough, cursor.wholeThrough());
        passedThrough = Math.max(passedThrough, cursor.serial());
    }

    private void append(Admission judged, @Nullable Advance advance, long nowMs) {
        Draft full = draft;
        draft = new Draft(full.number + 1, spareLists.isEmpty() ? new Fingerprints() : spareLists.pop());
        full.bytes = judged.bytes();
        full.appendedAtMs = nowMs;
        timer.appended(nowMs);
        inFlight.add(full);
        inFlightBytes += full.bytes;
        if (advance != null) {
            timeS = advance.lastS();
            epoch = advance.lastEpoch();
        }
        long news = unrecorded.isEmpty() ? 0 : recordedThrough;
        Bytes entry = judged.takeBatch(
                barrier, full.number, trimS, news, advance, advance != null && disksFull.getAsBoolean());
        buffers.note(full.bytes);
        if (advance != null && buffers.shouldShrink()) {
            judged.shrink();
            spareLists.clear();
            draft = new Draft(draft.number, new Fingerprints());
        }
        log.append(
                entry, hints.getAsBoolean() ? full.fingerprints.toBytes(MAX_HINT_BYTES) : Bytes.EMPTY, doubtOf(nonce));
    }

    private void appendBarrier(long nowMs) {
        barrierDueMs = nowMs + START_OVER_AFTER_MS;
        long sent = ++nonce;
        log.append(new Barrier(sent).encode(), () -> {
            if (sent == nonce && admission == null) {
                barrierDueMs = nowMs + BARRIER_RETRY_MS;
            }
        });
    }

    private Runnable doubtOf(long barrierNonce) {
        return () -> {
            if (barrierNonce == nonce && admission != null) {
                startOver();
            }
        };
    }

    /** A slow batch is still in order, so only its replies give up at first. */
    private void expire(long nowMs) {
        inFlight.forEach(sent -> sent.doubtBefore(nowMs - ANSWER_WITHIN_MS));
        draft.doubtBefore(nowMs - ANSWER_WITHIN_MS);
        if (!inFlight.isEmpty() && nowMs - inFlight.element().appendedAtMs > START_OVER_AFTER_MS) {
            startOver();
        }
    }

    /** What the leader already computed for a valid batch, if it is its own. */
    @Nullable
    Fingerprints fingerprintsOf(Batch batch) {
        return batch.barrier() == barrier ? inFlight.element().fingerprints : null;
    }

    void applied(long index, PartitionEntry entry, boolean valid) {
        if (entry instanceof Barrier written) {
            if (admission != null) {
                startOver();
            } else if (written.nonce() == nonce) {
                barrier = index;
                timeS = applied.timeS();
                epoch = applied.routing().newestNumber();
                admission = admissions.get();
                applied.routing().epochs().forEach(admission::follow);
            }
        } else if (entry instanceof Batch batch && batch.barrier() == barrier && admission != null) {
            if (valid) {
                Draft done = inFlight.remove();
                inFlightBytes -= done.bytes;
                rate.add(done.bytes, done.appendedAtMs);
                recycle(done.fingerprints);
                distance.committed(done);
                done.confirm();
            } else {
                startOver();
            }
        }
    }

    private void recycle(Fingerprints list) {
        if (spareLists.size() < SPARE_LISTS) {
            list.clear();
            spareLists.push(list);
        }
    }

    void resign() {
        resigned = true;
        startOver();
    }

    private void startOver() {
        admission = null;
        barrier = -1;
        barrierDueMs = Long.MIN_VALUE;
        nonce++; // A late copy of the old barrier must not pass for the next one.
        inFlight.add(draft);
        draft = new Draft(0, new Fingerprints());
        inFlightBytes = 0;
        while (!inFlight.isEmpty()) {
            inFlight.remove().doubtBefore(Long.MAX_VALUE);
        }
    }
}

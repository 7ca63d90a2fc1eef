package dev.switchyard.core.partition;

import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.LongNames;
import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.core.partition.IdentityLookup.Search;
import dev.switchyard.core.refusal.BatchRefusals;
import dev.switchyard.core.rows.RowFloods;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Window;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges events, for every way in: invalid, then duplicate, then early or late. It gathers the accepted ones into the
 * next batch, and lives for one barrier.
 */
final class Admission {
    private static final String TOO_MANY_NAMES = "this tenant is past " + LongNames.LIMIT + "; send it again later";
    private static final String TOO_MANY_ROWS = "this tenant is past " + RowFloods.LIMIT + "; send it again later";

    private static final String NO_ROOM = "the cluster has no room for new events; send it again later";

    private static final String CLOSED =
            "this cluster is closed for a planned move, or awaits its restore; keep the event, and send it to the new one once that is restored";

    private final Settings settings;
    private final int partition;
    private Partitioner partitioner;
    private final IdentityKey key;
    private final IdentityLookup identities;
    private final WideLookup lookup;
    private final EarlierKeys earlierKeys;
    private final LongNames longNames;
    final HeldTenants held;
    final BatchRefusals refusals = new BatchRefusals();
    private final Renewals renewals = new Renewals();
    private final BlockWriter block;
    private final Map<Long, BlockWriter> parked = new TreeMap<>();
    private final ParkingRoom room;
    private final ParkingShares parking;
    private final BackfillWriter backfill;
    private TickIdentities ofTick = new TickIdentities();
    private int parkedBytes;
    private long latestNanos;
    private boolean closed;
    private boolean renews;
    private int clusterVersion = ClusterVersion.NEWEST;

    /** For the runs that come unprepared. */
    private OwnScans own;

    // The run being judged.
    private ScannedRun run;
    private Fingerprints fingerprints;
    private boolean[] valid = new boolean[256];
    private int[] kept = new int[256];
    private boolean[] inTime = new boolean[256];
    private boolean[] remembered = new boolean[256];
    private @Nullable Search search;
    private boolean anyHeldBack;
    private boolean archived;
    private boolean due;

    Admission(
            Settings settings,
            int logs,
            int partition,
            IdentityKey key,
            IdentityLookup identities,
            ParkingRoom room,
            EarlierKeys earlierKeys) {
        this.earlierKeys = earlierKeys;
        this.settings = settings;
        this.partition = partition;
        this.key = key;
        this.identities = identities;
        partitioner = settings.partitioner().withLogs(logs);
        lookup = new WideLookup(partition, identities);
        this.room = room;
        parking = new ParkingShares(settings, room);
        held = new HeldTenants(settings);
        longNames = new LongNames(key);
        block = new BlockWriter(key, longNames);
        own = new OwnScans(key);
        run = own.current().scanned;
        fingerprints = own.current().fingerprints;
        backfill = new BackfillWriter(key);
        identities.dropClaims(); // The barrier has voided every batch that an earlier leader left unapplied.
    }

    /**
     * A malformed run throws, and adds no event. Nor does one that must wait for the disk: the result is then null, and
     * {@link #search} says what for.
     *
     * @param realTimeMs a guess that only chooses between "too early" and "unknown"
     * @param ifLate the verdict of an event that is too late and has never counted; {@code ADJUSTED} backfills it
     * @param finished the search that this run has waited for, if any
     */
    @Nullable
    Verdicts judge(
            Bytes events,
            @Nullable PreparedRun prepared,
            long logTimeS,
            long realTimeMs,
            Intake intake,
            Verdict ifLate,
            @Nullable Search finished,
            Draft draft) {
        List<KeySeeds> keys = read(events, prepared);

        if (fingerprints.size() > valid.length) {
            valid = new boolean[2 * fingerprints.size()];
            kept = new int[valid.length];
            inTime = new boolean[valid.length];
            remembered = new boolean[valid.length];
        }
        search = lookup.find(run, fingerprints, keys, partitioner, remembered, finished);
        if (search != null) {
            return null;
        }

        EarlierKeys.fold(run.count(), fingerprints.size(), remembered, inTime);
        renewals.beginRun(intake.lacksRoom());
        if (intake.lacksRoom() && IntStream.range(0, run.count()).noneMatch(i -> remembered[i])) {
            return Verdicts.of(Verdicts.Outcome.NO_ROOM);
        }
        // Log time stands still until an archive's events are in, so no limit that only time lifts may hold them back.
        archived = intake == Intake.ARCHIVED;
        if (archived) {
            longNames.advance(0);
        }
        longNames.advance(logTimeS);
        due = intake == Intake.DUE;
        longNames.waive(due);
        anyHeldBack = false;
        block.number(run);
        if (!findValid()) {
            return Verdicts.split(partitioner, logTimeS);
        }
        if (closed && !intake.isOfLateList()) {
            // The last backup may be taken already, so only the next cluster can renew an identity.
            return judgeOnlyResends(
                    logTimeS, CLOSED, event -> !needsRenewal(event, logTimeS) || heldThroughS(event) == Long.MIN_VALUE);
        }
        if (intake.lacksRoom()) {
            // Identities go on expiring meanwhile, so a resend that had to wait with the new events could count again.
            Verdicts verdicts = judgeOnlyResends(logTimeS, NO_ROOM, event -> true);
            Arrays.fill(inTime, false);
            acceptNew(verdicts.codes(), logTimeS, draft);
            return verdicts;
        }
        long unopened = EventFormat.nanos(settings.nextBoundaryS(logTimeS), 0);
        parking.beginRun(archived, due);
        byte[] codes = judgeTimes(logTimeS, realTimeMs, unopened, intake);
        if (ifLate != Verdict.TOO_LATE) {
            rejudgeLate(codes, ifLate);
        }
        if (archived) {
            ofTick.claim(fingerprints, run, inTime, remembered);
        } else {
            identities.claim(fingerprints, inTime, remembered);
        }
        acceptNew(codes, logTimeS, draft);
        keepAccepted(codes, unopened);
        Map<Integer, String> details = anyHeldBack ? explainHeldBack(codes) : parking.turnedAway();
        if (!intake.isOfLateList() && !intake.isFromInbox()) {
            Map<Integer, String> unlisted =
                    refusals.addUntimely(codes, run::reread, logTimeS, room.lateListIsFullFor());
            if (!unlisted.isEmpty()) {
                unlisted.putAll(details);
                details = unlisted;
            }
        }
        return new Verdicts(Verdicts.Outcome.JUDGED, logTimeS, codes, details);
    }

    /** Returns the earlier keys under which it has fingerprinted the run too. */
    private List<KeySeeds> read(Bytes events, @Nullable PreparedRun prepared) {
        if (prepared == null) {
            own.current().read(events);
        }
        PreparedRun read = Objects.requireNonNullElse(prepared, own.current());
        run = read.scanned;
        fingerprints = read.fingerprints;
        fingerprints.truncate(run.count()); // One that has waited for the disk has been here before.
        return earlierKeys.fingerprint(run, lookup.earlierKeys(), fingerprints);
    }

    /** With what earlier leaders have logged at the present tick. */
    Admission after(TickIdentities logged) {
        ofTick = logged.copy();
        return this;
    }

    /** Takes the newest epoch of the log, which holds for all events after it. */
    void follow(Epoch epoch) {
        partitioner = epoch.partitioner(settings);
        closed = epoch.closed();
        renews = epoch.clusterVersion() >= ClusterVersion.SECOND;
        clusterVersion = epoch.clusterVersion();
        block.at(clusterVersion);
    }

    /** Senders keep an event that is unknown. One that was refused as too late would go on a list that no backup holds. */
    private Verdicts judgeOnlyResends(long logTimeS, String why, IntPredicate answerable) {
        byte[] codes = new byte[run.count()];
        Map<Integer, String> details = new HashMap<>();
        for (int i = 0; i < codes.length; i++) {
            Verdict verdict = !valid[i]
                    ? Verdict.INVALID
                    : remembered[i] && answerable.test(i) ? Verdict.DUPLICATE : Verdict.UNKNOWN;
            codes[i] = verdict.code();
            if (verdict == Verdict.UNKNOWN) {
                details.put(i, why);
            }
        }
        return new Verdicts(Verdicts.Outcome.JUDGED, logTimeS, codes, details);
    }

    /** The run's details, with those of events that wait for their names. */
    private Map<Integer, String> explainHeldBack(byte[] codes) {
        Map<Integer, String> details = new HashMap<>(parking.turnedAway());
        int last = -1;
        for (int i = 0; i < codes.length; i++) {
            if (codes[i] == Verdict.UNKNOWN.code() && run.isHeldBack(i)) {
                details.put(i, TOO_MANY_NAMES);
                last = i;
            } else if (codes[i] == Verdict.UNKNOWN.code() && held.holds(run, i)) {
                details.put(i, TOO_MANY_ROWS);
                last = i;
            }
        }
        if (last >= 0) {
            room.onTooManyNames().accept(run.tenant(last));
        }
        return details;
    }

    private boolean isHeldBack(int event) {
        return run.isHeldBack(event) || (!archived && !due && held.holds(run, event));
    }

    OwnScans scans() {
        return own;
    }

    /** What the last run waits for. */
    Search search() {
        return Objects.requireNonNull(search);
    }

    /** Returns false if some event has gone to another log with a split, or was sorted by other widths. */
    private boolean findValid() {
        for (int i = 0; i < run.count(); i++) {
            int bucket = run.bucket(i);
            // In any other log it would miss its original and count twice.
            int log = bucket == ScannedRun.INVALID ? -1 : run.log(i, partitioner);
            valid[i] = log == partition;
            if (log >= 0 && log != partition && (log - partition) % settings.ledgerShards() == 0) {
                return false;
            }
        }
        return true;
    }

    /** The verdicts as they would be if no event were a duplicate. */
    private byte[] judgeTimes(long logTimeS, long realTimeMs, long unopenedNanos, Intake intake) {
        long earliest = EventFormat.nanos(logTimeS - settings.latenessS(), 0);
        long latest = EventFormat.nanos(logTimeS + settings.maxFutureS(), 0);
        long latestByRealTime =
                EventFormat.nanos(realTimeMs / 1000 + settings.maxFutureS(), (int) (realTimeMs % 1000) * 1_000_000);
        long forgottenS = identities.forgottenThroughS();
        boolean listed = intake.isOfLateList() && clusterVersion >= ClusterVersion.THIRD;
        byte[] codes = new byte[run.count()];
        for (int i = 0; i < codes.length; i++) {
            long time = run.timesNanos()[i];
            Verdict verdict;
            if (!valid[i]) {
                verdict = Verdict.INVALID;
            } else if (lookup.isUnanswered(i)) {
                verdict = Verdict.UNKNOWN;
            } else if (time < earliest) {
                verdict = Verdict.TOO_LATE;
            } else if (time > latest) {
                verdict = time > latestByRealTime ? Verdict.TOO_EARLY : Verdict.UNKNOWN;
            } else if (isHeldBack(i)) {
                verdict = Verdict.UNKNOWN;
                anyHeldBack = true;
            } else if (time >= unopenedNanos && !parking.tryTake(run, i)) {
                verdict = Verdict.UNKNOWN;
            } else {
                verdict = Verdict.ACCEPTED;
            }
            boolean doubtful = verdict == Verdict.TOO_LATE
                    && Math.floorDiv(time, EventFormat.NANOS_PER_SECOND)
                            <= (listed
                                    ? doubtfulIfListedThroughS(i)
                                    : Math.max(forgottenS, lookup.formerlyForgottenThroughS(i)));
            codes[i] = doubtful ? judgeForgotten(i) : verdict.code();
            inTime[i] = verdict == Verdict.ACCEPTED;
        }
        return codes;
    }

    private long doubtfulIfListedThroughS(int event) {
        long latenessS = settings.latenessS();
        return Math.max(
                Vouchers.neededForListedThroughS(
                        identities.forgottenThroughS(), identities.rememberedSinceS(), latenessS),
                Vouchers.neededForListedThroughS(
                        lookup.formerlyForgottenThroughS(event), formerlyRememberedSinceS(event), latenessS));
    }

    private long formerlyRememberedSinceS(int event) {
        return Math.min(lookup.formerlyRememberedSinceS(), partitioner.widths().sinceS(run.bucket(event)) + 1);
    }

    private byte judgeForgotten(int event) {
        return room.vouchers()
                .judge(fingerprints, event, run.timesNanos()[event], identities, formerlyRememberedSinceS(event));
    }

    /** One that may have counted has another code, and stays refused. So does one whose time is unset. */
    private void rejudgeLate(byte[] codes, Verdict verdict) {
        for (int i = 0; i < codes.length; i++) {
            boolean late = codes[i] == Verdict.TOO_LATE.code() || (archived && codes[i] == Verdict.MAY_HAVE_COUNTED);
            long time = run.timesNanos()[i];
            // An archive may hold a backfill of 1970 that an earlier release has billed.
            if (late && !(archived ? EventFormat.isClamped(time) : EventFormat.isUnset(time))) {
                boolean heldBack = isHeldBack(i);
                anyHeldBack |= heldBack;
                codes[i] = heldBack ? Verdict.UNKNOWN.code() : verdict.code();
                inTime[i] = !heldBack && verdict == Verdict.ADJUSTED;
            }
        }
    }

    private void acceptNew(byte[] codes, long logTimeS, Draft draft) {
        for (int i = 0; i < codes.length; i++) {
            if (remembered[i] && valid[i]) {
                codes[i] = Verdict.DUPLICATE.code();
                renewIfLater(i, logTimeS);
            } else if (inTime[i]) {
                latestNanos = Math.max(latestNanos, run.timesNanos()[i]);
                draft.fingerprints.add(fingerprints.high(i), fingerprints.low(i));
            }
        }
        renewals.claim(identities, draft);
    }

    /** A renewal covers every time up to the present, so that further resends seldom need another. */
    private void renewIfLater(int duplicate, long logTimeS) {
        if (needsRenewal(duplicate, logTimeS)
                && renewals.tryAdd(fingerprints.high(duplicate), fingerprints.low(duplicate))) {
            latestNanos = Math.max(latestNanos, Math.max(run.timesNanos()[duplicate], EventFormat.nanos(logTimeS, 0)));
        }
    }

    private boolean needsRenewal(int duplicate, long logTimeS) {
        long timeS = Math.floorDiv(run.timesNanos()[duplicate], EventFormat.NANOS_PER_SECOND);
        return renews && !archived && timeS <= logTimeS + settings.maxFutureS() && heldThroughS(duplicate) < timeS;
    }

    /** As {@link IdentityLookup#heldThroughS}, under any key. */
    private long heldThroughS(int duplicate) {
        long heldS = Long.MIN_VALUE;
        for (int underKey = duplicate; underKey < fingerprints.size(); underKey += run.count()) {
            heldS = Math.max(heldS, identities.heldThroughS(fingerprints, underKey));
        }
        return heldS;
    }

    /** Puts each event that counts in its block. Those whose window has not opened are parked. */
    private void keepAccepted(byte[] codes, long unopenedNanos) {
        long[] timesNanos = run.timesNanos();
        int count = 0;
        for (int i = 0; i < codes.length; i++) {
            boolean early = timesNanos[i] >= unopenedNanos;
            if (codes[i] == Verdict.ACCEPTED.code() && !early) {
                kept[count++] = i;
            } else if (codes[i] == Verdict.ACCEPTED.code()) {
                park(i);
            } else if (codes[i] == Verdict.ADJUSTED.code()) {
                backfill.add(run, i);
            } else if (inTime[i] && early) {
                parking.giveBack(run, i);
            }
        }
        block.add(run, kept, count);
    }

    private void park(int index) {
        long opensAtS =
                Window.containing(settings.smallestS(), run.timeS(index)).startS();
        BlockWriter waiting = parked.computeIfAbsent(opensAtS, startS -> new BlockWriter(key));
        waiting.addChecked(run, index);
        parkedBytes += run.rowBytes(index);
    }

    /** Lets go of the buffers, and of the last run. Call it just after {@link #takeBatch}. */
    void shrink() {
        block.shrink();
        refusals.shrink();
        own = new OwnScans(key);
        run = own.current().scanned;
        fingerprints = own.current().fingerprints;

        valid = new boolean[0];
        kept = new int[0];
        inTime = new boolean[0];
        remembered = new boolean[0];
        search = null;
    }

    /** How large the next batch is so far. */
    int bytes() {
        return block.bytes() + otherBytes();
    }

    private int otherBytes() {
        return parkedBytes + backfill.weightBytes() + refusals.bytes() + renewals.bytes();
    }

    /** How large it can turn out, once its columns are packed. */
    int mostBytes() {
        return block.mostBytes() + otherBytes();
    }

    long parkingTableBytes() {
        return parking.tableBytes();
    }

    /** Ends the batch. */
    Bytes takeBatch(
            long barrier, long number, long trimS, long recordedThrough, @Nullable Advance advance, boolean disksFull) {
        List<Parked> waiting = parked.entrySet().stream()
                .map(run -> new Parked(
                        run.getKey(), run.getValue().at(clusterVersion).take(true)))
                .toList();
        // A reader that starts from the checkpoint after this batch knows no names.
        boolean checkpoint = advance != null && settings.flushesBetween(advance.afterS(), advance.lastS());
        if (checkpoint) {
            own.writeOff();
        }
        long latestS = latestNanos / EventFormat.NANOS_PER_SECOND + 1;
        if (advance != null) {
            parking.release(advance.lastS());
            ofTick.clear();
            advance.epochs().forEach(this::follow);
        }
        parked.clear();
        parkedBytes = 0;
        latestNanos = 0;
        return new PartitionEntry.Batch(
                        barrier,
                        number,
                        latestS,
                        trimS,
                        advance,
                        waiting,
                        block.take(checkpoint
                                || block.dictionaryBytes()
                                        > room.dictionaryBytes().getAsLong()),
                        backfill.take(recordedThrough, clusterVersion),
                        refusals.take(),
                        renewals.take(),
                        disksFull && renews)
                .encode();
    }
}

package dev.switchyard.core.partition;

import static dev.switchyard.core.RandomEvents.KEY;
import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.Log;
import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.core.refusal.ListEnds;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One leader and one follower over a log that never fails. */
class AdmissionTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 1);

    /** Forgets nothing. */
    static class Remembered implements IdentityStore {
        final Set<String> all = new HashSet<>();
        long forgottenS = Long.MIN_VALUE;
        private final Set<String> claims = new HashSet<>();

        private static List<String> stored(Fingerprints identities) {
            return IntStream.range(0, identities.size())
                    .mapToObj(i -> identities.high(i) + "/" + (int) identities.low(i))
                    .toList();
        }

        @Override
        public boolean covers(long index) {
            return false;
        }

        @Override
        public void add(Fingerprints identities, long earliestS, long latestS) {
            all.addAll(stored(identities));
        }

        @Override
        public @Nullable Search find(Fingerprints identities, boolean[] found, @Nullable Search finished) {
            List<String> listed = stored(identities);
            for (int i = 0; i < listed.size(); i++) {
                found[i] = all.contains(listed.get(i));
            }
            return null;
        }

        @Override
        public void claim(Fingerprints identities, boolean[] wanted, boolean[] found) {
            List<String> listed = stored(identities);
            for (int i = 0; i < listed.size(); i++) {
                String identity = listed.get(i);
                found[i] = found[i] || (wanted[i] ? !claims.add(identity) : claims.contains(identity));
            }
        }

        @Override
        public long forgottenThroughS() {
            return forgottenS;
        }

        @Override
        public void dropClaims() {
            claims.clear();
        }

        @Override
        public void closeGeneration(long index, long keepThrough, long logTimeS) {}

        @Override
        public void forget(long served, long logTimeS) {}

        @Override
        public void olderReleaseStoppedBy(long logTimeS) {}
    }

    private static final class Unapplied implements Log {
        final ArrayDeque<Bytes> entries = new ArrayDeque<>();
        final ArrayDeque<Bytes> hints = new ArrayDeque<>();

        @Override
        public void append(Bytes entry, Runnable onDoubt) {
            append(entry, Bytes.EMPTY, onDoubt);
        }

        @Override
        public void append(Bytes entry, Bytes hint, Runnable onDoubt) {
            entries.add(entry);
            hints.add(hint);
        }
    }

    private final RandomEvents events = new RandomEvents(1);
    private final Remembered atLeader = new Remembered();
    private final Remembered atFollower = new Remembered();
    private final PartitionState state = new PartitionState(SETTINGS, KEY, atLeader, Checkpoint.START);
    private final PartitionState follower = new PartitionState(SETTINGS, KEY, atFollower, Checkpoint.START);

    /** It has another key, so it gets the right fingerprints only from hints. */
    private final Remembered atHinted = new Remembered();

    private final PartitionState hinted =
            new PartitionState(SETTINGS, new IdentityKey(0, 0), atHinted, Checkpoint.START);
    private final Unapplied unapplied = new Unapplied();
    private PartitionLeader leader = state.lead(0, unapplied, 0);
    private final Timeline timeline = Timeline.EMPTY
            .withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS)
            .withTick(NOW_S);

    private Bytes lastApplied = Bytes.EMPTY;

    @BeforeEach
    void passTheBarrier() {
        settle();
    }

    @Test
    void leaderAndFollowerRememberExactlyTheAcceptedEvents() {
        int accepted = 0;
        for (int run = 0; run < 40; run++) {
            List<Sample> sent = events.next(run * 20, 50, 1200);
            Verdicts first = judge(RandomEvents.encode(sent));
            Verdicts second = judge(RandomEvents.encode(sent));
            for (int i = 0; i < sent.size(); i++) {
                Verdict right = verdictAt(sent.get(i).timeNanos());
                assertThat(first.get(i)).isEqualTo(right);
                assertThat(second.get(i)).isEqualTo(right == Verdict.ACCEPTED ? Verdict.DUPLICATE : right);
                accepted += right == Verdict.ACCEPTED ? 1 : 0;
            }
        }
        assertThat(atFollower.all.size()).isEqualTo(accepted);
        assertThat(atFollower.all.equals(atLeader.all)).isTrue();
        assertThat(atHinted.all.equals(atLeader.all)).isTrue();
    }

    @Test
    void whereBytesAreDearNoFingerprintsTravelAndFollowersRememberTheSame() {
        leader.hintsWhile(() -> false);
        judge(RandomEvents.encode(events.next(200, 50, 200)));
        assertThat(atFollower.all).hasSize(200).isEqualTo(atLeader.all);
        assertThat(atHinted.all).hasSize(200).doesNotContainAnyElementsOf(atLeader.all);
    }

    @Test
    void aDamagedRunIsJudgedOrMalformedAndNeverHarmsTheLog() {
        Random random = new Random(1);
        Map<Outcome, Integer> outcomes = new TreeMap<>();
        int accepted = 0;
        for (int run = 0; run < 10_000; run++) {
            byte[] bytes = RandomEvents.encode(events.next(3, 50, 600)).copy();
            for (int damage = random.nextInt(4); damage > 0; damage--) {
                bytes[random.nextInt(bytes.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-2, 2));
            }
            Bytes damaged = new Bytes(bytes, 0, random.nextInt(5) == 0 ? random.nextInt(bytes.length) : bytes.length);
            Verdicts verdicts = judge(damaged);
            // The lists of refused events read the names of whatever was judged.
            EventReader event = new EventReader(damaged);
            for (int index = 0; index < verdicts.codes().length && event.next(); index++) {
                assertThat(event.isValid() || verdicts.get(index) == Verdict.INVALID)
                        .isTrue();
            }
            outcomes.merge(verdicts.outcome(), 1, Integer::sum);
            for (byte code : verdicts.codes()) {
                accepted += code == Verdict.ACCEPTED.code() ? 1 : 0;
            }
        }
        assertThat(outcomes).containsOnlyKeys(Outcome.JUDGED, Outcome.MALFORMED);
        assertThat(atFollower.all.size()).isEqualTo(accepted);
        assertThat(atFollower.all.equals(atLeader.all)).isTrue();
    }

    @Test
    void bothEndsOfTheTimeInWhichAnEventIsTakenAreIncluded() {
        long earliest = EventFormat.nanos(NOW_S - 900, 0);
        long latest = EventFormat.nanos(NOW_S + 300, 0);
        Verdicts verdicts = judge(at(earliest - 1, earliest, latest, latest + 1, Long.MIN_VALUE, Long.MAX_VALUE));
        assertThat(IntStream.range(0, 6).mapToObj(verdicts::get))
                .containsExactly(
                        Verdict.TOO_LATE,
                        Verdict.ACCEPTED,
                        Verdict.ACCEPTED,
                        Verdict.TOO_EARLY,
                        Verdict.TOO_LATE,
                        Verdict.TOO_EARLY);
    }

    @Test
    void anEventThatIsTooLateOrTooEarlyIsInEveryReplicasListBeforeItsSenderHears() {
        List<ListEnds> atReply = new ArrayList<>();
        Bytes run = at(0, 1, EventFormat.nanos(NOW_S, 0), Long.MAX_VALUE);

        leader.submit(run, NOW_S * 1000, 0, verdicts -> atReply.add(follower.refusals()));
        settle();
        leader.submit(
                at(Long.MIN_VALUE), Intake.LATE_LIST, NOW_S * 1000, 0, verdicts -> atReply.add(follower.refusals()));
        settle();

        assertThat(atReply).map(ends -> ends.late().count()).containsExactly(2L, 2L);
        assertThat(atReply).map(ends -> ends.invalidOrEarly().count()).containsExactly(1L, 1L);
    }

    @Test
    void aClosedLogTakesNothingNewUnderAnyLeaderUntilItIsOpenAgain() {
        long now = EventFormat.nanos(NOW_S, 0);
        judge(at(now));
        Bytes resentNewAndLate = at(now, now + 1, EventFormat.nanos(NOW_S - 9000, 0));
        Timeline closed = timeline.withClosed(true, SETTINGS).withTick(NOW_S + 1);
        settle(closed);

        Verdicts first = judge(resentNewAndLate);
        leader = state.lead(0, unapplied, 1000);
        settle(closed);
        for (Verdicts verdicts : List.of(first, judge(resentNewAndLate))) {
            assertThat(IntStream.range(0, 3).mapToObj(verdicts::get))
                    .containsExactly(Verdict.DUPLICATE, Verdict.UNKNOWN, Verdict.UNKNOWN);
            assertThat(verdicts.details().get(1)).contains("closed");
        }
        assertThat(atFollower.all).hasSize(1);

        settle(closed.withClosed(false, SETTINGS).withTick(NOW_S + 2));
        assertThat(judge(resentNewAndLate).get(1)).isEqualTo(Verdict.ACCEPTED);
    }

    @Test
    void anEventThatIsEarlyOnlyByALaggingLogTimeIsUnknown() {
        assertThat(judge(at(EventFormat.nanos(NOW_S + 305, 0)), NOW_S + 10).get(0))
                .isEqualTo(Verdict.UNKNOWN);
    }

    @Test
    void aRehearsalMeetsNewEventsAndResentOnesAndLeavesNoTrace() {
        judge(RandomEvents.encode(events.next(2, 50, 5)));
        assertThat(follower.canRehearse()).isFalse();
        judge(RandomEvents.encode(events.next(2000, 50, 5)));
        Set<String> before = Set.copyOf(atFollower.all);
        assertThat(follower.canRehearse()).isTrue();
        Rehearsal rehearsal = follower.rehearse(0, lastApplied);
        List<Verdict> runs = new ArrayList<>();
        for (int run = 0; run < 64; run++) {
            byte[] codes = rehearsal.judge();
            assertThat(codes).hasSizeGreaterThan(20).containsOnly(codes[0]);
            assertThat(atFollower.claims).isEmpty();
            runs.add(Verdict.of(codes[0]));
        }
        assertThat(runs).containsOnly(Verdict.ACCEPTED, Verdict.DUPLICATE);
        assertThat(atFollower.all.equals(before)).isTrue();
    }

    @Test
    void aVoidBatchIsNotRehearsed() {
        judge(RandomEvents.encode(events.next(2000, 50, 5)));
        follower.apply(follower.index() + 1, lastApplied);
        assertThat(follower.canRehearse()).isFalse();
    }

    @Test
    void aFewWideNumbersInManyFieldsDoNotOverfillAnEntry() {
        for (int run = 0; run < 20; run++) {
            List<Sample> samples = new ArrayList<>();
            for (int i = 0; i < 1000; i++) {
                String number = i == 999 ? "99999999999999999" : "0";
                String data = IntStream.range(0, 52)
                        .mapToObj(field -> "\"f" + field + "\":" + number)
                        .collect(Collectors.joining(","));
                samples.add(new Sample(
                        "t", "m", "s", run + "-" + i, EventFormat.nanos(NOW_S, 0), null, "{\"data\":{" + data + "}}"));
            }
            leader.submit(RandomEvents.encode(samples), NOW_S * 1000, 0, verdicts -> {});
        }

        assertThat(unapplied.entries.stream().map(Bytes::length)).isNotEmpty().allMatch(length -> length <= 4 << 20);
    }

    @Test
    void aLogThatHasGoneQuietLetsGoOfItsLastRunAndStillWritesWhatFollowersRead() {
        WeakReference<byte[]> large = judgeLargeRun();
        Timeline later = timeline;
        for (long timeS = NOW_S + 1; timeS < NOW_S + 4; timeS++) {
            later = later.withTick(timeS);
            settle(later);
        }
        System.gc();
        assertThat(large.refersTo(null)).isTrue();

        int before = atFollower.all.size();
        judge(RandomEvents.encode(events.next(2000, 50, 5)));
        assertThat(atFollower.all).hasSizeGreaterThan(before).isEqualTo(atLeader.all);
    }

    private WeakReference<byte[]> judgeLargeRun() {
        Bytes run = RandomEvents.encode(events.next(2000, 50, 5));
        judge(run);
        return new WeakReference<>(run.array());
    }

    @Test
    void aLogThatIsHoursBehindTakesNoEventUntilItHasEveryTick() {
        Timeline later = timeline;
        while (later.timeS() < NOW_S + 10_000) {
            later = later.withTick(later.timeS() + 1);
        }
        Bytes old = at(EventFormat.nanos(NOW_S - 86_400, 0));
        List<Verdicts> replies = new ArrayList<>();

        for (long nowMs = 1; state.timeS() < later.timeS(); nowMs++) {
            leader.poll(later, Cadence.of(0), nowMs);
            leader.submit(old, Intake.BACKFILL, later.timeS() * 1000, nowMs, replies::add);
            state.apply(state.index() + 1, unapplied.entries.remove());
        }
        leader.poll(later, Cadence.of(0), 100);
        state.apply(state.index() + 1, unapplied.entries.remove());

        assertThat(Backfill.timeOfSerialS(state.unrecordedBackfills().firstKey()))
                .isEqualTo(later.timeS());
        assertThat(replies)
                .extracting(Verdicts::outcome)
                .containsExactly(Verdicts.Outcome.OVERLOADED, Verdicts.Outcome.OVERLOADED, Verdicts.Outcome.JUDGED);
    }

    @Test
    void withNoRoomAResendIsStillADuplicateAndARunWithANewEventAddsNothing() {
        long first = EventFormat.nanos(NOW_S - 1, 0);
        List<Verdicts> replies = new ArrayList<>();
        leader.submit(at(first), Intake.LIVE, NOW_S * 1000, 1, verdicts -> {});
        settle();

        leader.submit(at(first), Intake.RESENDS_ONLY, NOW_S * 1000, 1, replies::add);
        leader.submit(at(first, first + 1), Intake.RESENDS_ONLY, NOW_S * 1000, 1, replies::add);
        leader.submit(at(first + 1), Intake.RESENDS_ONLY, NOW_S * 1000, 1, replies::add);
        settle();

        assertThat(replies.get(0).get(0)).isEqualTo(Verdict.DUPLICATE);
        assertThat(replies.get(1).codes()).containsExactly(Verdict.DUPLICATE.code(), Verdict.UNKNOWN.code());
        assertThat(replies.get(2).outcome()).isEqualTo(Verdicts.Outcome.NO_ROOM);
        assertThat(atFollower.all).hasSize(1);
    }

    @Test
    void anIdentityFromAnEarlierClusterIsADuplicateAlsoIfItArrivesWhileItsResendIsInFlight() {
        long time = EventFormat.nanos(NOW_S - 1, 0);
        Arrival arrival = new Arrival(7, 100, 1, carried(at(time)));
        List<Verdicts> replies = new ArrayList<>();
        leader.submit(at(time), Intake.LIVE, NOW_S * 1000, 1, replies::add);
        unapplied.append(new PartitionEntry.Barrier(arrival).encode(), () -> {});
        settle();
        settle();

        leader.submit(at(time + 1, time), Intake.LIVE, NOW_S * 1000, 1, replies::add);
        settle();

        assertThat(replies.get(0).outcome()).isEqualTo(Verdicts.Outcome.IN_DOUBT);
        assertThat(replies.get(1).codes()).containsExactly(Verdict.ACCEPTED.code(), Verdict.DUPLICATE.code());
        assertThat(atFollower.all).hasSize(2);
    }

    @Test
    void anArchivedEventIsADuplicateOnlyAtItsOwnTickWhoeverLeads() {
        state.restoringWhile(() -> true);
        long time = EventFormat.nanos(NOW_S - 1, 0);
        assertThat(restore(NOW_S, at(time, time))).containsExactly(Verdict.ACCEPTED.code(), Verdict.DUPLICATE.code());
        leader = state.lead(0, unapplied, 5000);
        settle();
        assertThat(restore(NOW_S, at(time))).containsExactly(Verdict.DUPLICATE.code());
        settle(timeline.withTick(NOW_S + 1));
        assertThat(restore(NOW_S, at(time))).as("a copy that was held up").isEmpty();
        assertThat(restore(NOW_S + 1, at(time))).containsExactly(Verdict.ACCEPTED.code());
    }

    @Test
    void anArchivedEventIsNotHeldBackForItsTenantsRows() {
        leader.holdBack("t");
        assertThat(restore(NOW_S, at(EventFormat.nanos(NOW_S - 1, 0)))).containsExactly(Verdict.ACCEPTED.code());
    }

    @Test
    void twoArchivedBackfillsWithOneIdEachCountOnce() {
        state.restoringWhile(() -> true);
        Bytes both = RandomEvents.encode(List.of(
                new Sample("t", "m", "s", "i", EventFormat.nanos(NOW_S - 200_000, 0), null, ""),
                new Sample("t", "m", "s", "i", EventFormat.nanos(NOW_S - 2000, 0), null, "")));

        assertThat(restore(NOW_S, both)).containsOnly(Verdict.ADJUSTED.code());
        leader = state.lead(0, unapplied, 5000);
        settle();
        assertThat(restore(NOW_S, both)).containsOnly(Verdict.DUPLICATE.code());
    }

    @Test
    void anArchivedBackfillIsTakenHoweverOldItIs() {
        atLeader.forgottenS = NOW_S;
        assertThat(restore(NOW_S, at(EventFormat.nanos(NOW_S - 2000, 0)))).containsExactly(Verdict.ADJUSTED.code());
    }

    @Test
    void aBackfillOf1970UsesUpNoIdentityUnlessALostClusterHasBilledIt() {
        List<Verdicts> replies = new ArrayList<>();
        leader.submit(at(0), Intake.BACKFILL, NOW_S * 1000, 0, replies::add);
        leader.submit(at(1), Intake.LATE_LIST, NOW_S * 1000, 0, replies::add);
        settle();

        assertThat(replies).map(verdicts -> verdicts.get(0)).containsExactly(Verdict.TOO_LATE, Verdict.TOO_LATE);
        assertThat(atFollower.all).isEmpty();
        assertThat(restore(NOW_S, at(0))).containsExactly(Verdict.ADJUSTED.code());
    }

    private byte[] restore(long tickS, Bytes run) {
        List<Verdicts> replies = new ArrayList<>();
        leader.submit(
                new Encoder().putVarint(tickS).putRaw(run).bytes(), Intake.ARCHIVED, NOW_S * 1000, 0, replies::add);
        settle();
        return replies.get(0).codes();
    }

    @Test
    void anArrivalThatIsRepeatedOrWasMeantForFewerLogsAddsNothing() {
        List<Arrival> arrivals = List.of(
                new Arrival(7, 100, 1, carried(at(1))),
                new Arrival(7, 100, 1, carried(at(2))),
                new Arrival(7, 200, 2, carried(at(3))));
        arrivals.forEach(each -> unapplied.append(new PartitionEntry.Barrier(each).encode(), () -> {}));
        settle();

        assertThat(atFollower.all).hasSize(1);
        assertThat(follower.arrived().positionIn(7)).isEqualTo(100);
    }

    private static CarriedIdentities carried(Bytes run) {
        Fingerprints old = new Fingerprints();
        new ScannedRun(new IdentityKey(5, 6)).scan(run, old);
        Encoder out = new Encoder();
        CarriedIdentities.putFingerprint(old.high(0), (int) old.low(0), out);
        return new CarriedIdentities(List.of(new KeySeeds(5, 6)), -3600, NOW_S, out.bytes());
    }

    private static Bytes at(long... timesNanos) {
        return RandomEvents.encode(Arrays.stream(timesNanos)
                .mapToObj(time -> new Sample("t", "m", "s", "i" + time, time, null, ""))
                .toList());
    }

    private static Verdict verdictAt(long timeNanos) {
        if (timeNanos < EventFormat.nanos(NOW_S - 900, 0)) {
            return Verdict.TOO_LATE;
        }
        return timeNanos > EventFormat.nanos(NOW_S + 300, 0) ? Verdict.TOO_EARLY : Verdict.ACCEPTED;
    }

    private Verdicts judge(Bytes run) {
        return judge(run, NOW_S);
    }

    private Verdicts judge(Bytes run, long realTimeS) {
        List<Verdicts> replies = new ArrayList<>();
        leader.submit(run, realTimeS * 1000, 0, replies::add);
        settle();
        assertThat(replies).hasSize(1);
        return replies.get(0);
    }

    private void settle() {
        settle(timeline);
    }

    private void settle(Timeline timeline) {
        for (leader.poll(timeline, Cadence.of(0), 0);
                !unapplied.entries.isEmpty();
                leader.poll(timeline, Cadence.of(0), 0)) {
            Bytes entry = unapplied.entries.remove();
            lastApplied = entry;
            hinted.apply(hinted.index() + 1, entry, unapplied.hints.remove());
            follower.apply(follower.index() + 1, entry);
            state.apply(state.index() + 1, entry);
        }
    }
}

package dev.switchyard.core.partition;

import static dev.switchyard.core.RandomEvents.KEY;
import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.block.LongNames;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A home with no room for parked events, and what inboxes deliver to it. */
class StoredIntakeTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 1);

    private final ParkingRoom noRoom =
            new ParkingRoom(8, () -> 8, () -> 0, () -> 0, tenant -> {}, tenant -> {}, tenant -> false);
    private final PartitionState state =
            new PartitionState(SETTINGS, KEY, new AdmissionTest.Remembered(), Checkpoint.START, List.of(), noRoom);
    private final ArrayDeque<Bytes> unapplied = new ArrayDeque<>();
    private final PartitionLeader leader = state.lead(0, (entry, onDoubt) -> unapplied.add(entry), 0);
    private final Timeline timeline = Timeline.founding("v1", false).withTick(NOW_S);
    private int ids;
    private long nowMs;

    @BeforeEach
    void passTheBarrier() {
        settle();
    }

    @Test
    void aHomeThatIsPastLoggedByJudgesNothing() {
        Bytes run = run(1, 0, NOW_S);

        Verdicts past = deliver(run, Intake.DUE, NOW_S - 1);

        assertThat(past.codes()).isEmpty();
        assertThat(past.loggedAtS()).isEqualTo(NOW_S);
        assertThat(deliver(run, Intake.STORED, NOW_S).codes()).containsExactly(Verdict.ACCEPTED.code());
    }

    @Test
    void deliveriesShareOneEntryUnlessOneIsDue() {
        List<Verdicts> replies = new ArrayList<>();
        for (; nowMs < 60; nowMs += 10) {
            leader.submit(dated(run(1, 0, NOW_S), NOW_S + 2), Intake.STORED, NOW_S * 1000, nowMs, replies::add);
            assertThat(leader.poll(timeline, Cadence.of(0), nowMs)).isEqualTo(100);
        }
        assertThat(unapplied).isEmpty();

        nowMs = 100;
        settle();
        assertThat(replies).hasSize(6);

        leader.submit(dated(run(1, 0, NOW_S), NOW_S), Intake.DUE, NOW_S * 1000, nowMs, replies::add);
        settle();
        assertThat(replies).hasSize(7);
    }

    @Test
    void whatALaggingHomeCannotTakeYetGoesOnNoList() {
        assertThat(deliver(run(1, 0, NOW_S + 1000), Intake.STORED, NOW_S + 1002).get(0))
                .isEqualTo(Verdict.TOO_EARLY);
        assertThat(state.refusals()).isEqualTo(Checkpoint.START.refusals());
    }

    @Test
    void onlyADueEventIsParkedWithoutRoom() {
        assertWaitsUntilDue(run(1, 0, NOW_S + 100));
    }

    @Test
    void onlyADueEventPassesTheLimitOnRows() {
        leader.holdBack("acme");

        assertWaitsUntilDue(run(1, 0, NOW_S));
    }

    @Test
    void onlyADueEventPassesTheLimitOnNamesWhichThenBindsAgain() {
        for (long bytes = 0; bytes < LongNames.LIMIT_BYTES * 11 / 10; bytes += 500 * 1000) {
            deliver(run(500, 1000, NOW_S), Intake.STORED, NOW_S);
        }

        assertWaitsUntilDue(run(1, 1000, NOW_S));
        assertWaitsUntilDue(run(1, 1000, NOW_S));
    }

    private void assertWaitsUntilDue(Bytes run) {
        Verdicts waits = deliver(run, Intake.STORED, NOW_S);
        assertThat(waits.codes()).containsExactly(Verdict.UNKNOWN.code());
        assertThat(waits.details()).containsOnlyKeys(0);
        assertThat(deliver(run, Intake.DUE, NOW_S).codes()).containsExactly(Verdict.ACCEPTED.code());
    }

    private Bytes run(int events, int meterBytes, long timeS) {
        return RandomEvents.encode(IntStream.range(0, events)
                .mapToObj(i -> new RandomEvents.Sample(
                        "acme", ++ids + "x".repeat(meterBytes), "s", "id", EventFormat.nanos(timeS, 0), null, ""))
                .toList());
    }

    private static Bytes dated(Bytes run, long loggedByS) {
        return new Encoder().putVarint(loggedByS).putRaw(run).bytes();
    }

    private Verdicts deliver(Bytes run, Intake intake, long loggedByS) {
        List<Verdicts> replies = new ArrayList<>();
        leader.submit(dated(run, loggedByS), intake, NOW_S * 1000, nowMs, replies::add);
        nowMs += 100;
        settle();
        return replies.get(0);
    }

    private void settle() {
        leader.poll(timeline, Cadence.of(0), nowMs);
        while (!unapplied.isEmpty()) {
            state.apply(state.index() + 1, unapplied.remove());
            leader.poll(timeline, Cadence.of(0), nowMs);
        }
    }
}

package dev.switchyard.core.partition;

import static dev.switchyard.core.RandomEvents.KEY;
import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader whose node has no room for more late events of one tenant. */
class FullLateListTest {
    private final Admission admission = new Admission(
            Settings.of(List.of(60L), 900, 300, 2, 1),
            1,
            0,
            KEY,
            new AdmissionTest.Remembered(),
            new ParkingRoom(Long.MAX_VALUE, () -> 0, () -> 0, () -> 0, tenant -> {}, tenant -> {}, "flooder"::equals),
            EarlierKeys.NONE);

    private final Bytes run = RandomEvents.encode(List.of(
            event("flooder", "late", EventFormat.nanos(NOW_S - 1000, 0)),
            event("flooder", "in time", EventFormat.nanos(NOW_S, 0)),
            event("flooder", "no time", Long.MIN_VALUE),
            event("other", "late", EventFormat.nanos(NOW_S - 1000, 0))));

    @Test
    void noEventThatCanBeBilledIsRefusedUnlessItIsListed() {
        Verdicts verdicts = judge(Intake.LIVE, Verdict.TOO_LATE);

        assertThat(IntStream.range(0, 4).mapToObj(verdicts::get))
                .containsExactly(Verdict.UNKNOWN, Verdict.ACCEPTED, Verdict.TOO_LATE, Verdict.TOO_LATE);
        assertThat(verdicts.details()).isEqualTo(Map.of(0, Verdicts.LATE_LIST_FULL));
        RefusalRun listed = admission.refusals.take().get(0);
        assertThat(listed.refusals()).map(late -> late.decoded().tenant()).containsExactly("other");
    }

    @Test
    void eachEventThatFindsNoRoomCountsAsDroppedSinceItsSenderMayGiveItUp() {
        judge(Intake.LIVE, Verdict.TOO_LATE);

        assertThat(admission.refusals.take()).map(RefusalRun::skipped).containsExactly(2L);
    }

    @Test
    void aBackfillNeedsNoRoom() {
        assertThat(judge(Intake.BACKFILL, Verdict.ADJUSTED).get(0)).isEqualTo(Verdict.ADJUSTED);
    }

    private Verdicts judge(Intake intake, Verdict ifLate) {
        Draft draft = new Draft(0, new Fingerprints());
        return Objects.requireNonNull(admission.judge(run, null, NOW_S, NOW_S * 1000, intake, ifLate, null, draft));
    }

    private static RandomEvents.Sample event(String tenant, String id, long nanos) {
        return new RandomEvents.Sample(tenant, "calls", "s", id, nanos, BigDecimal.ONE, "");
    }
}

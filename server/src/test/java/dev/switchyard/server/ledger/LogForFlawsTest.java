package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.revision.Work;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogForFlawsTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 1, 1, 1, 1);
    private static final long HOUR_S = 1_800_000_000;
    private static final long KEPT_S = 7200;
    private static final long LATER_S = HOUR_S + 86_400;
    private static final Cells MINUTE = Cells.of(new Window(60, HOUR_S + 600), Tenants.ALL);
    private static final Flaw MENDABLE = new Flaw(Flaw.Cause.LATE_ADDITION, MINUTE, false, "v1");

    private CompletableFuture<LogForFlaws.Needs> answer = new CompletableFuture<>();
    private List<Work> work = List.of();
    private final LogForFlaws log = new LogForFlaws(() -> answer);

    @Test
    void theLogOfAFlawsLargeWindowStaysUntilThatIsPutRight() {
        assertThat(neededAt(LATER_S, MENDABLE)).isEqualTo(HOUR_S - 1);
        assertThat(neededAt(LATER_S + 100)).isEqualTo(LATER_S + 100 - KEPT_S);
    }

    @Test
    void noneStaysForAFlawThatCannotBeMendedOrThatNobodyMends() {
        assertThat(neededAt(LATER_S, new Flaw(Flaw.Cause.BACKFILLS, MINUTE, true, null)))
                .isEqualTo(LATER_S - KEPT_S);
        assertThat(neededAt(LATER_S + Flaw.LOG_KEPT_S, MENDABLE)).isEqualTo(LATER_S + Flaw.LOG_KEPT_S - KEPT_S);
    }

    @Test
    void theLogOfWorkStaysWhileThatIsUnderWayHoweverOldItIs() {
        Work.Asked asked = new Work.Asked(
                1, Work.Kind.DRY_RUN, new Target(HOUR_S + 60, HOUR_S + 120, null), "v1", false, false, "ana", "c");
        work = List.of(new Work(asked, 1, 1, 0, new Work.Progress(1, HOUR_S + 60, 0, 0, 0, 0), null, null, null));
        assertThat(neededAt(LATER_S + Flaw.LOG_KEPT_S)).isEqualTo(HOUR_S - 1);

        work = List.of();
        assertThat(neededAt(LATER_S + 2 * Flaw.LOG_KEPT_S)).isEqualTo(LATER_S + 2 * Flaw.LOG_KEPT_S - KEPT_S);
    }

    @Test
    void nothingMoreExpiresWhileTheFlawsAreNotKnown() {
        long beforeS = neededAt(LATER_S);
        answer = CompletableFuture.failedFuture(new IllegalStateException("down"));

        assertThat(log.neededAfterS(LATER_S + 1000, new Retention(1, Map.of()), SETTINGS))
                .isEqualTo(beforeS);
        assertThat(neededAt(LATER_S + 2000)).isEqualTo(beforeS + 2000);
    }

    private long neededAt(long nowS, Flaw... flaws) {
        answer = CompletableFuture.completedFuture(new LogForFlaws.Needs(List.of(flaws), work));
        return log.neededAfterS(nowS, new Retention(KEPT_S, Map.of()), SETTINGS);
    }
}

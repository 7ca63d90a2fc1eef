package dev.switchyard.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.TrailEntry;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiffCommandTest {
    private final List<Comparison> comparisons = new ArrayList<>();
    private final List<TrailEntry> trail = new ArrayList<>();

    @TempDir
    Path dir;

    @Test
    void itListsTheRowThatEndedTheLastPlanWhateverCameBeforeOrAfter() throws IOException {
        planStarts(2);
        differs(3, "of-an-earlier-plan", false);
        planStarts(5);
        differs(6, "culprit", false);
        differs(6, "later", false);
        differs(6, "expected", true);

        assertThat(diff("it differs")).contains("culprit").doesNotContain("before the last plan");
    }

    @Test
    void anEarlierPlansRowsNeverPassForThisOnes() throws IOException {
        planStarts(2);
        differs(3, "culprit", false);
        planStarts(5);
        assertThat(diff(null)).contains("culprit", "before the last plan");

        differs(5, "expected", true);
        assertThat(diff(null)).contains("expected").doesNotContain("culprit", "before the last plan");
    }

    @Test
    void norForThoseOfARampThatWasSetByHandAfterItsRollback() throws IOException {
        planStarts(2);
        differs(3, "culprit", false);
        trail.add(new TrailEntry(4, Instant.EPOCH, "ana", "rollback", "", 4L));
        trail.add(new TrailEntry(5, Instant.EPOCH, "ana", "ramp_set", "", 5L));

        assertThat(diff(null)).startsWith("No window of the last ramp has been compared");
    }

    private void planStarts(long epoch) {
        trail.add(new TrailEntry(epoch, Instant.EPOCH, "ana", "ramp_start", "", epoch));
    }

    private void differs(long epoch, String tenant, boolean allowed) {
        var row = new Comparison.Difference(tenant, "calls", "v2", 1, BigDecimal.TEN, 1, BigDecimal.ONE, null, allowed);
        Window window = new Window(2, 2L * comparisons.size());
        comparisons.add(
                new Comparison(window, epoch, "v1", true, window.endS(), 1, 1, allowed ? 0 : 1, 1, List.of(row)));
    }

    private String diff(String whyTheRampEnded) throws IOException {
        Map<String, ?> ramp = whyTheRampEnded == null ? Map.of() : Map.of("reason", whyTheRampEnded);
        StringWriter said = new StringWriter();
        int exitCode = CannedNode.runByPath(
                path -> switch (path) {
                    case "/v1/trail" -> Map.of("entries", trail);
                    case "/v1/comparisons" -> Map.of("comparisons", comparisons);
                    default -> Map.of("nodes", List.of(), "ramp", ramp);
                },
                dir,
                said,
                List.of("diff"));
        assertThat(exitCode).as(said::toString).isZero();
        return said.toString();
    }
}

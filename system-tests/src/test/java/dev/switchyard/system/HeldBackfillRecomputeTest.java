package dev.switchyard.system;

import static dev.switchyard.system.Biller.end;
import static dev.switchyard.system.Biller.event;
import static dev.switchyard.system.Biller.start;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class HeldBackfillRecomputeTest {
    private static final long LARGE_S = 30;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L, LARGE_S), 3, 1, 1, 3));

    public static final class FailsOnOneAndDoublesTheRest implements Job {
        @Override
        public void process(Event event, Meters meters) {
            if (event.tenant().equals("poison")) {
                throw new IllegalStateException("no such plan");
            }
            meters.addAsSent();
            meters.addAsSent();
        }
    }

    @Test
    void aRecomputedWindowsBackfillIsPutRightWhileAnotherTenantsIsHeld() {
        Biller biller = new Biller(CLUSTER);
        CLUSTER.done("patch", "v1", "--jar", CLUSTER.jar(FailsOnOneAndDoublesTheRest.class));
        CLUSTER.done("deploy", "single", "--jar", CLUSTER.jar(BackfillTest.Picky.class));
        biller.backfill(List.of(event("poison", Instant.now().minusSeconds(3600), 1)));
        Window large = Window.containing(LARGE_S, Instant.now().getEpochSecond() + 25);
        biller.user().awaitLogTime(start(large).plusSeconds(5));
        biller.user().backfillNew(List.of(event("acme", start(large), 5)));
        biller.awaitAdjustments("acme", 2);

        CLUSTER.done("patch", "v1", "--like", "single", "--recompute");

        Cli export =
                CLUSTER.run("export", "--tenant", "acme", "--from", start(large), "--to", end(large), "--wait", "1m");
        assertThat(export.exits(0).stdout()).contains("\"acme\",\"calls\",1,5,");
        assertThat(biller.adjustments("poison")).isEmpty();
    }
}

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
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class RecomputedBackfillsTest {
    private static final long LARGE_S = 30;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L, LARGE_S), 3, 1, 1, 3));

    public static final class DropsOneAndDoublesTheRest implements Job {
        @Override
        public void process(Event event, Meters meters) {
            if (!event.tenant().equals("dropped")) {
                meters.addAsSent();
                meters.addAsSent();
            }
        }
    }

    @Test
    void theClusterBillsARecomputedWindowsBackfillsWithTheNewBuildEvenThoseThatTheOldOneDropped() {
        Biller biller = new Biller(CLUSTER);
        CLUSTER.done("deploy", "good");
        CLUSTER.done("patch", "v1", "--jar", CLUSTER.jar(DropsOneAndDoublesTheRest.class));
        // Most of it is left for the recompute.
        Window large = Window.containing(LARGE_S, Instant.now().getEpochSecond() + 20);
        biller.user().awaitLogTime(start(large).plusSeconds(5));
        biller.user().backfillNew(List.of(event("dropped", start(large), 7), event("doubled", start(large), 5)));
        biller.awaitAdjustments("doubled", 2);

        CLUSTER.done("patch", "v1", "--like", "good", "--recompute");

        // The later build bills later events, and those stay as it billed them.
        CLUSTER.done("patch", "v1", "--set", "scale=1000");
        biller.user().send(List.of(HttpUser.event("doubled", "later", Instant.now(), Map.of("value", 1))));

        Cli export = CLUSTER.run("export", "--from", start(large), "--to", end(large), "--wait", "2m");
        assertThat(export.exits(0).stdout()).contains("\"dropped\",\"calls\",1,7,", "\"doubled\",\"calls\",1,5,");
        assertThat(biller.adjustments("doubled"))
                .filteredOn(each ->
                        each.reason().equals("restated") && each.window().equals("30s"))
                .extracting(each -> each.sum().intValueExact())
                .containsExactly(-5);
    }
}

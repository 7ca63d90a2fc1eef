package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class FullLedgerTest {
    private static final Settings SETTINGS = new Settings(List.of(2L), 5, 1, 1, 2, 2, 1);
    private static final int TENANTS = 500;

    public static final class Poisoned implements Job {
        @Override
        public void process(Event event, Meters meters) {
            throw new IllegalStateException("poisoned");
        }
    }

    @Test
    void aStuckVersionStopsWindowsFromPilingUpAndLosesNoEvent() throws IOException {
        try (TestCluster cluster = TestCluster.of(3, SETTINGS)
                .withJavaOptions("-Dswitchyard.ledgerMemoryBytes=1")
                .start()) {
            HttpUser user = new HttpUser(cluster.api());
            cluster.done("deploy", "v2", "--jar", cluster.jar(Poisoned.class));
            user.awaitLogTime(Instant.parse(cluster.done("ramp", "set", "v2", 10, "--by", "buckets")
                    .get("effective_from")
                    .asText()));
            List<Long> sentS = new ArrayList<>();
            TestCluster.await("the ledger holds v1 back", () -> {
                sentS.add(user.sendNow("event-" + sentS.size(), TENANTS));
                Status status = cluster.status();
                return status.ledgerFull() != null
                        && status.lanes().stream()
                                .anyMatch(lane -> lane.version().equals("v1") && lane.lagS() >= 4);
            });
            assertThat(cluster.run("status").stdout()).contains("over its limit", "switchyard patch v2");

            cluster.done("patch", "v2", "--like", "v1");
            sentS.stream()
                    .collect(Collectors.groupingBy(timeS -> Window.containing(2, timeS), Collectors.counting()))
                    .forEach((window, batches) -> {
                        JsonNode totals = user.awaitSealed(window).get("totals");
                        assertThat(totals.findValuesAsText("count"))
                                .as("%s", window)
                                .hasSize(TENANTS)
                                .containsOnly(batches.toString());
                    });
            TestCluster.await("the ledger has room", () -> cluster.status().ledgerFull() == null);
        }
    }
}

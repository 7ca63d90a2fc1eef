package dev.switchyard.system;

import static dev.switchyard.system.GuardedBills.bill;
import static dev.switchyard.system.GuardedBills.firstSmall;
import static dev.switchyard.system.GuardedBills.start;
import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What an operator does by hand about windows that must not seal as they are. */
@Tag("long")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RecomputeTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L, 10L), 25, 5, 1, 3));

    private final GuardedBills bills = new GuardedBills(CLUSTER);

    public static final class FailsOnExports implements Job {
        @Override
        public void process(Event event, Meters meters) {
            if (event.meter().equals("exports")) {
                throw new IllegalStateException("no price for exports");
            }
            meters.addAsSent();
        }
    }

    @Test
    @Order(1)
    void patchAndRollbackRecomputeUnsealedWindowsUnderTheSameOwner() {
        CLUSTER.done("deploy", "v2", "--set", "scale=1000");
        Instant ramped = Instant.parse(
                CLUSTER.done("ramp", "set", "v2", "100").get("effective_from").asText());
        Window large = bills.awaitLargeWindowFrom(ramped);
        Window small = firstSmall(large);
        bills.send(3, "calls", start(large), Map.of("value", 5));
        assertThat(bills.awaitFinal(small, "v2: 15000").get("version").asInt()).isEqualTo(1);

        CLUSTER.done("patch", "v2", "--set", "scale=2", "--recompute");
        assertThat(bill(bills.read(small))).isEqualTo("v2: 30");
        assertThat(bills.read(small).get("version").asInt()).isEqualTo(2);

        JsonNode reply = CLUSTER.done("rollback", "--recompute");
        long epoch = CLUSTER.status().epoch();
        assertThat(CLUSTER.done("rollback", "--recompute")).isEqualTo(reply);
        assertThat(CLUSTER.status().epoch()).isEqualTo(epoch);
        assertThat(bill(bills.read(small))).isEqualTo("v2: 15");
        assertThat(bills.read(small).get("version").asInt()).isEqualTo(3);
        assertThat(bills.read(small).at("/builds/v2")).hasSize(3);
        bills.awaitFinal(large, "v2: 15");
    }

    @Test
    @Order(2)
    void aStuckBaseHoldsSealingUntilTheComparisonIsWaived() {
        CLUSTER.done("patch", "v1", "--jar", CLUSTER.jar(FailsOnExports.class));
        CLUSTER.done("deploy", "v3");
        CLUSTER.done("ramp", "start", "v3", "--steps", "100");
        bills.awaitUnderTraffic("the step", () -> CLUSTER.status().ramp().percent() == 100, "calls");
        Instant stepped = CLUSTER.status().ramp().steps().get(0).at();
        CLUSTER.done("ramp", "pause");
        Window large = bills.awaitLargeWindowFrom(stepped);
        Window small = firstSmall(large);
        bills.send(1, "exports", start(large), Map.of("value", 7));

        bills.awaitFinal(large, "v3: 7");
        bills.user().awaitLogTime(start(small).plusSeconds(29));
        assertThat(bills.read(small).get("sealed").asBoolean()).isFalse();
        assertThat(CLUSTER.status().ramp().phase()).isEqualTo(Phase.RAMPING);
        assertThat(CLUSTER.run("status").stdout()).contains("Sealing waits for v3", "switchyard waive v3");
        assertThat(CLUSTER.run("retire", "v1").exitCode()).isEqualTo(1);

        CLUSTER.done("waive", "v3");
        assertThat(bill(bills.awaitSealed(small))).isEqualTo("v3: 7");
        await("nothing waits", () -> CLUSTER.status().sealingWaits().isEmpty());
    }

    @Test
    @Order(3)
    void aRecomputeIsRefusedUnlessTheLogHoldsAllOfTheEvents() {
        CLUSTER.done("retention", "--log", "0s");
        CLUSTER.done("retention", "--log", "1h");
        JsonNode before = CLUSTER.done("trail");
        assertThat(CLUSTER.run("patch", "v3", "--set", "scale=2", "--recompute")
                        .exits(1)
                        .stderr())
                .contains("the log is kept only from");
        assertThat(CLUSTER.done("trail")).isEqualTo(before);
    }
}
